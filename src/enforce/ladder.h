#pragma once

#include <cstdint>

#include "base/group.h"
#include "base/time.h"
#include "enforce/share.h"

namespace tidegate {

// The ladder of safe shares. A server goes down it as time passes, and up it only on proof.
enum class Rung : std::uint8_t {
  kAlone,      // At most the alone rate, which the owner keeps back for a server without a lease.
  kGrace,      // At most the even share, which the owner takes back only when the grace has ended.
  kHeadless,   // Exactly the even share: nobody is above it.
  kUnvouched,  // Leased, but others may be headless: at most the even share.
  kLapsed,     // Only the short lease has run out: at most the even share, and tokens.
  kFull,       // The whole slice, and tokens.
};

[[nodiscard]] constexpr bool allows_tokens(Rung rung) { return rung >= Rung::kLapsed; }

// For how long a server is sure of its slices, on its own clock.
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

  [[nodiscard]] Rung rung(Instant now) const;

  // When `rung` ends, unless it is renewed.
  [[nodiscard]] Instant end_of(Rung rung) const;

  // What a server on `rung` may use of a cap, given its slice.
  [[nodiscard]] Share usable(Rung rung, Share slice, Rate cap) const;

  // Until when `share`, a result of usable(), is sure to be held. No debt may reach past it.
  [[nodiscard]] Instant held_until(Rung rung, Share share) const;

  [[nodiscard]] bool has_same_shares(const Ladder& other) const {
    return even == other.even && grace_share == other.grace_share && alone == other.alone &&
           min_cap == other.min_cap;
  }
};

}  // namespace tidegate
