#include "policy/joint_weight.h"

#include <algorithm>
#include <utility>

namespace tidegate {

double JointWeight::weigh(Instant now, double rate) {
  if (now < since_ + tuning::kUseCheck) return weight_;
  const Instant since = std::exchange(since_, now);
  const double sent = std::exchange(sent_, 0);
  double step = tuning::kUnjudgedRegain;
  // A pool that idled for want of such packets says nothing about them.
  if (rate > 0 && now < since + 2 * tuning::kUseCheck) {
    const double used = sent / (rate * to_seconds(now - since));
    step = used < tuning::kWellUsed ? std::max(0.5, 1 - tuning::kIdleGain * (1 - used)) : tuning::kBusyRegain;
  }
  return weight_ = std::clamp(weight_ * step, tuning::kLeastWeight, 1.0);
}

}  // namespace tidegate
