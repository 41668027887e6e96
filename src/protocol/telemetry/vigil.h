#pragma once

#include "telemetry/herald.h"
#include "telemetry/region_clock.h"
#include "telemetry/unfiled.h"

namespace tidegate::telemetry {

// Stands in for a server's first Recorder, which on a slow disk comes long after it has begun to forward. It
// holds a sample for each of the region's seconds, and tells others of the run.
class Vigil {
 public:
  Vigil(Instant now, Duration wall_time, NodeId self, Outbox& outbox, std::uint64_t seed)
      : gatherer_(outbox, seed), clock_(self, gatherer_), herald_(self, outbox), samples_(now, wall_time) {}

  void set_region(const Region& region);
  void receive(Instant now, NodeId from, const wire::TelemetryMessage& message);

  // Returns when to call it again.
  Instant tick(Instant now);

  [[nodiscard]] Instant next_sample() const { return samples_.next_sample(); }
  void hold(Instant taken, Sample sample);
  [[nodiscard]] Unfiled hand_over() { return std::move(samples_); }

 private:
  Gatherer gatherer_;
  RegionClock clock_;
  Herald herald_;
  Unfiled samples_;
  bool stopped_ = false;
};

}  // namespace tidegate::telemetry
