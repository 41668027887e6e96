#pragma once

#include "lease/voter/service.h"
#include "node/status.h"

namespace tidegate {

// A node that has not been heard for so long may be down.
inline constexpr Duration kSilentAfter = 500ms;

// Fills in the servers and the replicas, as the leases of the replica `fleet.self` know them. That one
// `is_serving`, or not, and has applied `fleet.version`.
void describe_nodes(Instant now, const Region& region, const LeaseService& lease, bool is_serving,
                    FleetStatus& fleet);

}  // namespace tidegate
