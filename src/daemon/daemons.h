#pragma once

#include "absl/status/status.h"
#include "daemon/region_file.h"

namespace tidegate {

// Each runs one node on the calling thread, until SIGTERM or SIGINT has brought it to a planned stop.
[[nodiscard]] absl::Status run_server(const RegionFile& file, NodeId self);

// For `trust_disk`, see consensus::ReplicaOptions.
[[nodiscard]] absl::Status run_allocator(const RegionFile& file, NodeId self, bool trust_disk);

}  // namespace tidegate
