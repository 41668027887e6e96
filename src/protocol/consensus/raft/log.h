#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "consensus/disk.h"
#include "consensus/old_disks/history.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// A replica's log, term and vote in memory, and their way to the disk.
//
// An entry is *stable* once it would survive a replica's return on an old disk. That is later than Raft's
// commit, and nothing is applied before it.
class Log {
 public:
  // `snapshot` is the header of the one on disk, or empty. The entries must leave no gap after it.
  Log(DiskContents contents, const wire::SnapshotHeader& snapshot, Disk& disk);

  [[nodiscard]] Term term() const { return state_.term; }
  [[nodiscard]] std::uint64_t voted_for() const { return state_.voted_for; }
  void set_vote(Term term, std::uint64_t voted_for);

  [[nodiscard]] std::optional<NodeIndex> sponsor() const { return state_.sponsor; }
  void set_sponsor(std::optional<NodeIndex> sponsor) {
    state_.sponsor = sponsor;
    require_sync();
  }

  [[nodiscard]] Index first_index() const { return first_; }
  [[nodiscard]] Index last_index() const { return first_ + entries_.size() - 1; }
  [[nodiscard]] Position last() const { return position_at(last_index()); }
  [[nodiscard]] Position snapshot() const { return snapshot_; }
  [[nodiscard]] const Entry& at(Index index) const;

  // The term is zero if the entry is not there.
  [[nodiscard]] Position position_at(Index index) const;

  // Takes whatever the snapshot can cover as held: stable entries are the same everywhere.
  [[nodiscard]] bool holds(Position position) const;

  // Whether a leader's entry differs from a stable one, which only a loss of acknowledged changes explains.
  [[nodiscard]] bool contradicts(Position position) const {
    return position.index <= stable() && !holds(position);
  }

  void replace(Index from, std::vector<Entry> entries);

  [[nodiscard]] Index stable() const { return state_.stable; }
  void advance_stable(Index index);

  // Unknown until the founding entry is stable, since each founder may propose its own.
  [[nodiscard]] RegionId region() const { return region_; }

  // The newest entry of its kind up to an index. Empty if there is none.
  [[nodiscard]] const wire::ListEntry& members_entry(Index up_to) const { return newest(members_, up_to); }
  [[nodiscard]] const wire::ListEntry& witnesses_entry(Index up_to) const {
    return newest(witnesses_, up_to);
  }

  // The same index, or that of the set of witnesses before it if that set is required.
  [[nodiscard]] Index acknowledgeable_without_witnesses(Index up_to) const;
  [[nodiscard]] wire::MemberList members(Index up_to) const;

  [[nodiscard]] wire::SnapshotHeader header_at(Index index) const;

  // Follows a snapshot that is on disk. If the log leads up to it, the entries after the previous snapshot
  // stay, for followers that are only a little behind. Otherwise every entry goes.
  void adopt_snapshot(const wire::SnapshotHeader& header);

  // The same for one that is not. Nothing is written, and so nothing synced, until it or a later one is
  // saved.
  void adopt_unsaved_snapshot(const wire::SnapshotHeader& header);
  [[nodiscard]] bool awaits_snapshot() const { return awaits_snapshot_; }
  void on_snapshot_saved(const absl::Status& status);

  // Starts a write, if one is due and none is in flight. A failed write is tried again for ever.
  void flush(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Makes awaiting_sync() true until everything that is now in memory is on disk. set_vote() does so too.
  void require_sync() { must_sync_ = true; }
  [[nodiscard]] bool awaiting_sync() const { return must_sync_ || syncing_; }

  [[nodiscard]] Index durable_index() const { return durable_; }
  [[nodiscard]] Term durable_term() const { return on_disk_.term; }

  // Since when a write has waited to succeed, or kNever.
  [[nodiscard]] Instant waiting_since() const { return waiting_since_; }
  [[nodiscard]] bool is_disk_slow(Instant now) const { return last_write_was_slow_ || now < slow_until_; }
  [[nodiscard]] const absl::Status& disk_status() const { return disk_status_; }

 private:
  using ListEntries = std::map<Index, wire::ListEntry>;

  static const wire::ListEntry& newest(const ListEntries& list_entries, Index up_to);
  void note_list_entry(Index index, const Entry& entry);
  void learn_region();
  void rebase(const wire::SnapshotHeader& header);
  [[nodiscard]] bool has_urgent_work() const;
  [[nodiscard]] DiskWrite next_write();
  void on_written(Instant now, const absl::Status& status, const HardState& state, bool cleared);

  Disk& disk_;
  HardState state_;
  Position snapshot_;
  Index first_;  // Invariant: first_ - 1 <= snapshot_.index <= last_index().
  std::deque<Entry> entries_;
  ListEntries members_;
  ListEntries witnesses_;
  RegionId region_ = kUnknownRegion;

  HardState on_disk_;
  Index durable_ = 0;  // The disk agrees with memory up to here,
  Index written_ = 0;  // and up to here once the write in flight has succeeded.
  bool awaits_snapshot_ = false;
  bool must_clear_ = false;
  bool must_sync_ = false;
  bool syncing_ = false;
  bool writing_ = false;
  Instant finished_at_ = kLongAgo;
  Instant waiting_since_ = kNever;
  Instant slow_until_ = kLongAgo;
  bool last_write_was_slow_ = false;
  absl::Status disk_status_;
};

}  // namespace tidegate::consensus
