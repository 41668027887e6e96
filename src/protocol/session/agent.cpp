#include "session/agent.h"

#include <algorithm>

namespace tidegate {

Agent::Agent(NodeId self, Policer& policer, Outbox& outbox, bool never_holds)
    : gates_(policer.gates()), ladder_(policer.gates()) {
  for (ShardId shard = 0; shard < gates_.shards().count; ++shard)
    shards_.emplace_back(Shard{gates_.shards(), shard},
                         AgentParts{self, never_holds, policer, ladder_, outbox, stats_});
}

void Agent::set_region(Instant now, const Region& region) {
  for (ShardAgent& shard : shards_) shard.set_region(region);
  ladder_.set_region(now, region);
}

void Agent::set_lease_terms(Instant now, const LeaseTerms& terms) {
  for (ShardAgent& shard : shards_) shard.prepare_for(now, terms);
  ladder_.set_terms(now, terms);
}

void Agent::receive(Instant now, const wire::SliceMessage& message) {
  if (message.shard() < shards_.size()) shards_[message.shard()].receive(now, message);
}

void Agent::tick(Instant now) {
  for (ShardAgent& shard : shards_) shard.tick(now);
}

Instant Agent::next_deadline() const {
  Instant deadline = kNever;
  for (const ShardAgent& shard : shards_) deadline = std::min(deadline, shard.next_deadline());
  return deadline;
}

bool Agent::ready(Instant now) const {
  const LeaseState state = gates_.ladder().state(now);
  return state == LeaseState::kHeadless || (ladder_.is_welcomed_by_all() && state != LeaseState::kAlone);
}

bool Agent::greeted() const { return std::ranges::all_of(shards_, &ShardAgent::greeted); }

void Agent::leave(Instant now) {
  if (ladder_.is_leaving()) return;
  ladder_.leave(now);
  for (ShardAgent& shard : shards_) shard.say_farewell(now);
}

void Agent::rejoin(Instant now) {
  if (!ladder_.is_leaving()) return;
  ladder_.rejoin();
  for (ShardAgent& shard : shards_) shard.end_session(now);
}

bool Agent::has_left() const {
  return ladder_.is_leaving() && std::ranges::all_of(shards_, &ShardAgent::has_said_farewell);
}

}  // namespace tidegate
