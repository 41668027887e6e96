#pragma once

#include <cstdint>
#include <memory>
#include <ranges>
#include <vector>

#include "session/owner.h"

namespace tidegate {

// A replica's side of the slices. It owns the shards for which it has an owner lease, and passes on the
// messages of the others.
class SliceService {
 public:
  SliceService(NodeId self, Outbox& outbox) : self_(self), outbox_(outbox), links_(self, 0, outbox) {}

  // For the owners that start from now on. No planner can make one pass a cap.
  void set_planner(Planner planner) { planner_ = planner; }

  // Call it before the first owner lease.
  void set_shards(ShardMap shards) {
    shards_ = shards;
    places_.resize(shards.count);
  }

  // Returns false if an owner could not follow a change of roster. Only a new ballot then brings another.
  [[nodiscard]] bool set_region(Instant now, const Region& region);
  void set_limits(Instant now, GroupId group, const GroupLimits& limits);
  void set_owner_lease(Instant now, const OwnerLease& owner_lease);

  void receive(Instant now, NodeId from, const wire::SliceBundle& bundle);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Whether this replica owns shards, and knows enough of what the servers hold to hand out shares.
  [[nodiscard]] bool allocating() const;
  [[nodiscard]] const OwnerStats& stats() const { return stats_; }
  [[nodiscard]] const Account* account(CapId cap) const {
    const Place& place = places_[shards_.shard_of(cap)];
    return place.owner ? place.owner->accounts().find(cap) : nullptr;
  }

  // The longest debt that a pool has needed since the last call. The owner lease should come to allow it.
  [[nodiscard]] Duration take_needed_token_debt();

  // Appends the shares that a cap was short of since the last call, because a silent server held them.
  void collect_stranded(std::vector<Stranded>& stranded);

 private:
  struct Place {
    Ballot last_ballot = 0;
    Instant until = kLongAgo;
    std::unique_ptr<Owner> owner;
  };

  [[nodiscard]] auto owners() const {
    return places_ | std::views::filter([](const Place& place) { return place.owner != nullptr; }) |
           std::views::transform([](const Place& place) -> Owner& { return *place.owner; });
  }

  NodeId self_;
  Outbox& outbox_;
  Links links_;
  Planner planner_ = plan;
  ShardMap shards_;
  Region region_;
  std::vector<GroupLimits> limits_;  // By GroupId.
  OwnerStats stats_;
  std::vector<Place> places_{shards_.count};  // By shard.
};

}  // namespace tidegate
