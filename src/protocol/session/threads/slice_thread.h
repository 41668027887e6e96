#pragma once

#include <deque>

#include "session/threads/shard_keeper.h"

namespace tidegate {

// What one of an allocator's threads does for the slices. It runs the shards that are on it, hands their
// messages to the others, and relays those of other allocators' shards.
class SliceThread {
 public:
  // No shard is ever on a thread of this number.
  static constexpr SliceThreadId kRunsNoShards = kMostSliceThreads;

  SliceThread(NodeId self, SliceThreadId id, std::deque<ShardKeeper>& shards, Outbox& outbox)
      : self_(self), id_(id), shards_(shards), outbox_(outbox), links_(self, id, outbox) {}

  void receive(Instant now, NodeId from, const wire::SliceBundle& bundle);
  void tick(Instant now);

  // Another thread may bring it forward, and then calls SliceHost::wake_thread().
  [[nodiscard]] Instant next_deadline() const;

  // Whether the shard is on this thread, after it has read its mail if so.
  bool enter(Instant now, ShardKeeper& shard);

  // See Links. Any thread may call it.
  [[nodiscard]] std::int64_t lateness() const { return lateness_.get(); }

 private:
  NodeId self_;
  SliceThreadId id_;
  std::deque<ShardKeeper>& shards_;
  Outbox& outbox_;
  Links links_;
  Published<std::int64_t> lateness_;
  Instant now_ = kLongAgo;  // No shard has used the links at a later time.
};

}  // namespace tidegate
