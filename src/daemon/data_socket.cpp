#include "daemon/data_socket.h"

#include <spdlog/spdlog.h>

#include "base/status.h"

namespace tidegate {
namespace {

constexpr int kSocketBufferBytes = 4 << 20;

// The first socket is bound before it agrees to share, so a second server on the port is still refused.
absl::StatusOr<Fd> bind_beside(const Fd& first, const Endpoint& listen, PortUse use) {
  Fd socket = open_socket(listen.family(), SOCK_DGRAM);
  if (!socket || !set_option(first, SOL_SOCKET, SO_REUSEPORT, 1) ||
      !set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1) ||
      !set_option(socket, SOL_SOCKET, SO_REUSEADDR, use == PortUse::kReserved) ||
      bind(socket.get(), listen.data(), listen.size()) != 0) {
    return errno_status("cannot share UDP " + listen.to_string());
  }
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 0);
  return socket;
}

}  // namespace

absl::StatusOr<std::vector<DataSocket>> open_data_sockets(const RegionFile::Server& entry, PortUse use) {
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(entry.data));
  TIDEGATE_ASSIGN(const Endpoint next_hop, Endpoint::resolve(entry.next_hop));
  if (listen == next_hop) return absl::InvalidArgumentError("the next hop is this server's own data port");
  std::vector<DataSocket> sockets;
  while (sockets.size() < entry.threads) {
    TIDEGATE_ASSIGN(Fd inlet,
                    sockets.empty() ? bind_udp(listen, use) : bind_beside(sockets[0].inlet, listen, use));
    const int granted = enlarge_buffers(inlet, kSocketBufferBytes);
    if (granted < kSocketBufferBytes && sockets.empty()) {
      spdlog::warn("the data socket holds only {} bytes; raise net.core.rmem_max and wmem_max to {}", granted,
                   kSocketBufferBytes);
    }
    Fd outlet;
    if (listen.family() != next_hop.family() || (listen.is_loopback() && !next_hop.is_loopback())) {
      outlet = open_socket(next_hop.family(), SOCK_DGRAM);
      if (!outlet) return errno_status("cannot open a socket for " + next_hop.to_string());
      enlarge_buffers(outlet, kSocketBufferBytes);
    }
    sockets.push_back({std::move(inlet), std::move(outlet), next_hop});
  }
  spdlog::info("forwarding from {} to {} on {} thread(s)", listen.to_string(), next_hop.to_string(),
               entry.threads);
  return sockets;
}

}  // namespace tidegate
