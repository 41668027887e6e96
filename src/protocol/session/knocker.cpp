#include "session/knocker.h"

#include <algorithm>

namespace tidegate {

void Knocker::want(Instant now, ShardId shard) {
  if (wanted_.none()) retry_at_ = kLongAgo;
  wanted_[shard] = due_[shard] = true;
  retried_[shard] = false;
  wanted_since_.at(shard) = now;
}

void Knocker::forget(ShardId shard) { wanted_[shard] = due_[shard] = retried_[shard] = false; }

Duration Knocker::note_session(Instant now, ShardId shard) {
  if (retried_[shard]) {
    const ShardSet others = terms_.owner(shard).shards;
    due_ |= wanted_ & others;
    retried_ &= ~others;
  }
  forget(shard);
  return now - wanted_since_.at(shard);
}

wire::Knock& Knocker::knock(const OwnerRoute& route, ShardId shard) {
  const NodeId owner = owner_of(route.ballot);
  wire::SliceMessage& message = links_.post(owner, route.via.value_or(owner));
  message.set_channel(route.ballot);
  message.set_shard(shard);
  message.mutable_knock()->set_lease(terms_.lease);
  return *message.mutable_knock();
}

void Knocker::tick(Instant now, absl::FunctionRef<void(ShardId, wire::Knock&)> add_holdings) {
  if (now < next_deadline()) return;
  const bool retries = now >= retry_at_;
  for (const OwnerRoute& route : terms_.owners) {
    const ShardSet wanted = wanted_ & route.shards;
    if (route.ballot == 0 || wanted.none()) continue;
    if (retries && route.is_lossy) due_ |= wanted;
    if (retries && (due_ & wanted).none()) {
      std::size_t turn = retries_ % wanted.count();
      for_each_shard(wanted, [&](ShardId shard) {
        if (turn-- == 0) due_[shard] = retried_[shard] = true;
      });
    }
    for_each_shard(due_ & wanted, [&](ShardId shard) {
      wire::Knock& sent = knock(route, shard);
      if (route.is_lossy) add_holdings(shard, sent);
    });
  }
  due_.reset();
  if (!retries) return;
  ++retries_;
  retry_at_ = now + std::max(tuning::kKnockGap, gap_);
}

}  // namespace tidegate
