#pragma once

#include <optional>

#include "consensus/raft/log.h"
#include "consensus/raft/raft_adapter.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// Lets a restarted replica fetch what it lacks while nobody leads, or while it cannot save the leader's term,
// and so may not tell it where its log ends. Stable entries are the same everywhere, so any replica can
// supply them, and they may be applied before they are synced. Leases would otherwise wait for a disk.
//
// So does a replica that the leader's entries do not reach. It would otherwise have to give up its shards.
class CatchUp {
 public:
  CatchUp(Log& log, RaftAdapter& raft, Messenger& messenger)
      : log_(log), raft_(raft), messenger_(messenger) {}

  // Call it while this replica is to catch up, whenever a peer says how much it has applied.
  void on_peer(Instant now, NodeIndex peer, Index applied);

  // The same at other times, for a peer that does not lead. It asks once the peer has been ahead
  // for a while in which the log has not grown, and only for a few bytes.
  void on_fellow_follower(Instant now, NodeIndex peer, Index applied);
  [[nodiscard]] bool was_left_behind() const { return log_.last().index == left_at_; }

  void on_ask(NodeIndex from, const wire::CatchUpAsk& ask);

  // Returns whether to pull that replica's snapshot.
  [[nodiscard]] bool on_answer(Instant now, NodeIndex from, const wire::CatchUpAnswer& answer);

 private:
  void ask(Instant now, NodeIndex peer, bool only_if_few = false);
  [[nodiscard]] bool are_few_after(Index index) const;

  Log& log_;
  RaftAdapter& raft_;
  Messenger& messenger_;

  std::optional<Index> left_at_;  // The log ended here when a peer was first seen to be ahead of it.
  Instant left_since_ = kNever;

  // One peer is asked at a time, and is given longer each time that it fails to answer.
  std::optional<NodeIndex> source_;
  Duration patience_{};
  Instant waits_until_ = kLongAgo;
  Instant keeps_source_until_ = kLongAgo;
};

}  // namespace tidegate::consensus
