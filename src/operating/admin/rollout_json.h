#pragma once

#include "client/group_json.h"
#include "node/status.h"

namespace tidegate::admin {

// How far a version has got among the active servers.
[[nodiscard]] Json describe_rollout(const FleetStatus& fleet, const Region& region, ConfigVersion version);

}  // namespace tidegate::admin
