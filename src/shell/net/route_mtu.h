#pragma once

// clang-format off
#include <ctime>  // The next header needs it first.
#include <linux/errqueue.h>
// clang-format on

#include <cstddef>
#include <optional>

#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// The MTU that this machine's own settings give the route of `socket`, which is connected to `to`. It leaves
// out what ICMP errors have taught the kernel, which believes those for ten minutes after a link is mended.
[[nodiscard]] std::optional<std::size_t> route_mtu(const Fd& socket, const Endpoint& to);

// Has a UDP socket send whole datagrams, with Don't Fragment, up to the MTU of its device. What ICMP errors
// have taught the kernel does not limit it.
[[nodiscard]] bool forbid_fragments(const Fd& socket, int family);

// Takes one entry from a socket's error queue, if it has any.
[[nodiscard]] std::optional<sock_extended_err> take_queued_error(const Fd& socket);

// The MTU that such an entry gives, if it is a router's ICMP error about a datagram that was too big.
[[nodiscard]] std::optional<std::size_t> reported_mtu(const sock_extended_err& error);

// What IP and UDP put before the payload of a datagram.
[[nodiscard]] inline std::size_t udp_overhead(const Endpoint& to) {
  return (to.host().family == Family::kIpv4 ? 20 : 40) + 8;
}

}  // namespace tidegate
