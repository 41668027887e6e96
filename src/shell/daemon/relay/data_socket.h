#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "daemon/region_file.h"
#include "daemon/relay/next_hop.h"
#include "net/socket.h"

namespace tidegate {

// Where one thread reads packets, and where it sends them.
struct DataSocket {
  Fd inlet;

  // `next_hop`, then `ingress_next_hop` if there is one. All threads have the same, so that a flow keeps its
  // source port whichever of them sends it.
  std::shared_ptr<const std::vector<NextHop>> next_hops;

  std::size_t inner_mtu = kSafeInnerMtu;

  // The kernel counts what the Shedder's rules drop with the datagrams that have a wrong checksum.
  std::shared_ptr<std::atomic<Instant>> filtered_until = std::make_shared<std::atomic<Instant>>(kLongAgo);
};

// Whether a datagram for `next_hop` would arrive at this server's own data port, `listen`.
[[nodiscard]] bool comes_back(const Endpoint& listen, const Endpoint& next_hop);

// One for each of the server's threads. The kernel gives all datagrams from one address and port to the same
// inlet, which keeps a flow in order.
[[nodiscard]] absl::StatusOr<std::vector<DataSocket>> open_data_sockets(const RegionFile::Server& entry,
                                                                        PortUse use);

}  // namespace tidegate
