#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "session/reserve_notes.h"
#include "session/threads/placement.h"
#include "session/threads/slice_thread.h"

namespace tidegate {

// How one shard fares on this replica.
struct ShardLoad {
  bool owned = false;
  SliceThreadId thread = 0;
  double busy = 0;  // The part of a core that it has used in the last second or so.
  // For how long its thread has left the node's word unread, or the receiving one is overdue.
  // Milliseconds, unless stuck.
  Duration lag{};
};

// A replica's side of the slices, as the node's thread sees it. It owns the shards for which it has an owner
// lease, and passes on the messages of the others.
//
// The shards run on the threads of a SliceHost, and no call here waits for those. Without a host, they run
// inside these calls.
class SliceService {
 public:
  SliceService(NodeId self, Outbox& outbox);

  // ---- Call these before any other, and in this order.
  void set_planner(Planner planner) { planner_ = planner; }  // No planner can make an owner pass a cap.
  void set_shards(ShardMap shards);
  void use_threads(SliceHost& host);

  // For the host's thread of this number to drive.
  [[nodiscard]] SliceThread& thread(SliceThreadId id) { return threads_.at(id); }

  // Returns false if the roster has changed and no owner follows it. A shard on a thread says so only later,
  // in abandoned().
  [[nodiscard]] bool set_region(Instant now, const Region& region);
  void set_limits(Instant now, const ShardMailbox::Limits& changes);
  void set_limits(Instant now, GroupId group, const GroupLimits& limits) {
    set_limits(now, {{group, limits}});
  }
  void set_minimums(Instant now, GroupId group, std::span<const Minimum> minimums);
  void set_owner_lease(Instant now, const OwnerLease& owner_lease);

  // The shards whose owner could not follow a change of roster. Only a new ballot brings another.
  [[nodiscard]] ShardSet abandoned() const;

  // For a message that has come to the node's thread.
  void receive(Instant now, NodeId from, const wire::SliceBundle& bundle);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // The service does this by itself, as the load changes. It has no bearing on any cap.
  void move(Instant now, ShardId shard, SliceThreadId thread);

  [[nodiscard]] ShardMap shards() const { return map_; }
  [[nodiscard]] ShardLoad load(Instant now, ShardId shard) const;
  [[nodiscard]] Duration lag(Instant now) const;  // The longest of any shard.
  // The part of a core that the receiving thread has lately used, if that was for no shard of its own.
  [[nodiscard]] double receiving_load() const { return receiving_load_; }
  [[nodiscard]] std::size_t thread_count() const { return threads_.size(); }

  // Whether this replica owns shards, and knows enough of what the servers hold to hand out shares.
  [[nodiscard]] bool allocating() const;
  [[nodiscard]] OwnerStats stats() const;

  // See Owner::Blame.
  struct Overdue {
    std::set<ServerIndex> servers;
    ShardSet open;
    ShardSet deaf;
  };
  [[nodiscard]] Overdue overdue() const;

  // Null if it has none, or has yet to read a change. No slice thread may be running.
  [[nodiscard]] const Account* account(CapId cap) const { return keepers_[map_.shard_of(cap)].account(cap); }

  // The longest debt that a pool has needed since the last call. The owner lease should come to allow it.
  [[nodiscard]] Duration take_needed_token_debt(ShardId shard) {
    return keepers_[shard].take_needed_token_debt();
  }

  // For the OutlineExchange.
  [[nodiscard]] std::vector<OutlineEntry> take_outlines(ShardId shard, Ballot ballot) {
    return keepers_[shard].take_outlines(ballot);
  }
  void tell(Instant now, ShardId shard, OutlineNews news) { post(now, shard, std::move(news)); }

  // Appends the shares that a cap was short of since the last call, because a silent server held them.
  void collect_stranded(std::vector<Stranded>& stranded);

  // See ReserveNotes. Call the first often: a successor knows nothing of what has come since.
  void share_reserves(Instant now);
  void receive(Instant now, const wire::ReserveNotice& notice) { reserves_.receive(now, notice); }

 private:
  // What the node's thread keeps of a shard.
  struct Record {
    Ballot ballot = 0;
    std::uint64_t entries = 0;  // Entries and messages up to the last review.
    double work = 0;            // See ThreadPlacement.
    double busy = 0;            // See ShardLoad.
  };

  void post(Instant now, ShardId shard, ShardMailbox::Content content);
  void measure(Instant now);
  void place(Instant now);

  NodeId self_;
  Outbox& outbox_;
  ReserveNotes reserves_{self_, outbox_};
  Planner planner_ = plan;
  ShardMap map_;
  std::shared_ptr<const Region> region_ = std::make_shared<Region>();
  absl::flat_hash_set<GroupId> with_minimums_;
  std::optional<ThreadExchange> exchange_;
  std::optional<SliceThread> own_thread_;
  std::deque<SliceThread> threads_;
  std::deque<ShardKeeper> keepers_;  // They end before the links that they use.
  std::vector<Record> records_;

  SliceHost* host_ = nullptr;
  std::vector<Duration> times_used_;  // By each thread, until the last review.
  Instant reviewed_at_ = kLongAgo;
  double receiving_load_ = 0;
  ThreadPlacement placement_;
};

}  // namespace tidegate
