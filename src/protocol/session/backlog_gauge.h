#pragma once

#include <algorithm>

#include "base/time.h"
#include "policy/tuning.h"

namespace tidegate {

// For how long frames have lately lain unread at the owner. That delays every server's alike, so it is the
// least delay among several in a row: a bad path or a stalled server does not show.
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
