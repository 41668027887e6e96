#pragma once

#include <algorithm>

#include "base/time.h"
#include "police/lag.h"
#include "police/terms.h"

namespace tidegate {

// How much longer a queue on a full cap should wait than its owner reckons from Poisson arrivals. Periodic or
// clumped traffic leaves longer gaps, and a share that idles soon after a drop shows by how much.
class Regret {
 public:
  void dropped(Instant now) { dropped_at_ = now; }

  void idled(Instant now, Duration span) {
    if (span > 0s && now <= dropped_at_ + kLongestHold) extra_.add(now, std::min(span, now - dropped_at_));
  }

  // New terms do not shorten the whole wait at once, unless they are the first of an overload.
  void follow(Instant now, const Terms& before, const Terms& terms) {
    Duration extra = extra_.at(now);
    if (std::max(before.patience, terms.patience) < kLongestHold) extra += before.patience - terms.patience;
    extra_.set(now, terms.slice == 0 ? 0s : std::max(extra, terms.lag));
  }

  [[nodiscard]] Duration extra(Instant now) const { return extra_.at(now); }

 private:
  Instant dropped_at_ = kLongAgo;
  Lag extra_;
};

}  // namespace tidegate
