#pragma once

#include <cstdint>
#include <optional>

#include "lease/fading_peak.h"
#include "lease/terms.h"
#include "wire/lease.pb.h"

namespace tidegate::lease {

// How well a replica would serve as the owner: the sum of the servers' grades of their paths to it, less for
// its own stalls, or zero while its configuration is behind or it is being removed.
using Placement = std::uint32_t;

// Whether `better` is worth a change of owner. The margins keep a few lost heartbeats from causing one.
[[nodiscard]] constexpr bool outdoes(Placement better, Placement worse) {
  return std::uint64_t{worse} * 4 < std::uint64_t{better} * 3 && better - worse >= 4;
}

// One replica's view of the owner, or of the candidate that it has promised. Safety never rests on it.
class OwnerWatch {
 public:
  explicit OwnerWatch(Instant now)
      : quiet_since_(now), called_at_(now), last_step_(now), longest_gap_(now, 5ms) {}

  // Call it before each event, and at least every kRollCallGap.
  void step(Instant now);
  void set_ballot(Instant now, Ballot promised, bool open);
  void on_roll_call(Instant now, const wire::RollCall& call);
  void on_presence(Instant now, const wire::Presence& presence);

  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] std::optional<NodeId> owner() const;
  [[nodiscard]] bool is_leaving() const { return leaving_since_ != kNever; }
  [[nodiscard]] bool is_outdone_by(Placement placement) const;
  [[nodiscard]] Placement placement() const { return placement_.value_or(0); }
  [[nodiscard]] Instant quiet_since() const { return quiet_since_; }

  // From when any replica may take over, unless the owner is heard first.
  [[nodiscard]] Instant vacant_from(Instant now) const;

 private:
  void note_gap(Instant now, Duration gap);
  [[nodiscard]] Duration patience(Instant now) const;

  Ballot ballot_ = 0;
  bool in_office_ = false;  // It has shown an owner lease under this ballot.
  Instant leaving_since_ = kNever;
  std::optional<Placement> placement_;
  std::optional<std::uint64_t> stamp_;  // Of its newest roll call.

  // This replica's own stalls are left out of these two.
  Instant quiet_since_;  // Its last roll call in office, or else the promise.
  Instant called_at_;    // Its last roll call of any kind.
  Instant last_step_;

  FadingPeak longest_gap_;

  // The last stamp of an owner that was replaced for its silence, and may only have stalled.
  std::optional<std::uint64_t> deposed_;
  Instant deposed_quiet_since_ = kLongAgo;
};

}  // namespace tidegate::lease
