#pragma once

#include <algorithm>
#include <cmath>

#include "policy/tuning.h"

namespace tidegate {

// What TCP under its fair rate wants of a pool beyond what it asks for. It offers only as much as it is
// given, so beside other addresses' slices it would take seconds to win back its part. Only its queue shows
// that.
class TcpBacklog {
 public:
  // So many bytes are waiting. Returns by how much that raises the rate.
  double note(Instant now, double bytes) {
    const double before = rate(now);
    rate_ = std::max(before, bytes / to_seconds(tuning::kBatchSpan));
    noted_at_ = now;
    return rate_ - before;
  }

  // The bytes a second that would have cleared the longest recent queue at once.
  [[nodiscard]] double rate(Instant now) const {
    if (now > noted_at_ + tuning::kLongestMemory) return 0;
    return rate_ * std::exp(to_seconds(noted_at_ - now) / to_seconds(tuning::kLongestPlanGap));
  }

 private:
  double rate_ = 0;
  Instant noted_at_ = kLongAgo;
};

}  // namespace tidegate
