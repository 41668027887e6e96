#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidegate::lease {

// The longest span that has been seen, less `fade` for each second since.
class FadingPeak {
 public:
  FadingPeak(Instant now, std::chrono::milliseconds fade) : divisor_(1s / fade), noted_at_(now) {}

  void note(Instant now, Duration span) {
    span_ = std::max(at(now), span);
    noted_at_ = now;
  }

  [[nodiscard]] Duration at(Instant now) const { return span_ - (now - noted_at_) / divisor_; }

 private:
  Duration::rep divisor_;
  Duration span_{};
  Instant noted_at_;
};

}  // namespace tidegate::lease
