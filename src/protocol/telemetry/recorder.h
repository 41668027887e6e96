#pragma once

#include <map>
#include <vector>

#include "telemetry/region_clock.h"
#include "telemetry/statement_writer.h"

namespace tidegate::telemetry {

// A server's traffic since its last sample.
struct Sample {
  std::vector<Line> lines;      // In any order, and a key may repeat.
  std::vector<Talker> talkers;  // Likewise.
  Condition condition;
  bool stopping = false;  // It has stopped forwarding, on purpose.
};

// A server's telemetry. It touches nothing but its database, and reads no clock.
class Recorder {
 public:
  // Throws StorageError. No other call does.
  Recorder(NodeId self, Database& database, Outbox& outbox, std::uint64_t seed, Complain complain);

  void set_region(const Region& region);
  [[nodiscard]] RegionClock& clock() { return clock_; }

  void receive(Instant now, NodeId from, const wire::TelemetryMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // When to take the next sample. While this is kNever, leave the traffic uncollected: it is not lost.
  [[nodiscard]] Instant next_sample() const;
  void record(Instant taken, Sample sample);

 private:
  void record_second(const Sample& sample);
  void hand_in_statements();
  [[nodiscard]] wire::Answer answer(Instant now, NodeId from, const wire::Question& question);
  [[nodiscard]] wire::Answer detail(const wire::Question::Detail& question);
  [[nodiscard]] wire::Answer busiest(const wire::Question::Busiest& question);

  Outbox& outbox_;
  Complain complain_;
  Gatherer gatherer_;
  RegionClock clock_;
  ServerLog log_;
  StatementWriter statements_;
  std::minstd_rand random_;
  bool resumed_ = false;
  std::int64_t stopped_samples_ = 0;
  std::map<NodeId, std::pair<std::uint64_t, wire::Answer>> last_answers_;  // To each replica, with the call.
  std::map<NodeId, Second> booked_until_;  // By each replica, as of its last question.
};

}  // namespace tidegate::telemetry
