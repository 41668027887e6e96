#pragma once

#include "policy/evenness.h"
#include "policy/shaper.h"

// The burst and the queue of a share that all of a busy cap's thin traffic goes through: its pool, or the
// slice of the only server that carries it. Rates are in bytes a second.
namespace tidegate {

// Whether arrivals are so large for their cap that they must be queued. A burst of them would leave a hole a
// second later.
[[nodiscard]] inline bool needs_queue(const Demand& demand, double cap) {
  return demand.train >= tuning::kLumpy * cap;
}

// For such traffic, if it comes at random times.
[[nodiscard]] Limits queueing_limits(const Demand& demand, double share, Duration longest_queue);

// What it needs in place of that `queue`. Paced packets and TCP keep a share busy with far less, and would
// only fill it.
[[nodiscard]] Duration needed_queue(Duration queue, const Demand& demand, const Evenness& evenness,
                                    double share);

// `round_trip` is to the servers that ask.
[[nodiscard]] Limits busy_pool(const Demand& asked, const Evenness& evenness, double share, double cap,
                               bool huge_trains, Duration round_trip);

}  // namespace tidegate
