#include "session/agent.h"

#include <algorithm>

namespace tidegate {

Agent::Agent(NodeId self, Policer& policer, Outbox& outbox, bool never_holds)
    : self_(self),
      policer_(policer),
      ladder_(policer.gates()),
      links_(self, outbox),
      every_shard_(all_shards_of(policer.gates().shards())) {
  const ShardMap map = policer.gates().shards();
  for (ShardId shard = 0; shard < map.count; ++shard)
    shards_.emplace_back(Shard{map, shard},
                         AgentParts{never_holds, policer, ladder_, links_, stats_, knocker_});
}

void Agent::set_region(Instant now, const Region& region) {
  for (ShardAgent& shard : shards_) shard.set_region(region);
  knocker_.set_gap(frame_gap_of(region));
  ladder_.set_region(now, region);
  for (ShardAgent& shard : shards_) shard.follow_owners_roster(now);
}

void Agent::set_lease_terms(Instant now, const LeaseTerms& terms) {
  usual_terms_ = terms;
  follow_terms(now);
}

void Agent::follow_terms(Instant now) {
  const LeaseTerms terms = detours_.apply(usual_terms_);
  for (ShardAgent& shard : shards_) shard.prepare_for(now, terms);
  ladder_.set_terms(now, terms);
  review(every_shard_);
}

void Agent::follow_detours(Instant now) {
  if (detours_.apply(usual_terms_) != ladder_.terms()) follow_terms(now);
}

void Agent::review_routes(Instant now, absl::FunctionRef<std::vector<NodeId>(NodeId)> ways_to) {
  if (now >= usual_terms_.lease_until) return;
  for (const OwnerRoute& route : usual_terms_.owners) {
    std::optional<ShardId> slowest;
    for_each_shard(route.shards & every_shard_, [&](ShardId shard) {
      if (!slowest || shards_[shard].awaited_since() < shards_[*slowest].awaited_since()) slowest = shard;
    });
    if (route.ballot == 0 || !slowest) continue;
    if (detours_.review(now, route, ways_to(owner_of(route.ballot)), shards_[*slowest].awaited_since()))
      knocker_.knock(route, *slowest);
  }
  follow_detours(now);
}

void Agent::note_way(Instant now, NodeId via, const wire::SliceBundle& bundle) {
  for (const wire::SliceMessage& message : bundle.messages()) {
    if (!message.has_invite() || message.shard() >= shards_.size()) continue;
    const OwnerRoute usual = usual_terms_.owner(message.shard());
    if (message.channel() != usual.ballot) continue;
    detours_.note_invite(now, usual, via);
    return follow_detours(now);
  }
}

void Agent::receive(Instant now, const wire::SliceBundle& bundle) {
  if (bundle.server() != self_.index || now >= ladder_.terms().lease_until) return;
  ShardSet changed;
  for (const wire::SliceMessage& message : bundle.messages()) {
    if (message.shard() >= shards_.size()) continue;
    shards_[message.shard()].receive(now, bundle, message);
    changed[message.shard()] = true;
  }
  review(changed);
}

void Agent::tick(Instant now) {
  const ShardSet due = now >= ladder_.terms().lease_until ? every_shard_ : busy_ | take_stirred();
  for_each_shard(due, [&](ShardId shard) { shards_[shard].tick(now); });
  for_each_shard(due, [&](ShardId shard) { shards_[shard].offer_news(now); });
  knocker_.tick(now, [&](ShardId shard, wire::Knock& knock) { shards_[shard].add_holdings(now, knock); });
  links_.flush(now);
  review(due);
}

Instant Agent::next_deadline() const {
  for_each_shard(take_stirred(), [&](ShardId shard) {
    busy_[shard] = true;
    deadline_ = std::min(deadline_, shards_[shard].next_deadline());
  });
  return std::min({deadline_, knocker_.next_deadline(), links_.next_deadline()});
}

bool Agent::ready(Instant now) const {
  const LeaseState state = policer_.gates().ladder().state(now);
  return state == LeaseState::kHeadless || (ladder_.is_welcomed_by_all() && state != LeaseState::kAlone);
}

void Agent::leave(Instant now) {
  if (ladder_.is_leaving()) return;
  ladder_.leave(now);
  for (ShardAgent& shard : shards_) shard.say_farewell(now);
  links_.flush(now);
  review(every_shard_);
}

void Agent::rejoin(Instant now) {
  if (!ladder_.is_leaving()) return;
  ladder_.rejoin();
  for (ShardAgent& shard : shards_) shard.end_session(now);
  review(every_shard_);
}

bool Agent::has_left() const {
  return ladder_.is_leaving() && std::ranges::all_of(shards_, &ShardAgent::has_said_farewell);
}

// A shard's deadline may also depend on its link, which the others have changed.
void Agent::review(ShardSet changed) {
  deadline_ = kNever;
  for_each_shard(changed | busy_, [&](ShardId shard) {
    const Instant deadline = shards_[shard].next_deadline();
    busy_[shard] = deadline != kNever;
    greeted_[shard] = shards_[shard].greeted();
    deadline_ = std::min(deadline_, deadline);
  });
}

ShardSet Agent::take_stirred() const {
  return policer_.tokens().take_stirred() | policer_.gates().take_stirred();
}

}  // namespace tidegate
