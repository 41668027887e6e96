#include "consensus/raft/log.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"
#include "consensus/old_disks/witness_quorum.h"

namespace tidegate::consensus {
namespace {

constexpr Index kFoundingIndex = 2;

constexpr Duration kRetryAfter = 200ms;

// The stable index rides on other writes. This long after the last of them, it gets one of its own.
constexpr Duration kSaveStableAfter = 200ms;

// An election and its first entry take several writes in a row, which then come to about a second.
constexpr Duration kSlowWrite = 150ms;
constexpr Duration kCountsAsSlowFor = 30s;

}  // namespace

Log::Log(DiskContents contents, const wire::SnapshotHeader& snapshot, Disk& disk)
    : disk_(disk),
      state_(contents.state),
      first_(contents.entries.empty() ? 1 : contents.first_index),
      on_disk_(contents.state) {
  for (Entry& entry : contents.entries) {
    note_list_entry(first_ + entries_.size(), entry);
    entries_.push_back(std::move(entry));
  }
  durable_ = written_ = last_index();
  state_.stable = std::min(state_.stable, last_index());
  learn_region();
  if (snapshot.position().index() == 0) return;

  if (first_ == snapshot.position().index() + 1) {
    rebase(snapshot);
  } else {
    adopt_snapshot(snapshot);
  }
}

void Log::set_vote(Term term, std::uint64_t voted_for) {
  if (term == state_.term && voted_for == state_.voted_for) return;
  state_.term = term;
  state_.voted_for = voted_for;
  require_sync();
}

const Entry& Log::at(Index index) const {
  check(index >= first_ && index <= last_index(), "an entry that is read is in the log");
  return entries_[index - first_];
}

Position Log::position_at(Index index) const {
  if (index >= first_ && index <= last_index()) return {at(index).term, index};
  return index == snapshot_.index ? snapshot_ : Position{0, index};
}

bool Log::holds(Position position) const {
  if (position.index < snapshot_.index) return position.term <= snapshot_.term;
  return position.index == 0 || (position.term != 0 && position_at(position.index) == position);
}

void Log::replace(Index from, std::vector<Entry> entries) {
  check(from > stable() && from <= last_index() + 1, "only entries that are not stable are replaced");
  entries_.resize(from - first_);
  members_.erase(members_.lower_bound(from), members_.end());
  witnesses_.erase(witnesses_.lower_bound(from), witnesses_.end());
  durable_ = std::min(durable_, from - 1);
  written_ = std::min(written_, from - 1);
  for (Entry& entry : entries) {
    note_list_entry(last_index() + 1, entry);
    entries_.push_back(std::move(entry));
  }
}

void Log::advance_stable(Index index) {
  check(index <= last_index(), "the stable index lies within the log");
  state_.stable = std::max(state_.stable, index);
  learn_region();
}

void Log::learn_region() {
  if (region_ != kUnknownRegion || stable() < kFoundingIndex || first_ > kFoundingIndex) return;
  wire::CommandBatch founding;
  const Entry& entry = at(kFoundingIndex);
  const bool parsed = entry.kind == EntryKind::kCommands && founding.ParseFromString(*entry.data);
  region_ = stored_region_id(parsed ? founding.region() : kUnknownRegion);
}

const wire::ListEntry& Log::newest(const ListEntries& list_entries, Index up_to) {
  const auto after = list_entries.upper_bound(up_to);
  return after == list_entries.begin() ? wire::ListEntry::default_instance() : std::prev(after)->second;
}

void Log::note_list_entry(Index index, const Entry& entry) {
  if (entry.kind != EntryKind::kMembers && entry.kind != EntryKind::kWitnesses) return;
  wire::ListEntry& list_entry = (entry.kind == EntryKind::kMembers ? members_ : witnesses_)[index];
  set_position(list_entry.mutable_position(), {entry.term, index});
  list_entry.set_data(*entry.data);
}

Index Log::acknowledgeable_without_witnesses(Index up_to) const {
  const wire::ListEntry& entry = witnesses_entry(up_to);
  return witness_set_of(entry).required() ? entry.position().index() : up_to;
}

wire::MemberList Log::members(Index up_to) const {
  wire::MemberList members;
  check(members.ParseFromString(members_entry(up_to).data()), "a member list in the log parses");
  return members;
}

wire::SnapshotHeader Log::header_at(Index index) const {
  wire::SnapshotHeader header;
  set_position(header.mutable_position(), position_at(index));
  *header.mutable_members() = members_entry(index);
  *header.mutable_witnesses() = witnesses_entry(index);
  header.set_region(region_);
  return header;
}

void Log::adopt_snapshot(const wire::SnapshotHeader& header) {
  const Position position = position_of(header.position());
  const bool continuous = position_at(position.index) == position;
  if (continuous) {
    for (; first_ <= snapshot_.index; ++first_) entries_.pop_front();
  } else {
    entries_.clear();
    members_.clear();
    witnesses_.clear();
    first_ = position.index + 1;
  }
  if (!continuous || durable_ + 1 < first_) {
    must_clear_ = true;
    durable_ = written_ = first_ - 1;
  }
  rebase(header);
}

void Log::adopt_unsaved_snapshot(const wire::SnapshotHeader& header) {
  adopt_snapshot(header);
  awaits_snapshot_ = true;
  require_sync();
}

void Log::on_snapshot_saved(const absl::Status& status) {
  if (status.ok()) awaits_snapshot_ = false;
  if (awaits_snapshot_) disk_status_ = status;
}

void Log::rebase(const wire::SnapshotHeader& header) {
  snapshot_ = position_of(header.position());
  if (snapshot_.index >= kFoundingIndex) region_ = stored_region_id(header.region());
  const auto keep_from = [](ListEntries& list_entries, const wire::ListEntry& base) {
    list_entries.erase(list_entries.begin(), list_entries.lower_bound(base.position().index()));
    list_entries[base.position().index()] = base;
  };
  keep_from(members_, header.members());
  keep_from(witnesses_, header.witnesses());
  advance_stable(snapshot_.index);
  if (snapshot_.term > term()) set_vote(snapshot_.term, 0);
}

bool Log::has_urgent_work() const { return must_clear_ || must_sync_ || written_ < last_index(); }

Instant Log::next_deadline() const {
  if (writing_ || awaits_snapshot_) return kNever;
  if (!disk_status_.ok()) return finished_at_ + kRetryAfter;
  if (has_urgent_work()) return kLongAgo;
  return state_.stable > on_disk_.stable ? finished_at_ + kSaveStableAfter : kNever;
}

DiskWrite Log::next_write() {
  DiskWrite write{.state = state_};
  if (std::exchange(must_clear_, false)) {
    write.replace_from = 1;
    return write;
  }
  if (written_ < last_index()) {
    write.replace_from = written_ + 1;
    write.entries.assign(entries_.begin() + static_cast<std::ptrdiff_t>(written_ + 1 - first_),
                         entries_.end());
    written_ = last_index();
  }
  write.discard_before = first_;
  syncing_ = std::exchange(must_sync_, false);
  return write;
}

void Log::flush(Instant now) {
  if (now < next_deadline()) return;
  writing_ = true;
  waiting_since_ = std::min(waiting_since_, now);
  const bool clears = must_clear_;
  disk_.write(next_write(), [this, state = state_, clears](Instant done_at, const absl::Status& status) {
    on_written(done_at, status, state, clears);
  });
}

void Log::on_written(Instant now, const absl::Status& status, const HardState& state, bool cleared) {
  writing_ = false;
  finished_at_ = now;
  disk_status_ = status;
  if (status.ok()) {
    on_disk_ = state;
    durable_ = written_;
    last_write_was_slow_ = now - kSlowWrite > waiting_since_;
    if (last_write_was_slow_) slow_until_ = now + kCountsAsSlowFor;
    waiting_since_ = kNever;
  } else {
    written_ = durable_;
    must_clear_ |= cleared;
    must_sync_ |= syncing_;
  }
  syncing_ = false;
}

}  // namespace tidegate::consensus
