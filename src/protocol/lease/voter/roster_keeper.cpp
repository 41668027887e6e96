#include "lease/voter/roster_keeper.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate {
namespace {

bool may_be_forwarding(const RosterEntry& server) {
  return server.state != ServerState::kJoining && !server.stopped;
}

bool has_applied(Instant now, const lease::ServerRecord& record, std::uint64_t version) {
  return record.is_leased(now) && record.version >= version && !record.outage_on_disk;
}

}  // namespace

void RosterKeeper::set_region(Instant now, const Region& region, std::uint64_t region_version) {
  if (region.limits_version != region_.limits_version) {
    limits_since_version_ = region_version;
    obeying_.clear();
    limits_due_ = kNever;
  }
  region_ = region;
  region_version_ = region_version;
  absl::btree_map<NodeId, Mover> movers;
  for (const RosterEntry& entry : region.servers) {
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

std::optional<wire::LimitsChange> RosterKeeper::next_limits_step(Instant now, const LeaseService& leases) {
  if (!region_.next_limits) return std::nullopt;
  bool all_obey = true;
  for (const RosterEntry& server : region_.servers) {
    if (has_applied(now, leases.record(server.id), limits_since_version_)) obeying_.insert(server.id);
    all_obey &= !may_be_forwarding(server) || obeying_.contains(server.id);
  }
  limits_due_ = all_obey ? std::min(limits_due_, now + lease::kSettleTime) : kNever;
  if (now < limits_due_) return std::nullopt;
  wire::LimitsChange change;
  change.set_finish(true);
  change.set_if_region_version(region_version_);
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
    const std::size_t dead = std::max(region_.tolerated_dead, region_.coming_limits().tolerated_dead);
    if (dead > 0 && region_.servers.size() <= dead + 1) return std::nullopt;  // It would be refused.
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
  return std::ranges::any_of(region_.servers, [&](const RosterEntry& entry) {
    const Duration silence = now - leases.record(entry.id).counted;
    return silence < at_least(kLeaseLength + kGraceLength) &&
           (silence > lease::kLately || entry.state == ServerState::kLeaving);
  });
}

bool RosterKeeper::fleet_has_applied(Instant now, const LeaseService& leases, std::uint64_t version) const {
  const auto counts = [&](const RosterEntry& server) {
    return may_be_forwarding(server) && has_applied(now, leases.record(server.id), version);
  };
  const auto is_awaited = [&](const RosterEntry& server) {
    return may_be_forwarding(server) && !counts(server);
  };
  return lease::are_enough_to_vouch(region_, counts) || std::ranges::none_of(region_.servers, is_awaited);
}

}  // namespace tidegate
