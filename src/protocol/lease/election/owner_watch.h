#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "lease/ballots.h"
#include "lease/fading_peak.h"
#include "wire/lease.pb.h"

namespace tidegate::lease {

// How well a replica would serve as an owner: the sum of the servers' grades of their paths to it, less for
// its own stalls, or zero while its configuration is behind, its threads are stuck, or it is being removed.
using Placement = std::uint32_t;

inline constexpr Placement kLeastLead = 4;

// Whether `better` is worth a change of owner. The margins keep a few lost heartbeats from causing one.
[[nodiscard]] constexpr bool outdoes(Placement better, Placement worse) {
  return std::uint64_t{worse} * 4 < std::uint64_t{better} * 3 && better - worse >= kLeastLead;
}

// An owner's word that one other replica may take some of its shards.
struct Offer {
  NodeId heir;
  ShardSet shards;
};

// One replica's view of the owner or candidate that it has promised some shards to.
struct Office {
  Ballot ballot = 0;  // Zero for the shards that it has promised to nobody.
  ShardSet shards;
  Instant since;  // When it was promised the last of them.

  bool in_office = false;              // It has shown an owner lease under this ballot.
  std::optional<std::uint64_t> stamp;  // Of its newest roll call.
  std::optional<Placement> placement;
  Instant unfit_since = kNever;            // That has been zero ever since.
  absl::btree_map<NodeId, Instant> leads;  // Since when each replica has outdone it, if it does.
  Offer offer;

  ShardSet vacated;  // It has given these up, or asks that they be taken.
  Instant vacated_at = kNever;

  // This replica's own stalls are left out of these two.
  Instant quiet_since;  // Its last roll call in office, or else the promise.
  Instant called_at;    // Its last roll call of any kind.

  [[nodiscard]] std::optional<NodeId> owner() const {
    return ballot == 0 ? std::nullopt : std::optional(owner_of(ballot));
  }
  [[nodiscard]] ShardSet offered_to(NodeId replica) const {
    return offer.heir == replica ? offer.shards & shards : ShardSet{};
  }
};

// Keeps an Office for each promised ballot, and judges when one is vacant. Safety never rests on it.
class OwnerWatch {
 public:
  OwnerWatch(Instant now, ShardSet all);

  // Call it before each event, and at least every kRollCallGap.
  void step(Instant now);
  void set_ballots(Instant now, const Ballots& promised, bool open);
  void on_roll_call(Instant now, const wire::RollCall& call);
  void on_presence(Instant now, const wire::Presence& presence);
  void note_placement(Instant now, NodeId replica, Placement placement);

  // Each shard is in exactly one.
  [[nodiscard]] const std::vector<Office>& offices() const { return offices_; }

  // From when any replica may take all of its shards, unless the owner is heard first.
  [[nodiscard]] Instant vacant_from(Instant now, const Office& office) const;

  // The replicas that have lost shards against their will since the last call.
  [[nodiscard]] std::vector<NodeId> take_fallen() { return std::exchange(fallen_, {}); }

 private:
  [[nodiscard]] Office follow(Instant now, Ballot ballot, ShardSet shards, bool open);
  void note_loss(Instant now, const Office& office, ShardSet lost);
  void note_gap(Instant now, Duration gap);
  [[nodiscard]] Duration patience(Instant now) const;

  ShardSet all_;
  Ballots promised_;
  std::vector<Office> offices_;
  std::vector<NodeId> fallen_;
  Instant last_step_;
  FadingPeak longest_gap_;

  // The last stamp of an owner that was replaced for its silence, and may only have stalled.
  std::optional<std::uint64_t> deposed_;
  Instant deposed_quiet_since_ = kLongAgo;
};

}  // namespace tidegate::lease
