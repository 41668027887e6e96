#include "enforce/ladder.h"

#include <algorithm>

namespace tidegate {

Rung Ladder::rung(Instant now) const {
  for (const Rung rung : {Rung::kFull, Rung::kLapsed, Rung::kHeadless, Rung::kUnvouched, Rung::kGrace}) {
    if (now < end_of(rung)) return rung;
  }
  return Rung::kAlone;
}

Instant Ladder::end_of(Rung rung) const {
  switch (rung) {
    case Rung::kFull:
      return std::min({lease_until, vouched_until, short_lease_until});
    case Rung::kLapsed:
      return std::min(lease_until, vouched_until);
    case Rung::kUnvouched:
      return lease_until;
    case Rung::kHeadless:
      return headless_until;
    case Rung::kGrace:
      return grace_until;
    case Rung::kAlone:
      break;
  }
  return kNever;
}

Share Ladder::usable(Rung rung, Share slice, Rate cap) const {
  if (rung == Rung::kFull) return slice;
  if (rung == Rung::kHeadless) return even;
  const Share most = std::min(slice, grace_share);
  if (rung != Rung::kAlone) return most;
  // The owner keeps back this fraction of the cap, which may have been cut to the minimum meanwhile.
  const Share kept = std::min(most, alone);
  if (cap <= min_cap) return cap.bits_per_second == 0 ? 0 : kept;
  return static_cast<Share>(static_cast<unsigned __int128>(kept) * min_cap.bits_per_second /
                            cap.bits_per_second);
}

Instant Ladder::held_until(Rung rung, Share share) const {
  const bool outlasts_lease = rung != Rung::kHeadless && rung != Rung::kAlone && share <= grace_share;
  return outlasts_lease ? grace_until : end_of(rung);
}

}  // namespace tidegate
