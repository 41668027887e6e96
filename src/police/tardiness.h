#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidegate {

// How much longer than usual tokens must last for a server whose timers run late. Each millisecond costs a
// full cap a thousandth, and a missed turn its whole worth, so this settles where about one in 500 is missed.
class Tardiness {
 public:
  void observe(Duration late_by) {
    const Duration needed = late_by - kUsualSlack;
    if (needed > kMost) return;  // No token could outlast such a stall.
    extra_ = needed > extra_ ? extra_ + kRise : std::max<Duration>(0s, extra_ - kFall);
  }

  [[nodiscard]] Duration extra() const { return extra_; }

 private:
  static constexpr Duration kUsualSlack = 3500us;
  static constexpr Duration kMost = 20ms;
  static constexpr Duration kRise = 1ms;
  static constexpr Duration kFall = kRise / 500;

  Duration extra_{};
};

}  // namespace tidegate
