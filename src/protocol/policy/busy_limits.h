#pragma once

#include "policy/shaper.h"

// The burst and the queue of a share that all of a busy cap's thin traffic goes through: its pool, or the
// slice of the only server that carries it. Rates are in bytes a second.
namespace tidegate {

// Whether arrivals are so large for their cap that they must be queued. A burst of them would leave a hole a
// second later.
[[nodiscard]] inline bool needs_queue(const Demand& demand, double cap) {
  return demand.train >= tuning::kLumpy * cap;
}

// For such traffic. `regret` is the shaper's.
[[nodiscard]] Limits queueing_limits(const Demand& demand, double share, Duration regret, bool huge_trains);

// `round_trip` is to the servers that ask.
[[nodiscard]] Limits busy_pool(const Demand& asked, double share, double cap, Duration regret, bool huge_trains,
                               Duration round_trip);

}  // namespace tidegate
