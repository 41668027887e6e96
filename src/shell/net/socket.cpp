#include "net/socket.h"

#include <cerrno>

#include "base/status.h"

namespace tidegate {
namespace {

bool bind_to(const Fd& socket, const Endpoint& local, PortUse use) {
  return (use != PortUse::kAhead || set_option(socket, SOL_IP, IP_FREEBIND, 1)) &&
         bind(socket.get(), local.data(), local.size()) == 0;
}

}  // namespace

Fd open_socket(int family, int type) { return Fd(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

absl::StatusOr<Fd> bind_udp(const Endpoint& local, PortUse use) {
  Fd socket = open_socket(local.family(), SOCK_DGRAM);
  if (!socket || !set_option(socket, SOL_SOCKET, SO_REUSEADDR, use == PortUse::kReserved) ||
      !bind_to(socket, local, use)) {
    return errno_status("cannot bind UDP " + local.to_string());
  }
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 0);  // Nobody who comes later may share it.
  return socket;
}

// Sockets must agree to share a port before they bind it.
absl::StatusOr<Fd> join_udp_group(const Endpoint& local, PortUse use) {
  Fd socket = open_socket(local.family(), SOCK_DGRAM);
  if (!socket || !set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1) ||
      !set_option(socket, SOL_SOCKET, SO_REUSEADDR, use == PortUse::kReserved) ||
      !bind_to(socket, local, use)) {
    return errno_status("cannot share UDP " + local.to_string());
  }
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 0);
  return socket;
}

absl::StatusOr<std::vector<Fd>> bind_udp_group(const Endpoint& local, std::size_t count, PortUse use) {
  // A socket that does not share fails beside a second server, which those that do would join.
  std::vector<Fd> sockets(1);
  TIDEGATE_ASSIGN(sockets[0], bind_udp(local, use));
  if (count == 1) return sockets;
  const Endpoint bound = Endpoint::of_socket(sockets[0].get());
  for (sockets.clear(); sockets.size() < count;) {
    TIDEGATE_ASSIGN(Fd socket, join_udp_group(bound, use));
    sockets.push_back(std::move(socket));
  }
  return sockets;
}

absl::StatusOr<Fd> listen_tcp(const Endpoint& local, PortUse use) {
  Fd socket = open_socket(local.family(), SOCK_STREAM);
  if (!socket || !set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1) || !bind_to(socket, local, use) ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return errno_status("cannot listen on TCP " + local.to_string());
  }
  return socket;
}

Fd open_udp_sender(const Endpoint& local) {
  Fd socket = open_socket(local.family(), SOCK_DGRAM);
  const Endpoint host = local.with_port(0);
  set_option(socket, SOL_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  if (!socket || bind(socket.get(), host.data(), host.size()) != 0) return {};
  return socket;
}

bool report_send_errors(const Fd& socket, int family) {
  return set_option(socket, SOL_IP, IP_RECVERR, 1) &&
         (family != AF_INET6 || set_option(socket, SOL_IPV6, IPV6_RECVERR, 1));
}

// No ICMP error becomes one of these.
bool may_be_about_an_earlier_datagram(int error) {
  return error != ENOBUFS && error != ENETDOWN && error != ENOMEM && error != EAGAIN && error != EPERM &&
         error != EINVAL && error != EIO;
}

bool set_option(const Fd& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

int enlarge_buffers(const Fd& socket, int bytes) {
  // The forcing options need CAP_NET_ADMIN. The plain ones stop silently at net.core.rmem_max and wmem_max.
  if (!set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, bytes))
    set_option(socket, SOL_SOCKET, SO_RCVBUF, bytes);
  if (!set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, bytes))
    set_option(socket, SOL_SOCKET, SO_SNDBUF, bytes);
  int doubled = 0;
  socklen_t size = sizeof doubled;
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &doubled, &size);
  return doubled / 2;
}

}  // namespace tidegate
