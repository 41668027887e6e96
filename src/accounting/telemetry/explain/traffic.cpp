#include "telemetry/explain/traffic.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tidegate::telemetry {

std::string_view to_string(Cause cause) {
  constexpr std::array<std::string_view, kCauses.size()> kNames = {
      "over_cap", "blocked", "over_ceiling", "other_cap", "slice_lag", "stranded_share",
      "no_lease", "burst",   "full_socket",  "too_big",   "not_sent"};
  return kNames[static_cast<std::size_t>(cause)];
}

Cause cause_of(DropCause cause) {
  switch (cause) {
    case DropCause::kOverCap:
      return Cause::kOverCap;
    case DropCause::kSliceLag:
      return Cause::kSliceLag;
    case DropCause::kBurst:
      return Cause::kBurst;
    case DropCause::kNoLease:
      break;
  }
  return Cause::kNoLease;
}

std::uint64_t Traffic::all_dropped() const { return std::reduce(dropped.begin(), dropped.end()); }

Traffic Traffic::below_cap() const {
  Traffic below = *this;
  for (const Cause cause : kCauses) below.dropped_by(cause) = is_below_cap(cause) ? dropped_by(cause) : 0;
  below.dropped_by(Cause::kTooBig) -= std::exchange(below.too_big_over_cap, 0);
  return below;
}

Traffic Traffic::without_drops_of(const Traffic& part) const {
  Traffic rest = *this;
  for (const Cause cause : kCauses) rest.dropped_by(cause) = minus(dropped_by(cause), part.dropped_by(cause));
  rest.too_big_over_cap = minus(too_big_over_cap, part.too_big_over_cap);
  return rest;
}

std::optional<Cause> Traffic::main_cause() const {
  if (all_dropped() == 0) return std::nullopt;
  return kCauses[std::ranges::max_element(dropped) - dropped.begin()];
}

std::optional<Cause> Traffic::leading_cause() const {
  return is_notable(dropped_below_cap(), offered) ? below_cap().main_cause() : main_cause();
}

void Traffic::add(const Traffic& other) {
  offered += other.offered;
  forwarded += other.forwarded;
  for (const Cause cause : kCauses) dropped_by(cause) += other.dropped_by(cause);
  too_big_over_cap += other.too_big_over_cap;
  marked += other.marked;
  waited_byte_millis += other.waited_byte_millis;
  longest_wait_micros = std::max(longest_wait_micros, other.longest_wait_micros);
}

Traffic attribute(const Line& sum, std::uint64_t socket_bytes, bool stranded) {
  Traffic labelled;
  for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
    labelled.dropped_by(cause_of(static_cast<DropCause>(cause))) = sum.dropped[cause];
  }
  const std::uint64_t blocked = std::min(sum.blocked, labelled.dropped_by(Cause::kOverCap));
  labelled.dropped_by(Cause::kOverCap) -= blocked;
  labelled.dropped_by(Cause::kFullSocket) = socket_bytes;
  labelled.dropped_by(Cause::kNotSent) = sum.unsent;
  if (stranded) {
    labelled.dropped_by(Cause::kStrandedShare) = std::exchange(labelled.dropped_by(Cause::kSliceLag), 0) +
                                                 std::exchange(labelled.dropped_by(Cause::kOverCap), 0);
  }

  std::uint64_t room = minus(cap_bytes(sum), sum.passed());
  Traffic traffic{.offered = sum.offered + sum.refused_elsewhere,
                  .forwarded = sum.forwarded,
                  .marked = sum.marked,
                  .waited_byte_millis = sum.waited_byte_millis,
                  .longest_wait_micros = sum.longest_wait_micros};
  for (const Cause cause : {Cause::kNotSent, Cause::kNoLease, Cause::kFullSocket, Cause::kStrandedShare,
                            Cause::kSliceLag, Cause::kBurst}) {
    // No cap would have refused what a shadow group really lost.
    const bool escapes_cap = sum.shadow && hits_shadow(cause);
    traffic.dropped_by(cause) =
        std::min(escapes_cap ? labelled.all_dropped() : room, labelled.dropped_by(cause));
    room = minus(room, traffic.dropped_by(cause));
  }
  // An estimate is never held against the customer.
  labelled.dropped_by(Cause::kFullSocket) = traffic.dropped_by(Cause::kFullSocket);
  traffic.dropped_by(sum.cap == kBlocked ? Cause::kBlocked : Cause::kOverCap) =
      labelled.all_dropped() - traffic.all_dropped();
  traffic.dropped_by(Cause::kBlocked) += blocked;
  traffic.dropped_by(Cause::kOverCeiling) = sum.over_ceiling;
  traffic.dropped_by(Cause::kOtherCap) = sum.refused_elsewhere;
  // These keep their cause even where the cap was full, since a larger cap would not have let them through.
  traffic.dropped_by(Cause::kTooBig) = sum.too_big;
  traffic.too_big_over_cap = sum.shadow ? 0 : minus(sum.too_big, room);
  return traffic;
}

}  // namespace tidegate::telemetry
