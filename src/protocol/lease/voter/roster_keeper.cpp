#include "lease/voter/roster_keeper.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate {

void RosterKeeper::set_region(Instant now, const Region& region, std::uint64_t region_version) {
  tolerated_dead_ = region.tolerated_dead;
  region_version_ = region_version;
  servers_ = region.servers;
  incumbents_.clear();
  absl::btree_map<NodeId, Mover> movers;
  for (const RosterEntry& entry : region.servers) {
    if (entry.state != ServerState::kJoining && !entry.stopped) incumbents_.push_back(entry.id);
    if (entry.state == ServerState::kActive) continue;
    const auto known = movers_.find(entry.id);
    movers[entry.id] = known != movers_.end() && known->second.entry == entry
                           ? known->second
                           : Mover{entry, region_version, entry.stopped ? now + lease::kSettleTime : kNever};
  }
  movers_ = std::move(movers);
}

std::optional<wire::ServerChange> RosterKeeper::next_step(Instant now, const LeaseService& leases) {
  std::optional<wire::ServerChange> change;
  // Every mover is looked at, so that their waits run side by side.
  for (auto& [id, mover] : movers_) {
    const auto step = step_for(now, leases, mover);
    if (!step || change) continue;
    change.emplace();
    change->set_step(*step);
    change->set_index(id.index);
    change->set_if_region_version(region_version_);
  }
  return change;
}

std::optional<wire::ServerChange::Step> RosterKeeper::step_for(Instant now, const LeaseService& leases,
                                                               Mover& mover) const {
  if (mover.entry.state == ServerState::kJoining) {
    if (mover.due == kNever && fleet_has_applied(now, leases, mover.since_version)) {
      mover.due = now + lease::kSettleTime;
    }
    return now >= mover.due ? std::optional(wire::ServerChange::ADMIT) : std::nullopt;
  }
  if (mover.entry.stopped) {
    if (tolerated_dead_ > 0 && servers_.size() <= tolerated_dead_ + 1)
      return std::nullopt;  // It would be refused.
    const bool waits =
        now < mover.due || (now < mover.due + lease::kSettleTime && a_lease_is_ending(now, leases));
    return waits ? std::nullopt : std::optional(wire::ServerChange::REMOVE);
  }
  const lease::ServerRecord record = leases.record(mover.entry.id);
  const bool confirmed = record.lease_state == LeaseState::kStopped && record.version >= mover.since_version;
  return confirmed ? std::optional(wire::ServerChange::MARK_STOPPED) : std::nullopt;
}

// A removal then takes a new ballot, whose owner would have to sit out that lease and its grace.
bool RosterKeeper::a_lease_is_ending(Instant now, const LeaseService& leases) const {
  return std::ranges::any_of(servers_, [&](const RosterEntry& entry) {
    const Duration silence = now - leases.record(entry.id).counted;
    return silence < at_least(kLeaseLength + kGraceLength) &&
           (silence > lease::kLately || entry.state == ServerState::kLeaving);
  });
}

bool RosterKeeper::fleet_has_applied(Instant now, const LeaseService& leases, std::uint64_t version) const {
  const std::size_t applied = std::ranges::count_if(incumbents_, [&](NodeId server) {
    const lease::ServerRecord record = leases.record(server);
    return record.is_leased(now) && record.version >= version && !record.outage_on_disk;
  });
  return applied >= std::min<std::size_t>(tolerated_dead_ + 1, incumbents_.size());
}

}  // namespace tidegate
