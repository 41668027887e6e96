#include "config/server_tables.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/slots.h"
#include "config/fleet.h"
#include "config/members.h"
#include "config/table_shape.h"

namespace tidegate {
namespace {

// Makes its updates in order, but a few dozen late, so that their waits for memory overlap.
class TableWriter {
 public:
  explicit TableWriter(AddressTable& table) : table_(table) {}
  TableWriter(const TableWriter&) = delete;
  TableWriter& operator=(const TableWriter&) = delete;
  ~TableWriter() { flush(); }

  // With no holder, the member is removed.
  void write(const Prefix& member, GroupId holder) {
    table_.prefetch(member);
    waiting_[count_++] = {member, holder};
    if (count_ == waiting_.size()) flush();
  }

 private:
  void flush() {
    for (const auto& [member, holder] : std::span(waiting_).first(std::exchange(count_, 0)))
      holder == kNoGroup ? table_.erase(member) : table_.insert(member, holder);
  }

  AddressTable& table_;
  std::array<std::pair<Prefix, GroupId>, 48> waiting_;
  std::size_t count_ = 0;
};

}  // namespace

ServerTables::Progress::Progress(const wire::TableEdit& edit)
    : plan(to_plan(edit.shape())), members(edit.removed()) {}

bool ServerTables::Progress::take(Prefix& member) {
  if (gaps.read(member)) return true;
  const std::optional<Prefix> packed = take_member(members);
  if (packed) member = *packed;
  return packed.has_value();
}

void ServerTables::Table::start_group(const wire::GroupEdit& group, Progress& progress,
                                      ConfigUpdate* update) {
  const GroupId id = group.id();
  progress.members = {};
  progress.gaps = GapReader();
  if (id == kNoGroup || id >= kMaxGroups) return;
  cover_slot(limits, id);
  const GroupLimits next = limits_of(group, group.serial());
  if (std::exchange(limits[id], next) != next && update != nullptr) update->set_limits(id, next);
  progress.members = group.added();
  progress.gaps = GapReader(group.added_gaps());
  progress.holder = id;
}

bool ServerTables::Table::edit(const wire::TableEdit& edit, Progress& progress, std::size_t& budget,
                               ConfigUpdate* update) {
  TableWriter writer(addresses);
  for (Prefix member; budget > 0; --budget) {
    if (progress.take(member)) {
      writer.write(member, progress.holder);
    } else if (progress.next_group < edit.groups_size()) {
      start_group(edit.groups(progress.next_group++), progress, update);
    } else {
      return true;
    }
  }
  return false;
}

void ServerTables::apply(wire::Delta delta, ConfigUpdate& update) {
  if (delta.has_region()) set_region(to_region(delta.region()), update);
  Progress progress(delta.live());
  std::size_t unlimited = SIZE_MAX;
  live_.edit(delta.live(), progress, unlimited, &update);
  if (delta.has_staged()) defer(delta.version(), &ServerTables::staged_, *delta.mutable_staged());
  if (delta.stage_end() == wire::Delta::COMMIT) {
    while (backlog()) work(SIZE_MAX, update);
    switch_to(std::move(staged_), update);
  }
  if (delta.stage_end() != wire::Delta::NONE) {
    backlog_.clear();
    staged_ = {};
  }
  if (delta.next_stage().ByteSizeLong() > 0) {
    wire::TableEdit first;
    *first.mutable_shape() = delta.next_stage();
    defer(delta.version(), &ServerTables::staged_, first);
  }
}

void ServerTables::load(wire::Delta chunk) {
  if (chunk.has_region()) region_ = to_region(chunk.region());
  if (chunk.has_live()) defer(chunk.version(), &ServerTables::live_, *chunk.mutable_live());
  if (chunk.has_staged()) defer(chunk.version(), &ServerTables::staged_, *chunk.mutable_staged());
}

void ServerTables::defer(ConfigVersion version, Table ServerTables::* table, wire::TableEdit& edit) {
  backlog_.push_back({version, table, std::move(edit)});
}

bool ServerTables::work(std::size_t budget, ConfigUpdate& update) {
  for (; !backlog_.empty(); backlog_.pop_front()) {
    Deferred& next = backlog_.front();
    if (!next.progress) next.progress.emplace(next.edit);
    Table& table = this->*next.table;
    if (table.addresses.prepare_some(next.progress->plan)) return true;
    const bool finished = table.edit(next.edit, *next.progress, budget, nullptr);
    if (!table.limits.empty()) update.expect_slot(static_cast<GroupId>(table.limits.size() - 1));
    if (!finished) break;
  }
  return false;
}

void ServerTables::replace_with(ServerTables next, ConfigUpdate& update) {
  check(!next.backlog(), "a snapshot is put to use only when it is whole");
  set_region(std::move(next.region_), update);
  switch_to(std::move(next.live_), update);
  staged_ = std::move(next.staged_);
  backlog_.clear();
}

void ServerTables::set_region(Region next, ConfigUpdate& update) {
  update.region_changed |= next != region_;
  region_ = std::move(next);
}

void ServerTables::switch_to(Table next, ConfigUpdate& update) {
  for (GroupId id = 1; id < std::max(live_.limits.size(), next.limits.size()); ++id) {
    if (live_.limits_at(id) != next.limits_at(id)) update.mark_switched(id);
  }
  live_ = std::move(next);
}

}  // namespace tidegate
