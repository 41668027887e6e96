#pragma once

#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "packet/verdict.h"

namespace tidegate {

// The bytes of each cap that never reach the policer, and so use none of the cap. Those too big for the next
// hop are not billed, and those that an open server forwards are.
class BypassTally {
 public:
  void add(CapId cap, const GroupLimits& limits, std::uint64_t forwarded_bytes, std::uint64_t too_big_bytes);

  // Appends what was added since the last call.
  void collect(std::vector<Usage>& usage);

 private:
  // By serial, as a slot may pass to another group between two collections.
  absl::btree_map<std::pair<std::uint64_t, Direction>, Usage> caps_;
};

}  // namespace tidegate
