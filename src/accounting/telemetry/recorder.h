#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "telemetry/billing/recovery/origin.h"
#include "telemetry/billing/recovery/run_announcer.h"
#include "telemetry/billing/recovery/twins.h"
#include "telemetry/billing/statement_writer.h"
#include "telemetry/clock/region_clock.h"
#include "telemetry/pending_samples.h"
#include "telemetry/reader_queue.h"

namespace tidegate::telemetry {

// A server's telemetry. It touches nothing but its database, and reads no clock.
class Recorder {
 public:
  // Throws StorageError. No other call does.
  Recorder(NodeId self, Database& database, Outbox& outbox, std::uint64_t seed, Complain complain);

  // See Origin for the ids.
  void set_region(const Region& region, consensus::RegionId of_table = consensus::kUnknownRegion,
                  consensus::RegionId of_witness = consensus::kUnknownRegion);
  [[nodiscard]] RegionClock& clock() { return clock_; }

  void receive(Instant now, NodeId from, const wire::TelemetryMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Call it whenever nothing else waits, until it returns false. See ReaderQueue.
  bool use_spare_time(Instant now);

  // When to take the next sample. Those from before it knows the region's time are held, and filed then.
  [[nodiscard]] Instant next_sample() const;
  void record(Instant taken, Sample sample);

  // Its clock may have stood still, and `before` is the traffic until it found out. If the region's clock has
  // moved on, that goes to the time before the pause, and all that follows to the time after it.
  void note_pause(Instant now, Sample before);

  // A sample must be taken then, even if it cannot be recorded until later, and so at each interval's end.
  [[nodiscard]] Instant interval_end(Instant now) const;

  // Call one of these before the first sample, if this process has run for a while without this recorder.
  void take_over(PendingSamples samples) { pending_samples_ = std::move(samples); }
  void note_lost_samples() { statements_.note_loss(); }

  // What the last process forwarded between its last sample and its crash.
  struct Leftover {
    Instant since = kLongAgo;
    std::vector<Line> lines;
    bool is_whole_run = false;  // It took no sample, and `since` is its start.

    // If set, a log that ends there lacks nothing but those lines, and these if there are any.
    Second recorded_until = 0;
    std::optional<std::vector<Line>> last_sample;
  };

  // If that is known to be all that the log lacks, this process goes on with the last one's record as if it
  // had never ended. Otherwise it bills it to the second of the crash, if the log ends at that sample. A
  // whole run goes to its first second. That second stays a gap.
  void take_leftover(Leftover leftover) { leftover_ = std::move(leftover); }

  // Where the log ends, or 0 unless the next process would find all that this one has been given.
  [[nodiscard]] Second filed_until() const {
    return resumed_ && !carried_ && !owes_remainder_ && statements_.is_all_in_log() ? statements_.until() : 0;
  }

  // Whether there is no point in waiting after a planned stop: a majority has booked it, or it knows of none.
  [[nodiscard]] bool may_exit() const;

  // After many quick restarts, bytes wait for the clock to reach the records. A stop should wait until this
  // time.
  [[nodiscard]] Instant files_by(Instant now) const;

 private:
  [[nodiscard]] Instant resumes_at() const;
  void resume(Instant now);
  [[nodiscard]] bool try_continue_last_run();
  void check_origin(Instant now, NodeId replica, const wire::Question::Statements& question);
  void follow_origin();
  void forget_last_region();
  void drop_records_from(Second second);
  [[nodiscard]] Second sampled_until() const {
    return owes_remainder_ ? interval_of(statements_.until()) - 1 : statements_.until();
  }
  void avoid_booked_second(NodeId replica);
  void file(Instant taken, Sample held);
  void carry_over(Sample sample);
  void bill_leftover();
  void save(bool durably);
  void note_idle_run();
  void spread(Sample sample, Second now);
  void log_early_part(Sample& sample, Second until);
  void record_second(Sample sample);
  [[nodiscard]] bool may_expire_statements(Second now) const;
  [[nodiscard]] Second booked_by_majority() const;
  void note_sighting(Instant now, NodeId peer, Second second);
  void start_urging(Instant now);
  void urge_replicas(Instant now, bool with_statements);
  [[nodiscard]] ReaderQueue::Work work_for(NodeId from, const wire::Question& question);
  [[nodiscard]] wire::Answer answer(Instant now, NodeId from, const wire::Question& question);
  [[nodiscard]] wire::Answer statements_for(NodeId replica, const wire::Question::Statements& question);
  [[nodiscard]] wire::Answer decide(Instant now, NodeId replica, const wire::Question::Decision& decision);
  [[nodiscard]] wire::Answer busiest(const wire::Question::Busiest& question);

  NodeId self_;
  Database& database_;
  Outbox& outbox_;
  Complain complain_;
  Gatherer gatherer_;
  ReaderQueue readers_{outbox_};
  RegionClock clock_;
  ServerLog log_;
  StatementWriter statements_;
  Origin origin_;
  TwinCheck twins_;
  RunAnnouncer announcer_;
  std::minstd_rand random_;
  std::uint64_t roster_version_ = 0;
  std::size_t roster_size_ = 0;
  Serial newest_serial_ = 0;  // Of the groups that have had traffic.
  Second inherited_until_ =
      statements_.until();  // Where the last process's record ends. 0 if that is another region's.
  Leftover leftover_;
  bool resumed_ = false;
  // It started in an interval whose last second was stated already. Its first sample belongs to that
  // interval.
  bool owes_remainder_ = false;
  Instant early_since_ = kNever;           // When its next sample began, until it has recorded a second.
  std::optional<Second> booked_at_start_;  // The furthest of the books that asked before it resumed.
  std::optional<bool> stopped_;            // As of the last sample.
  Instant timed_at_ = kNever;              // When it got the region's time.
  std::optional<PendingSamples> pending_samples_;
  std::optional<Sample> carried_;  // Goes with the next sample, or alone if the clock leaps first.

  // The replicas' next question may come too late for a server that is about to exit or leave the roster, and
  // they must know of a run before its disk can be lost. So it urges them until they have booked this far.
  Second owed_until_ = 0;
  Instant next_urging_ = kNever;
  Duration urging_gap_{};
  std::map<NodeId, Second> booked_until_;  // By each replica, as of its last question.

  // See telemetry/billing/recovery/sightings.h.
  Second running_since_ = 0;
  bool began_with_bytes_ = false;     // In that second.
  std::set<NodeId> answered_;         // The books that have been offered this run's statements.
  std::map<NodeId, Second> sighted_;  // The last start that each peer has told of.
};

}  // namespace tidegate::telemetry
