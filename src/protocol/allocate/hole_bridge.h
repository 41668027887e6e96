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
    return hole_ >= tuning::kBridgedHole * tuning::kHarmlessHole && now < measured_at_ + tuning::kFullMemory;
  }

 private:
  double hole_ = 0;  // Seconds for which the guard will close the pool, or lately did.
  Instant measured_at_ = kLongAgo;
  double aging_hole_ = 0;  // What that was at `aged_at_`,
  double old_hole_ = 0;    // and at the time before.
  Instant aged_at_ = kLongAgo;
};

}  // namespace tidegate
