#pragma once

#include "absl/status/status.h"
#include "daemon/region_file.h"
#include "daemon/supervisor.h"

namespace tidegate {

// Each runs one node on the calling thread, until SIGTERM or SIGINT has brought it to a planned stop.
// `supervisor` is null outside a loopback cluster.
[[nodiscard]] absl::Status run_server(const RegionFile& file, NodeId self, Supervisor* supervisor);

// The risks that the operator has agreed to. See consensus::ReplicaOptions.
struct Consent {
  bool trust_disk = false;
  bool accepts_lost_writes = false;
};

[[nodiscard]] absl::Status run_allocator(const RegionFile& file, NodeId self, Supervisor* supervisor,
                                         Consent consent);

}  // namespace tidegate
