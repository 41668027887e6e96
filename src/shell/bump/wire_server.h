#pragma once

#include "absl/status/status.h"
#include "daemon/region_file.h"

namespace tidegate::bump {

// As run_server(), for an entry with `wire`. Once in a process.
[[nodiscard]] absl::Status run(const RegionFile& file, NodeId self);

}  // namespace tidegate::bump
