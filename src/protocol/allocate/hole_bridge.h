#pragma once

#include "enforce/meter.h"
#include "policy/shaper.h"

namespace tidegate {

// The guard answers a burst with a hole a second later. The second that has the hole keeps its floor only if
// most of the burst is repeated after it. So a full pool queues through a long hole, and lets it shrink a
// little at a time.
class HoleBridge {
 public:
  [[nodiscard]] Limits widen(Instant now, const Meter& pool, Duration round_trip, Limits limits);

  // Whether the pool has such a queue. Its packets would be dropped for blocking a new slice.
  [[nodiscard]] bool is_long(Instant now) const {
    return hole_ >= tuning::kBridgedHole * harmless_ && now < measured_at_ + tuning::kFullMemory;
  }

  // Whether the pool owes much more than its last second explains. At its full rate it would do so for good,
  // and the next owner would have to wait all of that out.
  [[nodiscard]] bool has_old_debt(Instant now, const Meter& pool) const {
    return pool.share() >= kWholeCap / 2 && now < measured_at_ + tuning::kLongestPlanGap * 2 &&
           pool.debt(now) - pool.reserved_time() >
               from_seconds(hole_ / to_fraction(pool.share())) + tuning::kLongestBurst;
  }

 private:
  double hole_ = 0;  // Seconds for which the guard will close the pool, or lately did.
  double harmless_ = tuning::kHarmlessHole;
  Instant measured_at_ = kLongAgo;
  double aging_hole_ = 0;  // What that was at `aged_at_`,
  double old_hole_ = 0;    // and at the time before.
  Instant aged_at_ = kLongAgo;
};

}  // namespace tidegate
