#include "node/fleet_status.h"

#include <algorithm>

#include "lease/timing.h"
#include "wire/levels.h"

namespace tidegate {
namespace {

// A second's worth or more, so that a stall does not pass for distance.
constexpr std::uint32_t kBeatsShowingDistance = 1s / lease::kHeartbeatGap;

std::optional<Duration> age(Instant now, Instant then) {
  return then == kLongAgo ? std::nullopt : std::optional(now - then);
}

}  // namespace

void describe_nodes(Instant now, const Region& region, const LeaseService& lease, bool is_serving,
                    FleetStatus& fleet) {
  const lease::Ballots owners = lease.owners(now);
  for (const RosterEntry& entry : region.servers) {
    const lease::ServerRecord record = lease.record(entry.id);
    const bool fresh = now - record.heard < kLeaseLength;
    fleet.servers.push_back({.id = entry.id,
                             .state = entry.state,
                             .last_heard = age(now, record.heard),
                             .lease_state = record.lease_state,
                             .leased = record.is_leased(now),
                             .ready = fresh && record.ready,
                             .vouched = fresh && record.vouched,
                             .applied_version = record.version,
                             .prepared_version = record.prepared_version,
                             .recorded_version = record.recorded_version,
                             .override = fresh ? record.override : Override{},
                             .idle = record.idle,
                             .disk_fails = fresh && record.disk_fails,
                             .port_fault = fresh ? record.port_fault : "",
                             .policy_in_use = fresh ? record.policy_in_use : OutagePolicy::kStop,
                             .newest_level = fresh ? std::optional(record.newest_level) : std::nullopt,
                             .is_reached = lease.reach().count_reaching(now, region.replicas, entry.id) > 0,
                             .is_far = fresh && record.distant_beats >= kBeatsShowingDistance});
  }
  for (const NodeId replica : lease.replicas()) {
    const PeerRecord peer =
        replica == fleet.self ? PeerRecord{now, is_serving, fleet.version} : lease.peer(replica);
    fleet.replicas.push_back({replica, age(now, peer.heard), peer.is_serving(now), peer.version,
                              lease.reach().missed_by(now, replica), peer.trusts_disk && peer.is_serving(now),
                              owners.owned_by(replica)});
    if (now < peer.heard + kSilentAfter)
      fleet.replicas.back().newest_level = replica == fleet.self ? newest_level() : peer.newest_level;
  }
  const auto most = std::ranges::max_element(
      fleet.replicas, {}, [](const FleetReplica& replica) { return replica.shards.count(); });
  if (most != fleet.replicas.end() && most->shards.any()) fleet.owner = most->id;
  fleet.can_tell_silence = lease.reach().can_tell_silence(now, fleet.self, region.replicas);
  fleet.awaited.assign(lease.reach().awaited().begin(), lease.reach().awaited().end());
}

}  // namespace tidegate
