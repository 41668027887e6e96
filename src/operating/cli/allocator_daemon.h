#pragma once

#include "absl/status/status.h"
#include "daemon/region_file.h"
#include "daemon/supervisor.h"

namespace tidegate {

// The risks that the operator has agreed to. See consensus::ReplicaOptions.
struct Consent {
  bool trust_disk = false;
  bool accepts_lost_writes = false;
};

// As run_server(), for an allocator. It is in this layer because it serves the admin API.
[[nodiscard]] absl::Status run_allocator(const RegionFile& file, NodeId self, Supervisor* supervisor,
                                         Consent consent);

}  // namespace tidegate
