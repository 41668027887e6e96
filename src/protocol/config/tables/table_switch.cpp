#include "config/tables/table_switch.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

// A call takes a server about a millisecond.
constexpr std::size_t kChangesPerCall = 4'096;
constexpr std::size_t kComparisonsPerChange = 8;

}  // namespace

bool TableSwitch::approach(GroupTable& live, const GroupTable& next, ConfigUpdate& update) {
  const std::size_t end = std::max(live.slots(), next.slots());
  next_slot_ = std::max<GroupId>(next_slot_, 1);
  for (std::size_t cost = 0; next_slot_ < end; ++next_slot_, ++cost) {
    if (cost >= kChangesPerCall * kComparisonsPerChange) return false;
    const GroupLimits before = live.limits(next_slot_);
    const GroupLimits after = next.limits(next_slot_);
    if (before == after) continue;
    // A slot keeps its customer across an import (see Stage), though a restore may change the serial.
    GroupLimits as_numbered = after;
    const bool is_renumbered = before.serial != 0 && after.serial != 0 && before.serial != after.serial;
    if (is_renumbered) as_numbered.serial = before.serial;
    const GroupLimits between = limits_between(before, as_numbered);
    if (between != after) (is_renumbered ? renumbered_ : later_).push_back(next_slot_);
    if (between == before) continue;
    live.set_limits(next_slot_, between, &update);
    cost += kComparisonsPerChange;
  }
  return true;
}

void TableSwitch::finish(GroupTable& live, GroupTable& next, ConfigUpdate& update) {
  while (!approach(live, next, update)) {
  }
  next_slot_ = kNoGroup;
  live.replace_with(next);
  update.renumbered = std::exchange(renumbered_, {});
  for (const GroupId slot : update.renumbered) update.set_limits(slot, live.limits(slot));
  close_some(live, update);
}

void TableSwitch::close_some(const GroupTable& live, ConfigUpdate& update) {
  for (std::size_t count = 0; closing() && count < kChangesPerCall; ++count, later_.pop_back())
    update.set_limits(later_.back(), live.limits(later_.back()));
}

}  // namespace tidegate
