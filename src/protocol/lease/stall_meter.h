#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "lease/owner_watch.h"

namespace tidegate::lease {

// How much of the last few seconds a replica has lost to stalls, as under a CPU quota. An owner's pools stand
// still in each, though none may be long enough for the others to give up on it, or for the servers to see a
// slow path.
class StallMeter {
 public:
  // The replica runs, and has a timer that is due at `due`. A timer that is late behind other work shows no
  // stall: any owner would have that work.
  void note(Instant now, Instant due) {
    const Duration stall = now - std::max(due, noted_at_);
    lost_ *= std::exp(-to_seconds(now - std::exchange(noted_at_, now)) / to_seconds(kMemory));
    if (stall > kShortest) lost_ += to_seconds(std::min(stall, kLongest)) / to_seconds(kMemory);
  }

  // It falls by a quarter at 5.8% of the time, and by half at 7.1%.
  [[nodiscard]] Placement discount(Placement placement) const {
    if (lost_ <= kHarmless) return placement;
    return static_cast<Placement>(std::ceil(placement * std::pow(kHarmless / lost_, 2)));
  }

 private:
  static constexpr Duration kMemory = 2s;
  static constexpr Duration kShortest = 10ms;  // Less is a busy loop's turn, which any owner would have.
  static constexpr Duration kLongest = 40ms;   // So that a rare long one, which patience is for, adds little.
  static constexpr double kHarmless = 0.05;

  double lost_ = 0;
  Instant noted_at_ = kLongAgo;
};

}  // namespace tidegate::lease
