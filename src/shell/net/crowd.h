#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <functional>

#include "base/address.h"
#include "net/endpoint.h"

namespace tidegate {

// The host at the other end of a connection. All zeros if that has ended.
[[nodiscard]] inline Address peer_of(int socket) {
  Endpoint peer;
  socklen_t size = sizeof(sockaddr_in6);
  return getpeername(socket, peer.data(), &size) == 0 ? peer.host() : Address{};
}

// Where a connection came from, and when.
struct Visit {
  using Clock = std::chrono::steady_clock;

  Address host;
  Clock::time_point at = Clock::now();
};

// Which of some connections, listed oldest first, gives way to a newcomer. The oldest may be a caller's who
// is still in a handshake, if it is young or one host is flooding. Then the host that holds the most loses
// its own oldest. An IPv6 host may use a whole /64. `connections` must not be empty.
template <typename Range, typename VisitOf>
[[nodiscard]] auto next_to_give_way(Range& connections, VisitOf visit_of) {
  constexpr std::size_t kFewestHosts = 8;
  constexpr std::chrono::seconds kYoungFor{2};
  const auto network_of = [&](const auto& connection) {
    const Address host = std::invoke(visit_of, connection).host;
    return host.family == Family::kIpv4 ? host : Address::ipv6(host.high, 0);
  };
  absl::flat_hash_map<Address, std::size_t> held;
  std::size_t most = 0;
  for (const auto& connection : connections) most = std::max(most, ++held[network_of(connection)]);
  const bool is_old = Visit::Clock::now() >= std::invoke(visit_of, *std::begin(connections)).at + kYoungFor;
  if (is_old && most * kFewestHosts <= std::size(connections)) return std::begin(connections);
  return std::ranges::find_if(connections, [&](const auto& each) { return held[network_of(each)] == most; });
}

}  // namespace tidegate
