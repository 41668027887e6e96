#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "rehearsal/lanes.h"
#include "scenario/scenario.h"

namespace tidegate::rehearsal {

// Each server's part of a scenario's traffic. It refuses a scenario with a fault that a rehearsal cannot
// apply.
//
// A row between a group and the outside goes to or from each of that group's members in turn.
//
// Verdicts are counted by the millisecond wherever one could break a promise: for a cap that is ever offered
// half of itself or is changed, and for one that is offered half of cap / N on a server that may lose its
// lease. Other caps get steps of 10 or 100 ms, or the counts of 30,000 groups would fill the memory.
[[nodiscard]] absl::StatusOr<std::vector<ServerLoad>> share_out(const scenario::Scenario& scenario);

// The most packets a second that any of them is to be offered at one time.
[[nodiscard]] double highest_packet_rate(const std::vector<ServerLoad>& loads);

}  // namespace tidegate::rehearsal
