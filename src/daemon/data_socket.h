#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "daemon/region_file.h"
#include "net/socket.h"

namespace tidegate {

// Where one thread reads packets, and where it sends them.
struct DataSocket {
  Fd inlet;
  Fd outlet;  // Open only if the inlet cannot reach the next hop.
  Endpoint next_hop;
};

// One for each of the server's threads. The kernel gives all datagrams from one address and port to the same
// inlet, which keeps a flow in order.
[[nodiscard]] absl::StatusOr<std::vector<DataSocket>> open_data_sockets(const RegionFile::Server& entry,
                                                                        PortUse use);

}  // namespace tidegate
