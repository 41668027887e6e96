#include "session/service.h"

#include <algorithm>

#include "base/slots.h"

namespace tidegate {

bool SliceService::set_region(Instant now, const Region& region) {
  const bool same_roster =
      region.roster_version == region_.roster_version && region.servers.size() == region_.servers.size();
  region_ = region;
  const auto follows = [&](Owner& owner) { return owner.follow_roster(now, region); };
  if (same_roster || (!owners().empty() && std::ranges::all_of(owners(), follows))) return true;
  for (Place& place : places_) place.owner.reset();
  return false;
}

void SliceService::set_limits(Instant now, GroupId group, const GroupLimits& limits) {
  cover_slot(limits_, group);
  if (limits_[group] == limits) return;
  limits_[group] = limits;
  if (const auto& owner = places_[shards_.shard_of(cap_id(group, Direction::kIngress))].owner)
    owner->accounts().limits_changed(now, group);
}

void SliceService::set_owner_lease(Instant now, const OwnerLease& owner_lease) {
  for (ShardId shard = 0; shard < shards_.count; ++shard) {
    if (!owner_lease.shards[shard]) continue;
    Place& place = places_[shard];
    if (owner_lease.ballot != place.last_ballot || now >= place.until) place.owner.reset();
    if (owner_lease.ballot > place.last_ballot && now < owner_lease.until) {
      place.last_ballot = owner_lease.ballot;
      place.owner = std::make_unique<Owner>(now, owner_lease, Shard{shards_, shard}, region_, limits_, links_,
                                            stats_, planner_);
    }
    place.until = owner_lease.until;
    if (place.owner) place.owner->set_owner_lease(now, owner_lease);
  }
}

void SliceService::receive(Instant now, NodeId from, const wire::SliceBundle& bundle) {
  const bool from_server = from.role == Role::kServer;
  if (std::max(bundle.server(), bundle.owner()) >= kMaxNodeIndex ||
      (from_server && from.index != bundle.server()))
    return;
  const NodeId owner = allocator_id(static_cast<std::uint16_t>(bundle.owner()));
  if (owner == self_) {
    for (const wire::SliceMessage& message : bundle.messages()) {
      if (message.shard() >= places_.size()) continue;
      const Place& place = places_[message.shard()];
      if (place.owner && now < place.until) place.owner->receive(now, from, bundle, message);
    }
  } else if (from_server || from == owner) {
    wire::Envelope envelope;
    *envelope.mutable_slice() = bundle;
    outbox_.send(from_server ? owner : server_id(static_cast<std::uint16_t>(bundle.server())), envelope);
  }
}

void SliceService::tick(Instant now) {
  for (Place& place : places_) {
    if (now >= place.until) place.owner.reset();
    if (place.owner && now >= place.owner->next_deadline()) place.owner->tick(now);
  }
  links_.flush(now);
}

Instant SliceService::next_deadline() const {
  Instant deadline = links_.next_deadline();
  for (Owner& owner : owners()) deadline = std::min(deadline, owner.next_deadline());
  return deadline;
}

bool SliceService::allocating() const {
  return !owners().empty() && std::ranges::all_of(owners(), &Owner::is_open);
}

Duration SliceService::take_needed_token_debt() {
  Duration longest{};
  for (Owner& owner : owners()) longest = std::max(longest, owner.take_needed_token_debt());
  return longest;
}

void SliceService::collect_stranded(std::vector<Stranded>& stranded) {
  for (Owner& owner : owners()) owner.accounts().collect_stranded(stranded);
}

}  // namespace tidegate
