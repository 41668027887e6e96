#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "daemon/packet_counters.h"
#include "daemon/relay/data_socket.h"

namespace tidegate {

// Counts the datagrams that the kernel drops at the data sockets, before any thread reads them.
//
// A socket has one counter for those that found it full and those with a wrong checksum. Only the counters of
// the whole network namespace tell them apart, so a drop is an overflow as far as these have risen too.
class OverflowWatch {
 public:
  explicit OverflowWatch(std::span<const DataSocket> sockets) : sockets_(sockets) {}

  // Adds the drops since the last call. It takes a system call for each socket, and reads /proc if there are
  // any.
  void hand_in(PacketCounters& counters);

 private:
  [[nodiscard]] std::uint32_t dropped_at_sockets() const;

  std::span<const DataSocket> sockets_;
  std::uint32_t dropped_ = 0;                         // The sum of the sockets' counters, which wraps.
  std::optional<std::uint64_t> namespace_overflows_;  // Read just before `dropped_`.
  Instant looked_at_ = kNever;
};

}  // namespace tidegate
