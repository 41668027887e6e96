#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "daemon/region_file.h"
#include "packet/verdict.h"

namespace tidegate::attach {

// The traffic that an earlier daemon forwarded after it had last collected its usage.
struct LeftoverUsage {
  Instant since;
  bool is_whole_run = false;  // It had collected none, and started then.
  std::vector<Usage> usage;   // By group. Only the serials and the forwarded bytes are set.
};

// Reads it from the memory of the program that is still attached to some device. It can be taken only once.
[[nodiscard]] std::optional<LeftoverUsage> take_leftover_usage();

// For a server that will not start again: runs it, with no packets, until it has recorded that usage and the
// allocators have booked it, or for ten seconds at most.
[[nodiscard]] absl::Status book(const RegionFile& file, NodeId self, const LeftoverUsage& leftover);

}  // namespace tidegate::attach
