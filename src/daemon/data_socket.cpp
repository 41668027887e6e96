#include "daemon/data_socket.h"

#include <netinet/udp.h>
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

// The kernel reaches an address of this machine from that same address. Connecting sends nothing.
bool is_this_machine(const Endpoint& address) {
  if (address.is_loopback() || address.is_wildcard()) return true;
  const Fd probe = open_socket(address.family(), SOCK_DGRAM);
  return connect(probe.get(), address.data(), address.size()) == 0 &&
         Endpoint::of_socket(probe.get()).has_host_of(address);
}

// A datagram goes on unchanged, so one that came back would circle for ever.
bool comes_back(const Endpoint& listen, const Endpoint& next_hop) {
  const bool hears_family = listen.family() == AF_INET6 || next_hop.family() == AF_INET;
  return listen == next_hop || (listen.port() == next_hop.port() && listen.is_wildcard() && hears_family &&
                                is_this_machine(next_hop));
}

}  // namespace

absl::StatusOr<std::vector<DataSocket>> open_data_sockets(const RegionFile::Server& entry, PortUse use) {
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(entry.data));
  TIDEGATE_ASSIGN(const Endpoint next_hop, Endpoint::resolve(entry.next_hop));
  if (comes_back(listen, next_hop))
    return absl::InvalidArgumentError("the next hop is this server's own data port");
  std::vector<DataSocket> sockets;
  while (sockets.size() < entry.threads) {
    TIDEGATE_ASSIGN(Fd inlet,
                    sockets.empty() ? bind_udp(listen, use) : bind_beside(sockets[0].inlet, listen, use));
    // RFC 7348 has senders leave the checksum zero, which Linux otherwise drops over IPv6.
    if (listen.family() == AF_INET6) set_option(inlet, SOL_UDP, UDP_NO_CHECK6_RX, 1);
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
