#pragma once

#include <algorithm>
#include <set>

#include "lease/server_quorum.h"
#include "node/status.h"

// What `tidegate status` and the status page both conclude from one replica's view of the fleet.
namespace tidegate {

// Whether a replica has heard from a node lately enough to expect an answer.
[[nodiscard]] inline bool is_heard(const std::optional<Duration>& last_heard) {
  return last_heard && *last_heard < 1s;
}

// Whether a server that this replica does not hear may be well all the same: the replica reaches no majority,
// so the fault may be its own, or another replica says that it hears the server.
[[nodiscard]] inline bool may_be_well_unheard(const FleetStatus& fleet, NodeId server) {
  const auto self = std::ranges::find(fleet.replicas, fleet.self, &FleetReplica::id);
  return !fleet.owner || (self != fleet.replicas.end() && std::ranges::count(self->missed, server) > 0);
}

// The same, and for as long as the replicas have yet to notice a silence.
[[nodiscard]] inline bool is_unknown(const FleetStatus& fleet, const FleetServer& unheard) {
  return unheard.is_reached || !fleet.can_tell_silence || may_be_well_unheard(fleet, unheard.id);
}

// A slice above the even share needs vouches from enough leased servers. With fewer, those that are left keep
// their leases, but each forwards at most cap / N.
[[nodiscard]] inline bool is_held_to_even_shares(const FleetStatus& fleet, const Region& region) {
  const auto is_leased = [&](const RosterEntry& entry) {
    const auto server = std::ranges::lower_bound(fleet.servers, entry.id, {}, &FleetServer::id);
    return server != fleet.servers.end() && server->id == entry.id && server->leased;
  };
  return std::ranges::any_of(fleet.servers, &FleetServer::leased) &&
         !lease::are_enough_to_vouch(region, is_leased) &&
         std::ranges::none_of(fleet.servers, &FleetServer::vouched);
}

// Whether no server can forward by an older version any more. A saved change does not show that: servers that
// reach no majority of replicas go by what they have. So all must have applied it, and enough must have it on
// their disks that the others find no even share without it, even after reboots and with some disks old.
[[nodiscard]] inline bool is_binding(const FleetStatus& fleet, const Region& region, std::uint64_t version) {
  std::set<NodeId> recorded;
  std::size_t active = 0;
  for (const FleetServer& server : fleet.servers) {
    if (server.state != ServerState::kActive) continue;
    if (server.applied_version < version) return false;
    if (server.recorded_version >= version) recorded.insert(server.id);
    ++active;
  }
  const auto has_recorded = [&](const RosterEntry& entry) { return recorded.contains(entry.id); };
  return recorded.size() == active ||
         (2 * recorded.size() >= active && lease::are_enough_to_vouch(region, has_recorded));
}

}  // namespace tidegate
