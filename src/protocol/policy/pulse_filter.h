#pragma once

#include <algorithm>

#include "policy/demand.h"

namespace tidegate {

// Hides a pulse on top of a flow that fills its part anyway. After one, the estimate would know nothing of
// that flow for a while, and its report would cost it that part.
class PulseFilter {
 public:
  // `told` is what the owner last heard. News can wait only on a full cap, and if that `is_overloaded`
  // for the slice, or there is none.
  void follow(Instant now, DemandEstimator& demand, const Demand& told, bool is_overloaded) {
    if (!is_holding(now)) {
      const bool rises = demand.rate() > tuning::kPulseRise * told.rate;
      if (is_overloaded && rises && !has_risen_) holds_until_ = now + tuning::kPulseHold;
      has_risen_ = rises;
      peak_ = 0;
    }
    if (!is_holding(now)) return;
    peak_ = std::max(peak_, demand.rate());
    if (demand.rate() > peak_ / 2) return;
    demand.resume(told);
    *this = {};
  }

  // Whether the demand is no news yet.
  [[nodiscard]] bool is_holding(Instant now) const { return now < holds_until_; }

 private:
  Instant holds_until_ = kLongAgo;
  double peak_ = 0;
  bool has_risen_ = false;
};

}  // namespace tidegate
