#include "watch/look.h"

#include "session/service.h"
#include "watch/rollout_watch.h"

namespace tidegate::monitor {
namespace {

std::set<NodeId> healthy_replicas(const AllocatorNode& node) {
  std::set<NodeId> healthy;
  for (const consensus::MemberStatus& member : node.replica().status().members) {
    if (member.healthy) healthy.insert(member.id);
  }
  return healthy;
}

std::vector<telemetry::Stranding> collect_strandings(AllocatorNode& node) {
  std::vector<Stranded> shares;
  node.slices().collect_stranded(shares);
  std::vector<telemetry::Stranding> strandings;
  for (const Stranded& share : shares) {
    const GroupId parent = node.config().limits(group_of(share.cap)).parent;
    if (const GroupPtr group = node.config().find(parent != kNoGroup ? parent : group_of(share.cap))) {
      strandings.push_back({telemetry::key_of(group->limits.serial, direction_of(share.cap)), share.server});
    }
  }
  return strandings;
}

}  // namespace

Look look_at(Instant now, AllocatorNode& node, const NodeCounters& counters, ConfigVersion known) {
  Look seen{.at = now,
            .fleet = node.status(now),
            .counters = counters,
            .serving = node.serving(now),
            .groups = node.config().group_count(),
            .members = node.config().member_count(),
            .region = node.region(),
            .region_id = node.replica().region(),
            .strandings = collect_strandings(node),
            .healthy_replicas = healthy_replicas(node),
            .leads = node.leader_term() != 0};
  if (node.config().version() != known) seen.view = node.config().view();
  if (seen.serving) seen.events = node.config().events().share();
  return seen;
}

bool is_in_step(const Look& seen) {
  std::size_t heard = 0;
  bool hears_leader = false;
  for (const FleetReplica& replica : seen.fleet.replicas) {
    if (!is_heard(replica.last_heard)) continue;
    if (replica.applied_version > seen.fleet.version) return false;
    ++heard;
    hears_leader = hears_leader || replica.id == seen.fleet.leader;
  }
  return seen.serving && hears_leader && heard > seen.fleet.replicas.size() / 2;
}

std::vector<NodeId> far_from_owner(const FleetStatus& fleet) {
  const auto self = std::ranges::find(fleet.replicas, fleet.self, &FleetReplica::id);
  std::vector<NodeId> far;
  if (self == fleet.replicas.end() || self->shards.none()) return far;
  for (const FleetServer& server : fleet.servers) {
    if (server.is_far) far.push_back(server.id);
  }
  return far;
}

std::set<NodeId> silent_nodes(const FleetStatus& fleet) {
  std::set<NodeId> silent;
  for (const FleetServer& server : fleet.servers) {
    if (!is_heard(server.last_heard) && !server.is_reached) silent.insert(server.id);
  }
  for (const FleetReplica& replica : fleet.replicas) {
    if (!is_heard(replica.last_heard)) silent.insert(replica.id);
  }
  return silent;
}

}  // namespace tidegate::monitor
