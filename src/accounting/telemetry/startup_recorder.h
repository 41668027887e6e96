#pragma once

#include "telemetry/billing/recovery/run_announcer.h"
#include "telemetry/clock/region_clock.h"
#include "telemetry/pending_samples.h"

namespace tidegate::telemetry {

// Stands in for a server's first Recorder, which on a slow disk comes long after it has begun to forward. It
// holds a sample for each of the region's seconds, and tells others of the run.
class StartupRecorder {
 public:
  StartupRecorder(Instant now, Duration wall_time, NodeId self, Outbox& outbox, std::uint64_t seed)
      : gatherer_(outbox, seed),
        clock_(self, gatherer_),
        announcer_(self, outbox),
        samples_(now, wall_time) {}

  void set_region(const Region& region);
  void receive(Instant now, NodeId from, const wire::TelemetryMessage& message);

  // Returns when to call it again.
  Instant tick(Instant now);

  [[nodiscard]] Instant next_sample() const { return samples_.next_sample(); }
  void hold(Instant taken, Sample sample);
  [[nodiscard]] PendingSamples hand_over() { return std::move(samples_); }

 private:
  Gatherer gatherer_;
  RegionClock clock_;
  RunAnnouncer announcer_;
  PendingSamples samples_;
  bool stopped_ = false;
};

}  // namespace tidegate::telemetry
