#pragma once

#include <optional>

#include "absl/status/statusor.h"
#include "sim/simulation.h"

namespace tidegate::sim {

// A limiter of the kind that providers use today, modelled for comparison: a token bucket for each cap on
// each server, which only drops. Its master never fails, and its messages take no time.
struct Rival {
  // How often each server sends the master its demand for every cap, and gets new rates. Without it, every
  // bucket keeps the even share.
  std::optional<Duration> poll_interval;

  Duration depth = 300ms;   // Of a bucket, at its rate. It holds two of the cap's largest packets at least.
  Duration memory = 300ms;  // Demand is averaged over about this long, and at least over one interval.

  // A server is given up to this many times its demand, before the rest is split evenly.
  double headroom = 3;
};

// Plays the scenario's own packets through the rival. It models servers going down and coming back, and cap
// changes, and refuses other events.
[[nodiscard]] absl::StatusOr<Outcome> simulate_rival(const Rival& rival, const scenario::Scenario& scenario,
                                                     const audit::AuditOptions& audit_options);

}  // namespace tidegate::sim
