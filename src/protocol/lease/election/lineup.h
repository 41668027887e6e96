#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>

#include "lease/ballots.h"
#include "lease/election/owner_watch.h"
#include "lease/peak.h"
#include "lease/quorum.h"

namespace tidegate {

// What another replica last said of itself.
struct PeerRecord {
  Instant heard = kLongAgo;
  bool serving = false;
  std::uint64_t version = 0;
  lease::Placement placement = 0;
  bool trusts_disk = false;
  bool takes_offers = false;
  Level newest_level = kFirstLevel;

  [[nodiscard]] bool is_serving(Instant now) const;
};

namespace lease {

// Where the replica in `seat` comes in a shard's order of owners, from 0. Each of the `seats` comes first for
// an equal run of the shards, and the others share that run equally when it is away.
[[nodiscard]] std::size_t place_in_line(Shard shard, std::size_t seat, std::size_t seats);

// Which replica should own which shards, by what each says of itself. Replicas need not agree on it: a wrong
// view costs time, and never safety.
class Lineup {
 public:
  Lineup(NodeId self, ShardMap shards, const Quorum& quorum)
      : self_(self), shards_(shards), quorum_(quorum) {}

  void set_placement(Placement placement) { placement_ = placement; }  // This replica's.
  void set_leader(std::optional<NodeId> leader) { leader_ = leader; }
  void note(NodeId replica, const PeerRecord& record);
  [[nodiscard]] PeerRecord peer(NodeId replica) const;

  // It has lost shards against its will. Each time, it must then be sound for longer before it is offered
  // any.
  void note_fall(Instant now, NodeId replica);

  // How many replicas should have the chance to take the shard from `owner` before this one.
  [[nodiscard]] int turn(Instant now, ShardId shard, std::optional<NodeId> owner) const;

  // Those of `shards`, which this replica owns, that another should have, to make the load more even.
  [[nodiscard]] Offer offer(Instant now, ShardSet shards, const Ballots& owners) const;

 private:
  struct Peer {
    PeerRecord record;
    Instant sound_since = kNever;
    Instant fell_at = kLongAgo;
    Peak probation{600s};
  };

  [[nodiscard]] std::size_t place_of(ShardId shard, NodeId replica) const;
  [[nodiscard]] bool may_inherit(Instant now, NodeId replica) const;

  NodeId self_;
  ShardMap shards_;
  const Quorum& quorum_;
  Placement placement_ = 0;
  std::optional<NodeId> leader_;
  absl::btree_map<NodeId, Peer> peers_;
};

}  // namespace lease
}  // namespace tidegate
