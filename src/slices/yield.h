#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace tidegate {

// How much of what other desks were expected to hand over has lately come. A full desk passes an equal part
// of all its flows only on average: for seconds on end, the asks of one may come at the wrong moment.
class Yield {
 public:
  void observe(Instant now, double expected_bytes, double handed_bytes) {
    const double kept = fade(now);
    expected_ = expected_ * kept + expected_bytes;
    handed_ = handed_ * kept + handed_bytes;
    observed_at_ = now;
  }

  [[nodiscard]] float part(Instant now) const {
    const double kept = fade(now);
    return static_cast<float>(
        std::min(1.0, (handed_ * kept + kTrustedBytes) / (expected_ * kept + kTrustedBytes)));
  }

 private:
  static constexpr double kMemorySeconds = 0.1;
  static constexpr double kTrustedBytes = 3000;  // So much is always taken to have come.

  [[nodiscard]] double fade(Instant now) const {
    return std::exp(-to_seconds(now - observed_at_) / kMemorySeconds);
  }

  Instant observed_at_ = kLongAgo;
  double expected_ = 0;
  double handed_ = 0;
};

}  // namespace tidegate
