#pragma once

#include "absl/status/status.h"
#include "daemon/region_file.h"
#include "daemon/supervisor.h"

namespace tidegate {

// Each runs one node on the calling thread, until SIGTERM or SIGINT has brought it to a planned stop.
// `supervisor` is null outside a loopback cluster.
[[nodiscard]] absl::Status run_server(const RegionFile& file, NodeId self, Supervisor* supervisor);

// For `trust_disk`, see consensus::ReplicaOptions.
[[nodiscard]] absl::Status run_allocator(const RegionFile& file, NodeId self, Supervisor* supervisor,
                                         bool trust_disk);

}  // namespace tidegate
