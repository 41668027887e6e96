#pragma once

#include <deque>
#include <vector>

#include "session/owner_ways.h"
#include "session/shard_agent.h"

namespace tidegate {

// A server's side of the slices. It has a ShardAgent for the session with each shard's owner, and a
// LadderKeeper, which says what the server may use as its lease runs out. A shard that has nothing to send
// costs no time.
class Agent {
 public:
  // A server that `never_holds` a packet has no use for tokens.
  Agent(NodeId self, Policer& policer, Outbox& outbox, bool never_holds = false);
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  void set_region(Instant now, const Region& region);
  void set_lease_terms(Instant now, const LeaseTerms& terms);
  void receive(Instant now, const wire::SliceBundle& bundle);
  void tick(Instant now);

  // Call it about as often as heartbeats leave. `ways_to` lists the replicas that lead to an owner.
  void review_routes(Instant now, absl::FunctionRef<std::vector<NodeId>(NodeId)> ways_to);
  void note_way(Instant now, NodeId via, const wire::SliceBundle& bundle);  // Before receive().

  // Any call on the Policer may bring this forward.
  [[nodiscard]] Instant next_deadline() const;

  // Whether the server holds every shard's default slice under a lease, or the even share without one.
  [[nodiscard]] bool ready(Instant now) const;

  // Whether every owner has acknowledged this lease's greeting.
  [[nodiscard]] bool greeted() const { return greeted_.count() == shards_.size(); }

  // Gives up everything, and tells the owners, which reuse it at once.
  void leave(Instant now);
  void rejoin(Instant now);  // Undoes leave(), for a drained server that is added again.
  [[nodiscard]] bool has_left() const;

  [[nodiscard]] const AgentStats& stats() const { return stats_; }

 private:
  void follow_terms(Instant now);
  void follow_detours(Instant now);

  // Brings `greeted_` and the deadlines up to date. Call it after any change to those shards.
  void review(ShardSet changed);
  [[nodiscard]] ShardSet take_stirred() const;

  NodeId self_;
  Policer& policer_;
  LeaseTerms usual_terms_;  // Without the detours.
  OwnerWays detours_;
  LadderKeeper ladder_;
  Links links_;
  AgentStats stats_;
  Knocker knocker_{ladder_.terms(), links_};
  std::deque<ShardAgent> shards_;
  ShardSet every_shard_;
  ShardSet greeted_;

  // The shards that have a deadline, and the earliest of those deadlines. next_deadline() adds the shards for
  // which the Policer has new reports or asks.
  mutable ShardSet busy_;
  mutable Instant deadline_ = kNever;
};

}  // namespace tidegate
