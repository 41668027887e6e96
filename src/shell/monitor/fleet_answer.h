#pragma once

#include <map>
#include <set>
#include <string>

#include "client/group_json.h"
#include "node/status.h"
#include "telemetry/explain/busiest.h"

namespace tidegate::monitor {

// What one replica knows of the region's nodes.
struct KnownFleet {
  FleetStatus status;
  Region region;
  std::set<NodeId> healthy_replicas;  // By the leader's word. Empty while no leader is known.
  std::map<NodeId, std::string> api_urls;
};

// The part of /v1/overview that describes the nodes.
[[nodiscard]] Json fleet_json(const KnownFleet& fleet, const telemetry::Busiest& busiest);

}  // namespace tidegate::monitor
