#include "allocate/hole_bridge.h"

#include <algorithm>
#include <utility>

namespace tidegate {

Limits HoleBridge::widen(Instant now, const Meter& pool, Duration round_trip, Limits limits) {
  // A smaller pool's hole is a smaller part of the cap.
  if (pool.share() < kWholeCap / 2) return limits;
  // Tokens cost each second their round trip already.
  harmless_ = std::max(tuning::kHarmlessHole / 4, tuning::kHarmlessHole - to_seconds(round_trip) / 2);
  // Measuring walks the meter's log, which is too slow for every plan.
  if (now >= measured_at_ + tuning::kLongestPlanGap / 4) {
    hole_ -= harmless_ * to_seconds(now - std::max(std::exchange(measured_at_, now), now - 60s));
    const auto missing = static_cast<double>(-pool.savings(now, 0));
    hole_ = std::max(hole_, missing / static_cast<double>(area(kWholeCap, kWindow)));
  }
  if (now >= aged_at_ + tuning::kLongestQueue) {
    old_hole_ = std::exchange(aging_hole_, hole_);
    aged_at_ = now;
  }
  if (hole_ < tuning::kBridgedHole * harmless_) return limits;
  const Duration hole = std::min(from_seconds(hole_ / to_fraction(pool.share())), tuning::kLongestQueue);
  // Catching up at once would enlarge the burst that is still going on.
  const Duration repeated =
      std::min(hole, from_seconds(old_hole_ / to_fraction(pool.share()))) - from_seconds(harmless_);
  limits.queue = std::max(limits.queue, hole);
  limits.catch_up = std::max(limits.catch_up, repeated);
  limits.most_ahead = std::max(limits.most_ahead, repeated);
  return limits;
}

}  // namespace tidegate
