#include "policy/joint_weight.h"

#include <algorithm>
#include <utility>

namespace tidegate {

double JointWeight::weigh(Instant now, double rate) {
  if (now < since_ + tuning::kUseCheck) return weight_;
  const Instant since = std::exchange(since_, now);
  const double sent = std::exchange(sent_, 0);
  // A pool that idled for want of such packets says nothing about them.
  const bool is_judged = rate > 0 && now < since + 2 * tuning::kUseCheck;
  const double used = is_judged ? std::min(1.0, sent / (rate * to_seconds(now - since))) : 1;
  return weight_ = std::clamp(weight_ * std::max(0.5, used / tuning::kFullLoad), tuning::kLeastWeight, 1.0);
}

}  // namespace tidegate
