#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/counters.h"
#include "config/events/event_log.h"
#include "config/state/machine.h"
#include "node/allocator_node.h"
#include "telemetry/explain/stranding_log.h"

namespace tidegate::monitor {

// What an allocator's monitor copies from its node, to work on in its own thread.
struct Look {
  Instant at;
  FleetStatus fleet;
  NodeCounters counters;
  bool serving = false;
  std::size_t groups = 0;
  std::size_t members = 0;
  std::optional<ConfigView> view;  // If it changed.
  Region region;
  consensus::RegionId region_id = consensus::kUnknownRegion;
  std::vector<telemetry::Stranding> strandings;
  std::set<NodeId> healthy_replicas;
  std::optional<EventLog> events;  // While it is serving.
  bool leads = false;
};

// On the node's thread. `known` is the version of the last view.
[[nodiscard]] Look look_at(Instant now, AllocatorNode& node, const NodeCounters& counters,
                           ConfigVersion known);

// Whether the replica hears its leader and a majority, and has applied every change that they have told of.
[[nodiscard]] bool is_in_step(const Look& seen);

[[nodiscard]] std::set<NodeId> silent_nodes(const FleetStatus& fleet);

// The servers that are too far from this replica, if it owns any shard.
[[nodiscard]] std::vector<NodeId> far_from_owner(const FleetStatus& fleet);

}  // namespace tidegate::monitor
