#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// A loopback cluster keeps each node's ports bound while the node is down, and the node binds them a second
// time. Anywhere else, a second process on a UDP port is a mistake. A node with two networks must start while
// one of them is down, so it binds ahead of an address that the machine lacks for now.
enum class PortUse : std::uint8_t { kExclusive, kReserved, kAhead };

// All of these sockets are non-blocking.
[[nodiscard]] Fd open_socket(int family, int type);
[[nodiscard]] absl::StatusOr<Fd> bind_udp(const Endpoint& local, PortUse use = PortUse::kExclusive);
[[nodiscard]] absl::StatusOr<Fd> listen_tcp(const Endpoint& local, PortUse use = PortUse::kExclusive);

// So many UDP sockets on one port, among which the kernel divides the datagrams.
[[nodiscard]] absl::StatusOr<std::vector<Fd>> bind_udp_group(const Endpoint& local, std::size_t count,
                                                             PortUse use);

// One more for such a group. It is numbered after the others.
[[nodiscard]] absl::StatusOr<Fd> join_udp_group(const Endpoint& local, PortUse use);

// A UDP socket that sends from the host of `local`. The kernel picks its port when it first does.
[[nodiscard]] Fd open_udp_sender(const Endpoint& local);

// Otherwise Linux calls a datagram sent that a device or its queue has refused. But an ICMP error then fails
// the socket's next send, before any of that has left. So a send with such an error is tried again.
[[nodiscard]] bool report_send_errors(const Fd& socket, int family);
[[nodiscard]] bool may_be_about_an_earlier_datagram(int error);
inline constexpr int kMostSendTries = 4;

bool set_option(const Fd& socket, int level, int name, int value);

// Asks for `bytes` each way, and returns the receive buffer that the kernel granted.
int enlarge_buffers(const Fd& socket, int bytes);

}  // namespace tidegate
