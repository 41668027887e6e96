#include "net/control_sockets.h"

#include "base/status.h"
#include "net/frame.h"

namespace tidegate {
namespace {

constexpr int kSocketBufferBytes = 4 << 20;

}  // namespace

absl::StatusOr<ControlSockets> ControlSockets::open(Role role, const Endpoint& address, PortUse use) {
  TIDEGATE_ASSIGN(Fd listener, listen_tcp(address, use));
  TIDEGATE_ASSIGN(std::vector<Fd> sockets, bind_udp_group(Endpoint::of_socket(listener.get()), 2, use));
  // Where the kernel cannot do that, all datagrams come to one socket, and are read between turns only.
  const bool is_apart =
      role == Role::kServer ? set_reminders_apart(sockets[0]) : set_replicas_apart(sockets[0]);
  enlarge_buffers(sockets[0], kSocketBufferBytes);
  return ControlSockets{std::move(listener), std::move(sockets[0]), is_apart ? std::move(sockets[1]) : Fd()};
}

ControlSockets ControlSockets::pick(std::span<Fd> sockets, const Endpoint& address) {
  std::vector<Fd> found;
  for (Fd& socket : sockets) {
    if (socket && Endpoint::of_socket(socket.get()) == address) found.push_back(std::move(socket));
  }
  found.resize(3);
  return {std::move(found[0]), std::move(found[1]), std::move(found[2])};
}

// Where the kernel cannot steer datagrams, a branch only sends, from a port of its own.
absl::StatusOr<ControlSockets> ControlSockets::open_branch(PortUse use) const {
  if (!datagrams) return ControlSockets{};
  const Endpoint address = Endpoint::of_socket(datagrams.get());
  TIDEGATE_ASSIGN(Fd socket, priority ? join_udp_group(address, use) : bind_udp(address.with_port(0), use));
  if (priority && !set_replicas_apart(datagrams, true))
    return errno_status("cannot steer datagrams to a slice thread");
  enlarge_buffers(socket, kSocketBufferBytes);
  return ControlSockets{.datagrams = std::move(socket)};
}

void ControlSockets::add_descriptors(std::vector<int>& all) const {
  for (const Fd* const socket : {&listener, &datagrams, &priority}) {
    if (*socket) all.push_back(socket->get());
  }
}

}  // namespace tidegate
