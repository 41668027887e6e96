#pragma once

#include "base/group.h"
#include "base/lease_state.h"
#include "base/time.h"
#include "enforce/share.h"

namespace tidegate {

// The ladder of safe shares: for how long a server is sure of its slices, on its own clock. It goes down as
// time passes, and up only on proof.
struct Ladder {
  Instant lease_until = kLongAgo;        // Of the lease under which the slices were granted.
  Instant short_lease_until = kLongAgo;  // Of the last one that the owner has confirmed.
  Instant grace_until = kLongAgo;
  Instant vouched_until = kLongAgo;
  Instant headless_until = kLongAgo;
  Share even = 0;         // 1 / N, for the newest roster that the server knows.
  Share grace_share = 0;  // No more than `even`, nor than the even share that the slices' owner knows.
  Share alone = 0;        // Of `min_cap`.
  Rate min_cap;
  bool keeps_slices = false;  // See LeaseTerms.

  [[nodiscard]] LeaseState state(Instant now) const;

  // When `state` ends, unless it is renewed.
  [[nodiscard]] Instant end_of(LeaseState state) const;

  // What a server in `state` may use of a cap, given its slice.
  [[nodiscard]] Share usable(LeaseState state, Share slice, Rate cap) const;

  // Until when `share`, a result of usable(), is sure to be held. No debt may reach past it.
  [[nodiscard]] Instant held_until(LeaseState state, Share share) const;

  [[nodiscard]] bool has_same_shares(const Ladder& other) const {
    return even == other.even && grace_share == other.grace_share && alone == other.alone &&
           min_cap == other.min_cap && keeps_slices == other.keeps_slices;
  }
};

// After its short lease, a server may owe so much on slices that it has given up, beside its grace share.
// That is a default slice, so that a cap which gets busy need not wait for that slice's debt.
[[nodiscard]] constexpr Share most_owed_beside(Share grace_share) { return grace_share / 2; }

// Whether a server that goes from `other` to `state` goes down the ladder.
[[nodiscard]] bool is_below(LeaseState state, LeaseState other);

}  // namespace tidegate
