#pragma once

#include <algorithm>

#include "base/time.h"
#include "police/terms.h"

namespace tidegate {

// How much longer a queue on a full cap should wait than its owner reckons from Poisson arrivals. Periodic or
// clumped traffic leaves longer gaps, and a share that idles soon after a drop shows by how much.
class Regret {
 public:
  void dropped(Instant now) { dropped_at_ = now; }

  void idled(Instant now, Duration span) {
    if (span <= 0s || now > dropped_at_ + kLongestHold) return;
    extra_ = std::min(kLongestHold, extra(now) + std::min(span, now - dropped_at_));
    idled_at_ = now;
  }

  // Fades, so that it settles where about 1 / kMemory of it is idled each second.
  [[nodiscard]] Duration extra(Instant now) const {
    const Duration age = std::min(now - idled_at_, kMemory);
    return from_seconds(to_seconds(extra_) * (1 - to_seconds(age) / to_seconds(kMemory)));
  }

 private:
  static constexpr Duration kMemory = 5s;

  Instant dropped_at_ = kLongAgo;
  Instant idled_at_ = kLongAgo;
  Duration extra_{};
};

}  // namespace tidegate
