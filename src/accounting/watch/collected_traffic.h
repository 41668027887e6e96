#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "node/talk.h"
#include "packet/verdict.h"
#include "telemetry/recorder.h"

namespace tidegate::monitor {

// A server's traffic since it was last collected, by slot.
struct CollectedTraffic {
  std::vector<Usage> usage;
  std::vector<Talk> talks;

  // The limits of the group in each slot that a talk or a ceiling's usage names, or of the group round it.
  absl::flat_hash_map<GroupId, GroupLimits> groups;
};

// Files it by group. A ceiling is billed nothing, since its group has counted the same bytes. What it dropped
// is added to its group's line.
[[nodiscard]] telemetry::Sample sample_of(const CollectedTraffic& collected);

}  // namespace tidegate::monitor
