#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <functional>
#include <iterator>

#include "base/address.h"
#include "net/endpoint.h"

namespace tidegate {

// The host at the other end of a connection. All zeros if that has ended.
[[nodiscard]] inline Address peer_of(int socket) {
  Endpoint peer;
  socklen_t size = sizeof(sockaddr_in6);
  return getpeername(socket, peer.data(), &size) == 0 ? peer.host() : Address{};
}

// Which of some connections, listed oldest first, gives way to a newcomer. A fast flood would push any caller
// out before its handshake is over, so it is the oldest of the host that holds the most. But only the oldest
// eighth are at risk unless a host holds more than that, or connections that many hosts keep open would push
// out a caller who makes two. An IPv6 host may use a whole /64. `connections` must not be empty.
template <typename Range, typename HostOf>
[[nodiscard]] auto next_to_give_way(Range& connections, HostOf host_of) {
  constexpr std::size_t kParts = 8;
  const auto network_of = [&](const auto& connection) {
    const Address host = std::invoke(host_of, connection);
    return host.family == Family::kIpv4 ? host : Address::ipv6(host.high, 0);
  };
  absl::flat_hash_map<Address, std::size_t> held;
  std::size_t most = 0;
  for (const auto& connection : connections) most = std::max(most, ++held[network_of(connection)]);
  const std::size_t part = std::size(connections) / kParts;
  const auto first = std::begin(connections);
  const auto last = most > part ? std::end(connections) : std::next(first, static_cast<std::ptrdiff_t>(part));
  return std::ranges::max_element(first, last, {}, [&](const auto& each) { return held[network_of(each)]; });
}

}  // namespace tidegate
