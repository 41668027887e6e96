#include "config/server_tables.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/check.h"
#include "config/fleet.h"
#include "config/members.h"

namespace tidegate {

bool ServerTables::Table::edit(const wire::TableEdit& edit, Progress& progress, std::size_t& budget,
                               ConfigUpdate* update) {
  for (; budget > 0; --budget) {
    if (const auto member = take_member(progress.members)) {
      progress.holder == kNoGroup ? addresses.erase(*member) : addresses.insert(*member, progress.holder);
      continue;
    }
    if (progress.next_group == edit.groups_size()) return true;
    const wire::GroupEdit& group = edit.groups(progress.next_group++);
    const GroupId id = group.id();
    progress.members = {};
    if (id == kNoGroup || id >= kMaxGroups) continue;
    if (id >= limits.size()) limits.resize(id + 1);
    const GroupLimits next = limits_of(group, group.serial());
    if (std::exchange(limits[id], next) != next && update != nullptr) update->limits.emplace_back(id, next);
    progress.members = group.added();
    progress.holder = id;
  }
  return false;
}

void ServerTables::apply(wire::Delta delta, ConfigUpdate& update) {
  if (delta.has_region()) set_region(to_region(delta.region()), update);
  Progress progress{delta.live().removed()};
  std::size_t unlimited = SIZE_MAX;
  live_.edit(delta.live(), progress, unlimited, &update);
  if (delta.has_staged()) defer(delta.version(), &ServerTables::staged_, *delta.mutable_staged());
  if (delta.stage_end() == wire::Delta::NONE) return;
  if (delta.stage_end() == wire::Delta::COMMIT) {
    work(SIZE_MAX);
    switch_to(std::move(staged_), update);
  }
  backlog_.clear();
  staged_ = {};
}

void ServerTables::load(wire::Delta chunk) {
  if (chunk.has_region()) region_ = to_region(chunk.region());
  if (chunk.has_live()) defer(chunk.version(), &ServerTables::live_, *chunk.mutable_live());
  if (chunk.has_staged()) defer(chunk.version(), &ServerTables::staged_, *chunk.mutable_staged());
}

void ServerTables::defer(ConfigVersion version, Table ServerTables::* table, wire::TableEdit& edit) {
  backlog_.push_back({version, table, std::move(edit)});
}

void ServerTables::work(std::size_t budget) {
  for (; !backlog_.empty(); backlog_.pop_front()) {
    Deferred& next = backlog_.front();
    if (!next.progress) next.progress = {next.edit.removed()};
    if (!(this->*next.table).edit(next.edit, *next.progress, budget, nullptr)) return;
  }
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
    if (live_.limits_at(id) != next.limits_at(id)) update.limits.emplace_back(id, next.limits_at(id));
  }
  live_ = std::move(next);
}

}  // namespace tidegate
