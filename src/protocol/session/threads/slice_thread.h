#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "base/stall_timer.h"
#include "session/joint_sender.h"
#include "session/threads/inbox.h"
#include "session/threads/shard_keeper.h"

namespace tidegate {

// What an allocator's threads need in order to share their datagrams.
struct ThreadExchange {
  explicit ThreadExchange(SliceHost& runner) : host(runner) {}

  SliceHost& host;
  std::array<ThreadInbox, kMostSliceThreads + 1> inboxes;  // By thread.
  std::vector<JointDatagram> datagrams{kMaxNodeIndex};     // By server.
};

// What one of an allocator's threads does for the slices. It runs the shards that are on it, hands the other
// shards' messages to their threads, and relays those of other allocators' shards.
class SliceThread {
 public:
  // No shard is ever on a thread of this number.
  static constexpr SliceThreadId kRunsNoShards = kMostSliceThreads;

  // Without an `exchange`, it must be the only thread.
  SliceThread(NodeId self, SliceThreadId id, std::deque<ShardKeeper>& shards, Outbox& outbox,
              ThreadExchange* exchange = nullptr);

  void receive(Instant now, NodeId from, const wire::SliceBundle& bundle);

  // Receives the next part of a datagram that another thread has handed over. Returns that, which lasts until
  // the next call, or null if none waits.
  const wire::SliceBundle* receive_handed(Instant now);

  // Ends a round. Only now is anything handed over or sent.
  void tick(Instant now);

  // Another thread may bring it forward, and then calls SliceHost::wake_thread().
  [[nodiscard]] Instant next_deadline() const;

  // For any thread. It times the receiving thread always, and the others while they have shards.
  [[nodiscard]] const StallTimer& stalls() const { return stalls_; }

  [[nodiscard]] bool runs(ShardId shard) const {
    return shard < shards_.size() && shards_[shard].mailbox().thread() == id_;
  }

  // Whether the shard is on this thread, after it has read its mail if so.
  bool enter(Instant now, ShardKeeper& shard);

 private:
  [[nodiscard]] Owner* owner_here(std::size_t shard) const;  // Null unless it has one, on this thread.
  void prefetch_frames(const wire::SliceBundle& bundle) const;
  void prefetch_ticks(Instant now) const;
  void distribute(Instant now, NodeId from, const wire::SliceBundle& bundle);
  [[nodiscard]] wire::SliceBundle* begin_part(SliceThreadId thread, NodeId from,
                                              const wire::SliceBundle& whole);
  void post_parcels();

  NodeId self_;
  SliceThreadId id_;
  std::deque<ShardKeeper>& shards_;
  Outbox& outbox_;
  ThreadExchange* exchange_;
  std::unique_ptr<JointSender> joint_;  // With an exchange.
  Links links_;
  StallTimer stalls_;
  Instant now_ = kLongAgo;  // No shard has used the links at a later time.
  std::unique_ptr<Parcel> incoming_;
  std::array<std::unique_ptr<Parcel>, kMostSliceThreads> outgoing_;  // By thread.
  bool has_outgoing_ = false;
};

}  // namespace tidegate
