#pragma once

#include <cstdlib>
#include <functional>
#include <utility>
#include <vector>

#include "config/import/stage_watch.h"
#include "config/state/machine.h"
#include "consensus/old_disks/history.h"
#include "lease/voter/roster_keeper.h"
#include "lease/voter/service.h"
#include "node/allocator_node.h"
#include "node/plan_controller.h"

namespace tidegate {

// Submits the commands that no caller asks for. The leader moves the roster on, ends boosts, upgrades old
// groups, raises the level to kOldestLevel and aborts a stalled import. A replica that started on a trusted
// disk forks the history. So does one that has ImportDoubts, as a replica that has stopped since may have fed
// servers other groups at one version.
class Housekeeper {
 public:
  using Submit =
      std::function<void(Instant now, const wire::Command& command, AllocatorNode::Submitted done)>;

  // `submit_paced` waits for the servers to have room.
  Housekeeper(Instant now, const consensus::ReplicaOptions& options, const ConfigMachine& config,
              const LeaseService& lease, Submit submit, Submit submit_paced)
      : self_(options.self),
        config_(config),
        lease_(lease),
        submit_(std::move(submit)),
        submit_paced_(std::move(submit_paced)),
        started_unix_ms_(options.unix_ms),
        started_(now),
        elected_(now),
        time_wait_(options.region_time_wait),
        has_keys_(options.has_keys),
        must_fork_(options.trust_disk),
        next_fork_(now) {
    plans_.set_time(now, options.unix_ms * 1ms);
  }
  Housekeeper(const Housekeeper&) = delete;
  Housekeeper& operator=(const Housekeeper&) = delete;

  void set_consensus(Instant now, bool is_current, bool leads);
  void follow_config(Instant now) { stage_watch_.follow(now, config_.stage_progress()); }
  void follow_region(Instant now);

  // After a start on a trusted disk, servers may be ahead of the log, and must be made to load it afresh.
  [[nodiscard]] bool must_fork() const { return must_fork_; }
  void fork(Instant now);

  // While the servers are off, replicas cannot tell that they have all gone back to old disks. But that takes
  // an election, and every serial that was given before it is lower than this.
  void note_election(Instant now) { elected_ = now; }
  [[nodiscard]] std::uint64_t least_serial() const {
    return consensus::stretch_at(started_unix_ms_ + (elected_ - started_) / 1ms, consensus::kSerialStretch);
  }

  // One replica's wall clock may be wrong, and numbers that it put ahead would leap no more. So it takes the
  // region's time, of which a second began at `now`.
  void note_region_time(Instant now, std::chrono::seconds since_epoch) {
    const std::int64_t started_ms = (since_epoch - (now - started_)) / 1ms;
    if (std::abs(started_ms - started_unix_ms_) * 1ms > 2s) started_unix_ms_ = started_ms;
    time_wait_ = {};
    plans_.set_time(now, since_epoch);
  }
  [[nodiscard]] const PlanController& plans() const { return plans_; }

  // That comes soon after a majority is found, unless this replica cannot keep usage.
  [[nodiscard]] bool awaits_time() const { return time_wait_ > 0s; }
  [[nodiscard]] Instant time_due() const { return awaits_time() ? elected_ + time_wait_ : kLongAgo; }

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

 private:
  [[nodiscard]] Instant fork_deadline() const {
    return is_current_ && (must_fork_ || doubts_tables()) ? next_fork_ : kNever;
  }
  [[nodiscard]] bool doubts_tables() const {
    return config_.import_doubts().version() != 0 && config_.region().level < kSecondLevel &&
           forked_among_ != config_.region().replicas;
  }
  [[nodiscard]] Instant upgrade_deadline() const {
    return leads_ && is_current_ && config_.needs_upgrade() ? next_upgrade_ : kNever;
  }
  [[nodiscard]] Instant raise_deadline() const;
  [[nodiscard]] Instant stage_deadline() const {
    return leads_ && is_current_ ? stage_watch_.next_deadline() : kNever;
  }
  [[nodiscard]] Instant roster_deadline() const {
    return roster_keeper_.has_work() && !roster_step_in_flight_ ? next_roster_check_ : kNever;
  }
  [[nodiscard]] Instant plans_deadline() const {
    return leads_ && is_current_ ? std::max(time_due(), plans_.next_deadline()) : kNever;
  }
  void upgrade(Instant now);
  void raise_level(Instant now);
  void keep_roster(Instant now);

  NodeId self_;
  const ConfigMachine& config_;
  const LeaseService& lease_;
  Submit submit_;
  Submit submit_paced_;
  std::int64_t started_unix_ms_;
  Instant started_;
  Instant elected_;  // When this replica last saw the leader change.
  Duration time_wait_;
  bool is_current_ = false;
  bool leads_ = false;
  bool has_keys_;
  bool must_fork_;
  bool roster_step_in_flight_ = false;
  Instant next_fork_;
  std::vector<ReplicaEntry> forked_among_;
  Instant next_upgrade_ = kLongAgo;
  Instant next_raise_ = kNever;
  Instant next_roster_check_ = kNever;
  StageWatch stage_watch_;
  RosterKeeper roster_keeper_;
  PlanController plans_{config_};
};

}  // namespace tidegate
