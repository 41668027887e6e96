#include "daemon/relay/data_socket.h"

#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "net/datagram_batch.h"

namespace tidegate {
namespace {

constexpr int kSocketBufferBytes = 4 << 20;

// The kernel reaches an address of this machine from that same address. Connecting sends nothing.
bool is_this_machine(const Endpoint& address) {
  if (address.is_loopback()) return true;
  const Fd probe = open_socket(address.family(), SOCK_DGRAM);
  return connect(probe.get(), address.data(), address.size()) == 0 &&
         Endpoint::of_socket(probe.get()).has_host_of(address);
}

absl::StatusOr<std::vector<NextHop>> open_next_hops(const RegionFile::Server& entry, const Endpoint& listen) {
  std::vector<std::string> names = {entry.next_hop};
  if (!entry.ingress_next_hop.empty()) names.push_back(entry.ingress_next_hop);
  std::vector<NextHop> hops;
  for (const std::string& name : names) {
    const absl::StatusOr<Endpoint> address = Endpoint::resolve_destination(name);
    if (!address.ok()) return in_context("the next hop", address.status());
    // A datagram goes on unchanged, so one that came back would circle for ever.
    if (comes_back(listen, *address))
      return absl::InvalidArgumentError("the next hop is this server's own data port");
    TIDEGATE_ASSIGN(NextHop hop, NextHop::open(listen, *address, kSocketBufferBytes));
    hops.push_back(std::move(hop));
  }
  return hops;
}

}  // namespace

bool comes_back(const Endpoint& listen, const Endpoint& next_hop) {
  const bool hears_family = listen.family() == AF_INET6 || next_hop.host().family == Family::kIpv4;
  return listen.port() == next_hop.port() &&
         (listen.host() == next_hop.host() ||
          (listen.is_wildcard() && hears_family && is_this_machine(next_hop)));
}

absl::StatusOr<std::vector<DataSocket>> open_data_sockets(const RegionFile::Server& entry, PortUse use) {
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(entry.data));
  TIDEGATE_ASSIGN(std::vector<NextHop> hops, open_next_hops(entry, listen));
  const auto next_hops = std::make_shared<const std::vector<NextHop>>(std::move(hops));
  TIDEGATE_ASSIGN(std::vector<Fd> inlets, bind_udp_group(listen, entry.threads, use));
  std::vector<DataSocket> sockets;
  for (Fd& inlet : inlets) {
    // RFC 7348 has senders leave the checksum zero, which Linux otherwise drops over IPv6.
    if (listen.family() == AF_INET6) set_option(inlet, SOL_UDP, UDP_NO_CHECK6_RX, 1);
    report_traffic_class(inlet);
    report_arrival_time(inlet);
    const int granted = enlarge_buffers(inlet, kSocketBufferBytes);
    if (granted < kSocketBufferBytes && sockets.empty()) {
      spdlog::warn("the data socket holds only {} bytes; raise net.core.rmem_max and wmem_max to {}", granted,
                   kSocketBufferBytes);
    }
    sockets.push_back({std::move(inlet), next_hops, entry.inner_mtu});
  }
  for (const NextHop& hop : *next_hops) {
    spdlog::info("forwarding from {} to {} on {} thread(s)", listen.to_string(), hop.address().to_string(),
                 entry.threads);
  }
  return sockets;
}

}  // namespace tidegate
