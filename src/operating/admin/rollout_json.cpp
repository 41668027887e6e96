#include "admin/rollout_json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "consensus/old_disks/history.h"
#include "node/fleet_health.h"

namespace tidegate::admin {

Json describe_rollout(const FleetStatus& fleet, const Region& region, ConfigVersion version) {
  // A recovery from old disks leaps to a new stretch. A server that is below it may have changes that were
  // given up, so its version proves nothing.
  const ConfigVersion needed = std::max(version, fleet.version - fleet.version % consensus::kVersionStretch);
  std::size_t servers = 0;
  std::vector<std::string> stragglers;
  for (const FleetServer& server : fleet.servers) {
    if (server.state != ServerState::kActive) continue;
    ++servers;
    if (server.applied_version < needed) stragglers.push_back(to_string(server.id));
  }
  return {{"version", version},
          {"applied", servers - stragglers.size()},
          {"servers", servers},
          {"stragglers", stragglers},
          {"binding", is_binding(fleet, region, needed)}};
}

}  // namespace tidegate::admin
