#include "telemetry/startup_recorder.h"

#include <algorithm>

namespace tidegate::telemetry {

void StartupRecorder::set_region(const Region& region) {
  clock_.set_region(region);
  announcer_.set_region(region);
}

void StartupRecorder::receive(Instant now, NodeId from, const wire::TelemetryMessage& message) {
  if (!message.has_answer()) return;
  const bool had_time = clock_.is_set();
  gatherer_.receive(now, from, message);
  if (had_time || !clock_.is_set()) return;
  // One that is overdue stays so, or it would span the end of a second, and perhaps of an interval.
  samples_.set_next_sample(clock_.start_of(clock_.second_at(std::min(now, samples_.until())) + 1));
}

Instant StartupRecorder::tick(Instant now) {
  if (!clock_.is_set()) clock_.tick(now);
  gatherer_.tick(now);
  // Its seconds after a stop or a drain are stated as idle.
  const Instant telling = stopped_ ? kNever : announcer_.keep_telling(now);
  return std::min({telling, gatherer_.next_deadline(), clock_.is_set() ? kNever : clock_.next_deadline()});
}

void StartupRecorder::hold(Instant taken, Sample sample) {
  stopped_ = sample.stopping;
  samples_.hold(taken, std::move(sample));
}

}  // namespace tidegate::telemetry
