#include "policy/joint_limit.h"

#include <algorithm>
#include <utility>

namespace tidegate {

double JointLimit::follow(Instant now, double passing, double lump) {
  if (!is_in_use(now)) {
    bytes_ = seconds_ = 0;
    weight_ = passing;
    followed_at_ = now;
  }
  const double gap = to_seconds(now - std::exchange(followed_at_, now));
  const double shortest = to_seconds(tuning::kUseCheck);
  lump_ = std::max(1.0, lump);
  const double memory = std::clamp(tuning::kLimitArrivals * lump_ * seconds_ / std::max(1.0, bytes_),
                                   shortest, to_seconds(tuning::kLongestMemory));
  const double kept = memory / (memory + gap);
  bytes_ *= kept;
  seconds_ = (seconds_ + gap) * kept;
  return weight_ += (passing - weight_) * gap / (gap + shortest);
}

double JointLimit::rate(Instant now, double demand) const {
  if (!is_in_use(now)) return 0;
  const double seconds = seconds_ + to_seconds(now - followed_at_);
  return seconds > to_seconds(tuning::kUseCheck * 2 / 3) ? (bytes_ + lump_) / seconds : demand;
}

}  // namespace tidegate
