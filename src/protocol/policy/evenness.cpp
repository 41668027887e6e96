#include "policy/evenness.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

// One holds over a dozen full packets of the smallest caps, and the mean is over about so many.
constexpr Duration kStretch = 200ms;
constexpr int kStretches = 6;

}  // namespace

void Evenness::add(Instant now, double bytes, double lump, double share) {
  if (now >= ends_at_ + kStretch) {
    *this = {};
    ends_at_ = now + kStretch;
    arrived_at_ = now;
  }
  behind_ += static_cast<float>(share * to_seconds(now - std::exchange(arrived_at_, now)));
  lulls_[0] = std::max(lulls_[0], behind_);
  if (now >= ends_at_) close_stretch(lump);
  behind_ = std::max(0.0F, behind_ - static_cast<float>(bytes));
  bytes_[0] += static_cast<float>(bytes);
}

double Evenness::randomness() const { return stretches_ < kStretches / 2 ? 1 : randomness_; }

void Evenness::close_stretch(double lump) {
  if (const auto [last, before] = bytes_; before > 0) {
    const double sample = (last - before) * (last - before) / (last + before) / lump;
    stretches_ = std::min(stretches_ + 1, kStretches);
    // A change of rate makes one large sample, which must not outweigh the rest for long.
    randomness_ += static_cast<float>((std::min(sample, kStretches / 2.0) - randomness_) / stretches_);
  }
  ends_at_ += kStretch;
  bytes_ = {0, bytes_[0]};
  lulls_ = {0, lulls_[0]};
  behind_ = 0;
}

}  // namespace tidegate
