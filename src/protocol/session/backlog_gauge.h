#pragma once

#include <algorithm>

#include "base/time.h"
#include "policy/tuning.h"

namespace tidegate {

// Measures for how long frames have lately lain unread at the owner. A backlog delays all servers' frames
// alike, so this takes the least delay among several frames in a row. One bad path or stalled server then
// does not count.
class BacklogGauge {
 public:
  // `delay` is how much longer than its path's best a frame has taken.
  void count(Instant now, Duration delay) {
    least_ = std::min(least_, delay);
    if (++frames_ < tuning::kBacklogFrames) return;
    peak_ = std::max(peak(now), least_ - tuning::kCheapRoundTrip);
    measured_at_ = now;
    least_ = kLongest;
    frames_ = 0;
  }

  [[nodiscard]] Duration peak(Instant now) const {
    return std::max<Duration>(0s, peak_ - (now - measured_at_) / tuning::kBacklogFade);
  }

 private:
  static constexpr Duration kLongest = 2 * tuning::kFarRoundTrip;  // After that, no token could come in time.

  Duration least_ = kLongest;
  int frames_ = 0;
  Duration peak_{};
  Instant measured_at_ = kLongAgo;
};

}  // namespace tidegate
