#pragma once

// clang-format off
#include <ctime>  // The next header needs it first.
#include <linux/errqueue.h>
// clang-format on

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// The MTU that this machine's own settings give the route of `socket`, which is connected to `to`. It leaves
// out what ICMP errors have taught the kernel, which believes those for ten minutes after a link is mended.
[[nodiscard]] std::optional<std::size_t> route_mtu(const Fd& socket, const Endpoint& to);

// The index of that route's device, or 0.
[[nodiscard]] int route_device(const Fd& socket, const Endpoint& to);

// Whether a device is known to be out of service. Any socket will do.
[[nodiscard]] bool lacks_carrier(const Fd& socket, int index);

// Whether an error says that there is no route, or one of the types unreachable, prohibit and blackhole.
[[nodiscard]] inline bool means_no_route(int error) {
  return error == ENETUNREACH || error == EHOSTUNREACH || error == EACCES || error == EINVAL;
}

// The RTN_* type of the route to an address, through `device` unless that is 0. RTN_UNREACHABLE if there is
// no route, and RTN_UNSPEC if the kernel cannot be asked.
[[nodiscard]] int route_type(const Address& to, std::uint32_t device);

// Has a UDP socket send whole datagrams, with Don't Fragment, up to the MTU of its device. What ICMP errors
// have taught the kernel does not limit it.
[[nodiscard]] bool forbid_fragments(const Fd& socket, int family);

struct QueuedError : sock_extended_err {
  // A socket that is not connected gets every ICMP error that quotes its port, whatever else that says.
  [[nodiscard]] bool is_about_datagram_to(const Endpoint& to) const {
    return destination.host() == to.host() && destination.port() == to.port();
  }

  Endpoint sender;       // Of an ICMP error.
  Endpoint destination;  // Of the datagram that it quotes.
};

// Takes one entry from a socket's error queue, if it has any.
[[nodiscard]] std::optional<QueuedError> take_queued_error(const Fd& socket);

// The entry in a message that has been read from that queue, with room for a name.
[[nodiscard]] QueuedError error_in(msghdr& report);

// The MTU that such an entry gives, if it is a router's ICMP error about a datagram that was too big.
[[nodiscard]] std::optional<std::size_t> reported_mtu(const sock_extended_err& error);

// What IP and UDP put before the payload of a datagram.
[[nodiscard]] inline std::size_t udp_overhead(const Endpoint& to) {
  return (to.host().family == Family::kIpv4 ? 20 : 40) + 8;
}

}  // namespace tidegate
