#pragma once

#include <memory>
#include <optional>

#include "consensus/calls.h"
#include "consensus/raft/log.h"
#include "consensus/raft/raft_adapter.h"
#include "consensus/replica.h"
#include "consensus/state_machine.h"

namespace tidegate::consensus {

// Keeps the state machine in step with the stable part of the log, a little at a time, and moves it to and
// from snapshots. Work that grows with the state runs off the event loop.
class Applier {
 public:
  // `snapshot` is the one on disk, or null.
  Applier(Blob snapshot, const ReplicaOptions& options, Log& log, RaftAdapter& raft, Calls& calls,
          StateMachine& machine, Disk& disk);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Jumps to a snapshot from another replica, and then saves it. Ignored unless can_install().
  void install(Blob snapshot);
  [[nodiscard]] bool can_install() const { return !busy_ && !to_restore_; }

  // The one on disk cannot be read, so the present state takes its place.
  void replace_snapshot(Instant now);

  // The present state, sealed.
  void export_state(Replica::Result done);

  [[nodiscard]] Index applied() const { return applied_; }

  // Since when the log's writes have waited for a snapshot's, or kNever.
  [[nodiscard]] Instant holds_log_since() const { return log_.awaits_snapshot() ? installed_at_ : kNever; }

  // A snapshot that cannot be saved is tried again. One that cannot be decoded is a failure.
  [[nodiscard]] const absl::Status& save_status() const { return save_status_; }
  [[nodiscard]] const absl::Status& failure() const { return failure_; }

 private:
  struct Decoding {
    Blob bytes;
    wire::SnapshotHeader header;
    std::unique_ptr<StateMachine::Decoded> state;
  };

  // The entry after `applied_`, while it is partly applied.
  struct OpenEntry {
    wire::CommandBatch batch;
    std::size_t bytes = 0;
    int next = 0;
    std::optional<StateMachine::Application> application;  // Of the next command.
    bool preparing = false;
  };

  void apply_some(Instant now);
  void open_entry();
  [[nodiscard]] std::size_t apply_next_command();
  void take_snapshot();
  void check_snapshot();
  void decode(Blob snapshot, bool from_disk);
  void save(Blob snapshot, const wire::SnapshotHeader& header, std::size_t covered_bytes);
  void restore(Decoding decoding);
  [[nodiscard]] bool can_apply() const;
  [[nodiscard]] Instant snapshot_due_at() const;
  [[nodiscard]] Instant check_due_at() const;

  std::size_t snapshot_after_bytes_;
  Duration check_gap_;
  Log& log_;
  RaftAdapter& raft_;
  Calls& calls_;
  StateMachine& machine_;
  Disk& disk_;

  Index applied_ = 0;
  std::shared_ptr<OpenEntry> open_;
  Instant applied_at_ = kLongAgo;
  Blob to_restore_;      // From the disk, until the first tick.
  bool busy_ = false;    // With taking or decoding a snapshot.
  bool saving_ = false;  // One at a time, so an older one never replaces a newer.
  bool must_replace_ = false;
  Instant replaced_at_ = kLongAgo;
  Instant checked_at_ = kLongAgo;  // kNever during a check.
  Instant installed_at_ = kNever;
  std::size_t snapshot_bytes_ = 0;
  std::size_t bytes_since_snapshot_ = 0;
  Instant retry_at_ = kLongAgo;
  absl::Status save_status_;
  absl::Status failure_;
};

}  // namespace tidegate::consensus
