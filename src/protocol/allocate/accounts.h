#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <utility>
#include <vector>

#include "allocate/account.h"
#include "base/shard_map.h"
#include "base/timers.h"

namespace tidegate {

// An owner's accounts. A cap has one from its first report or ask until it is at rest again.
class Accounts {
 public:
  using Visit = absl::FunctionRef<void(Account&)>;

  // Every cap that is named to it must be of the same shard. `limits` is by place_of().
  Accounts(FleetView& fleet, ShardMap shards, const std::vector<GroupLimits>& limits)
      : fleet_(fleet), shards_(shards), limits_(limits) {}

  // Numbers one shard's groups without gaps.
  [[nodiscard]] static GroupId place_of(ShardMap shards, GroupId group) {
    return group_of(shards.index_in_shard(cap_id(group, Direction::kIngress)));
  }

  // It stays in place until it is at rest. Call schedule() after giving it news.
  [[nodiscard]] Account& open(CapId cap);
  void schedule(Instant now, Account& account) {
    timers_.wake(account.cap(), account, account.next_plan(now));
  }

  // These schedule what they visit.
  void visit(Instant now, CapId cap, Visit visit);
  void for_each(Instant now, Visit visit);
  void for_each_claimed_by(Instant now, ServerIndex server, Visit visit);

  void limits_changed(Instant now, GroupId group);
  void reach_changed(Instant now, ServerIndex server);

  void plan_now(Instant now, Account& account);

  // Plans for the caps that are due, but only so many that messages need not wait for long.
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return timers_.next(); }

  // The shares that a cap was short of since the last call, because a silent server held them.
  [[nodiscard]] std::vector<Stranded> take_stranded() { return std::exchange(stranded_, {}); }

  // Those of the caps that have had a plan since the last call.
  [[nodiscard]] std::vector<KeptReserve> take_reserves() { return std::exchange(reserves_, {}); }

  // These start to load the cap's account if it has one, or some that are due a plan, and list them.
  void prefetch(CapId cap, std::vector<const Account*>& loaded) const;
  void prefetch_due(Instant now, std::vector<const Account*>& loaded) const;

  [[nodiscard]] Account* find(CapId cap) const {
    const CapId index = shards_.index_in_shard(cap);
    return index < by_index_.size() ? by_index_[index].get() : nullptr;
  }

 private:
  FleetView& fleet_;
  ShardMap shards_;
  const std::vector<GroupLimits>& limits_;
  std::vector<std::unique_ptr<Account>> by_index_;
  Timers<CapId> timers_;
  std::vector<Stranded> stranded_;
  std::vector<KeptReserve> reserves_;
};

}  // namespace tidegate
