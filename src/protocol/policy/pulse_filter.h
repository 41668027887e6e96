#pragma once

#include <algorithm>

#include "policy/demand.h"

namespace tidegate {

// Keeps a pulse from wiping out the estimate of the flow beneath it. The estimate would know nothing of that
// flow for a while, and its report would cost it its part.
class PulseFilter {
 public:
  // `told` is what the owner last heard. Only a full cap has pulses, and news of one can wait only if the
  // flow `is_overloaded`, and so fills its part anyway.
  void follow(Instant now, DemandEstimator& demand, const Demand& told, bool is_full, bool is_overloaded) {
    if (told.rate == 0) began_at_ = now;
    if (now >= watches_until_) {
      const bool rises = demand.rate() > tuning::kSteadySwing * told.rate;
      // A flow's first report can be far too low, and its correction is no pulse.
      const bool has_begun = is_full && rises && !has_risen_ && now >= began_at_ + tuning::kPulseHold;
      has_risen_ = rises;
      if (!has_begun) return;
      before_ = told;
      peak_ = 0;
      watches_until_ = now + tuning::kLongestPulse;
      if (is_overloaded) holds_until_ = now + tuning::kPulseHold;
    }
    peak_ = std::max(peak_, demand.rate());
    if (!is_holding(now) && peak_ < 2 * before_.rate) {
      watches_until_ = now;
    } else if (demand.rate() <= peak_ / 2) {
      demand.resume(before_);
      *this = {};
    }
  }

  // Whether the demand is no news yet.
  [[nodiscard]] bool is_holding(Instant now) const { return now < holds_until_; }

 private:
  Demand before_;
  Instant began_at_ = kLongAgo;
  Instant holds_until_ = kLongAgo;
  Instant watches_until_ = kLongAgo;
  double peak_ = 0;
  bool has_risen_ = false;
};

}  // namespace tidegate
