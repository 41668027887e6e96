#include "config/server_tables.h"

#include <algorithm>
#include <utility>

#include "config/fleet.h"
#include "config/group.h"
#include "config/members.h"

namespace tidegate {

void ServerTables::Table::edit(const wire::TableEdit& edit, ConfigUpdate* update) {
  std::string_view removed = edit.removed();
  while (const auto member = take_member(removed)) addresses.erase(*member);
  for (const wire::GroupEdit& group : edit.groups()) {
    const GroupId id = group.id();
    if (id == kNoGroup || id >= kMaxGroups) continue;
    if (id >= limits.size()) limits.resize(id + 1);
    const GroupLimits next = limits_of(group, group.serial());
    if (std::exchange(limits[id], next) != next && update != nullptr) update->limits.emplace_back(id, next);
    std::string_view added = group.added();
    while (const auto member = take_member(added)) addresses.insert(*member, id);
  }
}

void ServerTables::apply(const wire::Delta& delta, ConfigUpdate* update) {
  if (delta.has_region()) set_region(to_region(delta.region()), update);
  live_.edit(delta.live(), update);
  staged_.edit(delta.staged(), nullptr);
  if (delta.stage_end() == wire::Delta::COMMIT) switch_to(std::move(staged_), update);
  if (delta.stage_end() != wire::Delta::NONE) staged_ = {};
}

void ServerTables::replace_with(ServerTables next, ConfigUpdate& update) {
  set_region(std::move(next.region_), &update);
  switch_to(std::move(next.live_), &update);
  staged_ = std::move(next.staged_);
}

void ServerTables::set_region(Region next, ConfigUpdate* update) {
  if (update != nullptr && next != region_) update->region_changed = true;
  region_ = std::move(next);
}

void ServerTables::switch_to(Table next, ConfigUpdate* update) {
  for (GroupId id = 1; update != nullptr && id < std::max(live_.limits.size(), next.limits.size()); ++id) {
    if (live_.limits_at(id) != next.limits_at(id)) update->limits.emplace_back(id, next.limits_at(id));
  }
  live_ = std::move(next);
}

}  // namespace tidegate
