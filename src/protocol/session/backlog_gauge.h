#pragma once

#include <algorithm>
#include <cmath>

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
    const Duration backlog = std::max<Duration>(0s, least_ - tuning::kHarmlessBacklog);
    // What waited through a stall is read in a moment, and weighs little.
    const Duration weight = std::min<Duration>(now - measured_at_, tuning::kHarmlessBacklog);
    mean_ = lasting(now) +
            from_seconds(to_seconds(backlog) * to_seconds(weight) / to_seconds(tuning::kBacklogMemory));
    peak_ = std::max(peak(now), backlog);
    measured_at_ = now;
    least_ = tuning::kLongestBacklog;
    frames_ = 0;
  }

  [[nodiscard]] Duration peak(Instant now) const {
    return std::max<Duration>(0s, peak_ - (now - measured_at_) / tuning::kBacklogFade);
  }

  // The mean of late.
  [[nodiscard]] Duration lasting(Instant now) const {
    return from_seconds(to_seconds(mean_) *
                        std::exp(-to_seconds(now - measured_at_) / to_seconds(tuning::kBacklogMemory)));
  }

 private:
  Duration least_ = tuning::kLongestBacklog;
  int frames_ = 0;
  Duration peak_{};
  Duration mean_{};
  Instant measured_at_ = kLongAgo;
};

}  // namespace tidegate
