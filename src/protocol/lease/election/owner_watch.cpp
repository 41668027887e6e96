#include "lease/election/owner_watch.h"

#include <algorithm>
#include <utility>

#include "lease/stamper.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// A longer stall unseats an owner anyway, and more patience would only keep the pools still for longer.
[[nodiscard]] bool is_worth_waiting_out(Duration stall) { return stall < kMostPatience + kRollCallGap; }

}  // namespace

// When a whole host stalls, the owner has not had its turn yet either.
void OwnerWatch::step(Instant now) {
  const Duration stall = now - std::exchange(last_step_, now);
  if (stall <= 2 * kRollCallGap) return;
  quiet_since_ = std::min(now, quiet_since_ + stall);
  called_at_ = std::min(now, called_at_ + stall);
  if (is_worth_waiting_out(stall)) note_gap(now, stall);
}

void OwnerWatch::set_ballot(Instant now, Ballot promised, bool open) {
  if (promised == ballot_) return;
  if (owner() != owner_of(promised)) {
    const bool silent = in_office_ && now - quiet_since_ > 2 * kRollCallGap;
    deposed_ = silent ? stamp_ : std::nullopt;
    deposed_quiet_since_ = quiet_since_;
    placement_.reset();
  }
  // A ballot that it learns of while it starts is an old one, whose owner gets no fresh time.
  if (open) quiet_since_ = called_at_ = now;
  ballot_ = promised;
  in_office_ = false;
  leaving_since_ = kNever;
  stamp_.reset();
}

void OwnerWatch::on_roll_call(Instant now, const wire::RollCall& call) {
  // A replay must not keep a dead owner in office. One process makes all of a ballot's stamps.
  if (call.ballot() != ballot_ || (stamp_ && !Stamper::is_later(call.stamp(), *stamp_))) return;
  stamp_ = call.stamp();
  called_at_ = now;
  placement_ = call.placement();
  if (call.leaving()) leaving_since_ = std::min(leaving_since_, now);
  if (!call.in_touch()) return;
  if (std::exchange(in_office_, true)) note_gap(now, now - quiet_since_);
  quiet_since_ = now;
}

void OwnerWatch::on_presence(Instant now, const wire::Presence& presence) {
  if (!deposed_ || !Stamper::follows(presence.stamp(), *deposed_)) return;
  deposed_.reset();
  if (is_worth_waiting_out(now - deposed_quiet_since_)) note_gap(now, patience(now));
}

std::optional<NodeId> OwnerWatch::owner() const {
  return ballot_ == 0 ? std::nullopt : std::optional(owner_of(ballot_));
}

bool OwnerWatch::is_outdone_by(Placement placement) const {
  return placement_ && outdoes(placement, *placement_);
}

// A ballot that is known only by hearsay gets no time: if its replica stands, a majority has its roll calls.
Instant OwnerWatch::vacant_from(Instant now) const {
  if (!stamp_ && ballot_ != 0) return called_at_;
  return std::min({leaving_since_, called_at_ + patience(now),
                   quiet_since_ + (in_office_ ? patience(now) : kOwnerLeaseLength)});
}

void OwnerWatch::note_gap(Instant now, Duration gap) {
  longest_gap_.note(now, std::min(gap, kMostPatience / 2));
}

// A takeover makes every server greet the new owner, so a host or a path that is often late earns more time.
Duration OwnerWatch::patience(Instant now) const {
  return std::max(2 * longest_gap_.at(now), kLeastPatience);
}

}  // namespace tidegate::lease
