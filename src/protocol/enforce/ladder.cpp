#include "enforce/ladder.h"

#include <algorithm>
#include <array>

namespace tidegate {

LeaseState Ladder::state(Instant now) const {
  for (const LeaseState state : {LeaseState::kLeased, LeaseState::kLapsed, LeaseState::kHeadless,
                                 LeaseState::kUnvouched, LeaseState::kGrace}) {
    if (now < end_of(state)) return state;
  }
  return LeaseState::kAlone;
}

Instant Ladder::end_of(LeaseState state) const {
  switch (state) {
    case LeaseState::kLeased:
      return std::min({lease_until, vouched_until, short_lease_until});
    case LeaseState::kLapsed:
      return std::min(lease_until, vouched_until);
    case LeaseState::kUnvouched:
      return lease_until;
    case LeaseState::kHeadless:
      return headless_until;
    case LeaseState::kGrace:
      return grace_until;
    case LeaseState::kAlone:
    case LeaseState::kStarting:
    case LeaseState::kStopped:
      break;
  }
  return kNever;
}

Share Ladder::usable(LeaseState state, Share slice, Rate cap) const {
  if (state == LeaseState::kLeased) return slice;
  if (state == LeaseState::kHeadless) return keeps_slices ? std::max(slice, even) : even;
  const Share most = std::min(slice, grace_share);
  if (state != LeaseState::kAlone) return most;
  // The owner keeps back this fraction of the cap, which may have been cut to the minimum meanwhile.
  const Share kept = std::min(most, alone);
  if (cap <= min_cap) return cap.bits_per_second == 0 ? 0 : kept;
  return static_cast<Share>(static_cast<unsigned __int128>(kept) * min_cap.bits_per_second /
                            cap.bits_per_second);
}

Instant Ladder::held_until(LeaseState state, Share share) const {
  const bool outlasts_lease =
      state != LeaseState::kHeadless && state != LeaseState::kAlone && share <= grace_share;
  return outlasts_lease ? grace_until : end_of(state);
}

bool is_below(LeaseState state, LeaseState other) {
  using enum LeaseState;
  constexpr std::array kUpwards{kAlone, kGrace, kHeadless, kUnvouched, kLapsed, kLeased};
  return std::ranges::find(kUpwards, state) < std::ranges::find(kUpwards, other);
}

}  // namespace tidegate
