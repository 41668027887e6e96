#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidegate {

// The low bits of a clock, in microseconds, rounded down.
using Stamp = std::uint32_t;

[[nodiscard]] constexpr Stamp stamp_of(Instant time) { return static_cast<Stamp>(to_micros(time)); }

// The time nearest to `now` that has this stamp.
[[nodiscard]] constexpr Instant instant_of(Stamp stamp, Instant now) {
  return instant_at_micros(to_micros(now) + static_cast<std::int32_t>(stamp - stamp_of(now)));
}

// A stamp of another node's clock, and when it came here.
struct Heard {
  Stamp stamp = 0;
  Instant at;

  // Only the newest stamp is kept, as the other clock may have stood still since an older one.
  [[nodiscard]] bool is_outdated_by(const Heard& other) const {
    return static_cast<std::int32_t>(other.stamp - stamp) > 0 || other.at > at + 1s;
  }

  // The other clock reads at least this at `time`.
  [[nodiscard]] Stamp reading(Instant time) const {
    return stamp + static_cast<Stamp>(to_micros(at_most(time - at)));
  }
};

}  // namespace tidegate
