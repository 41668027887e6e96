#pragma once

#include "absl/status/status.h"
#include "daemon/region_file.h"
#include "daemon/supervisor.h"

namespace tidegate {

// Runs one server on the calling thread, until SIGTERM or SIGINT has brought it to a planned stop.
// `supervisor` is null outside a loopback cluster.
[[nodiscard]] absl::Status run_server(const RegionFile& file, NodeId self, Supervisor* supervisor);

}  // namespace tidegate
