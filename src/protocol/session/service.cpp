#include "session/service.h"

#include <algorithm>

#include "base/slots.h"

namespace tidegate {

bool SliceService::set_region(Instant now, const Region& region) {
  const bool same_roster =
      region.roster_version == region_.roster_version && region.servers.size() == region_.servers.size();
  region_ = region;
  const auto follows = [&](const auto& owner) { return owner->follow_roster(now, region); };
  if (same_roster || (!owners_.empty() && std::ranges::all_of(owners_, follows))) return true;
  owners_.clear();
  return false;
}

void SliceService::set_limits(Instant now, GroupId group, const GroupLimits& limits) {
  cover_slot(limits_, group);
  if (limits_[group] == limits) return;
  limits_[group] = limits;
  if (!owners_.empty())
    owners_[shards_.shard_of(cap_id(group, Direction::kIngress))]->accounts().limits_changed(now, group);
}

void SliceService::set_owner_lease(Instant now, const OwnerLease& owner_lease) {
  if (owner_lease.ballot != last_ballot_ || now >= owner_lease_until_) owners_.clear();
  if (owner_lease.ballot > last_ballot_ && now < owner_lease.until) {
    last_ballot_ = owner_lease.ballot;
    for (ShardId shard = 0; shard < shards_.count; ++shard) {
      owners_.push_back(std::make_unique<Owner>(now, owner_lease, Shard{shards_, shard}, region_, limits_,
                                                outbox_, stats_, planner_));
    }
  }
  owner_lease_until_ = owner_lease.until;
  for (const auto& owner : owners_) owner->set_owner_lease(now, owner_lease);
}

void SliceService::receive(Instant now, NodeId from, const wire::SliceMessage& message) {
  const bool from_server = from.role == Role::kServer;
  if (message.server() >= kMaxNodeIndex || (from_server && from.index != message.server())) return;
  const NodeId owner = owner_of(message.channel());
  if (owner == self_) {
    if (message.shard() < owners_.size() && now < owner_lease_until_)
      owners_[message.shard()]->receive(now, from, message);
  } else if (from_server || from == owner) {
    wire::Envelope envelope;
    *envelope.mutable_slice() = message;
    outbox_.send(from_server ? owner : server_id(static_cast<std::uint16_t>(message.server())), envelope);
  }
}

void SliceService::tick(Instant now) {
  if (now >= owner_lease_until_) owners_.clear();
  for (const auto& owner : owners_) owner->tick(now);
}

Instant SliceService::next_deadline() const {
  Instant deadline = kNever;
  for (const auto& owner : owners_) deadline = std::min(deadline, owner->next_deadline());
  return deadline;
}

bool SliceService::allocating() const {
  return !owners_.empty() && std::ranges::all_of(owners_, &Owner::is_open);
}

Duration SliceService::take_needed_token_debt() {
  Duration longest{};
  for (const auto& owner : owners_) longest = std::max(longest, owner->take_needed_token_debt());
  return longest;
}

void SliceService::collect_stranded(std::vector<Stranded>& stranded) {
  for (const auto& owner : owners_) owner->accounts().collect_stranded(stranded);
}

}  // namespace tidegate
