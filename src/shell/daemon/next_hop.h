#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// Where datagrams go on to, and the sockets that they leave from. Threads may share it.
class NextHop {
 public:
  // Each has a source port of its own, by which the next hop spreads flows over its links and cores.
  static constexpr std::size_t kOutlets = 64;

  static constexpr Duration kRouteCheckGap = 200ms;

  // Datagrams leave from the address of the data port, `listen`, unless that cannot reach `address`.
  [[nodiscard]] static absl::StatusOr<NextHop> open(const Endpoint& listen, const Endpoint& address,
                                                    int buffer_bytes);

  [[nodiscard]] const Endpoint& address() const { return address_; }
  [[nodiscard]] const Fd& outlet(std::size_t index) const { return outlets_[index]; }

  // Asks the kernel for the longest UDP payload that reaches the next hop whole. No outlet sends a longer
  // one, as RFC 7348 forbids fragments. None if there is no route.
  [[nodiscard]] std::optional<std::size_t> longest_datagram() const;

 private:
  Endpoint source_;
  Endpoint address_;
  std::vector<Fd> outlets_;
};

}  // namespace tidegate
