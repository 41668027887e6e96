#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "net/fd.h"

namespace tidegate {

// Buffers for reading many datagrams with one system call.
class DatagramBatch {
 public:
  DatagramBatch(std::size_t capacity, std::size_t longest);

  // Returns what was waiting, valid until the next call. A datagram that was too long comes back empty.
  [[nodiscard]] std::span<const std::string_view> read(const Fd& socket);

  // Whether the last read may have left something in the socket.
  [[nodiscard]] bool was_full() const { return filled_ == headers_.size(); }

 private:
  std::unique_ptr<char[]> storage_;  // Uninitialised, so only the pages that datagrams reach take memory.
  std::vector<iovec> buffers_;
  std::vector<mmsghdr> headers_;
  std::vector<std::string_view> datagrams_;
  std::size_t filled_ = 0;
};

// How many datagrams the kernel has dropped at `socket`, nearly always for lack of room. Wraps at 2^32.
[[nodiscard]] std::uint32_t datagrams_overflowed(const Fd& socket);

}  // namespace tidegate
