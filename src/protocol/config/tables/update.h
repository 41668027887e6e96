#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/group.h"

namespace tidegate {

// The same slot, while nothing may pass it.
[[nodiscard]] inline GroupLimits blocked(const GroupLimits& limits) {
  return {.caps = {kBlocked, kBlocked}, .serial = limits.serial, .parent = limits.parent};
}

// What has changed for enforcement since it was last taken.
class ConfigUpdate {
 public:
  bool region_changed = false;
  bool heavy = false;  // A replica has applied a heavy change, and the next may be waiting to hear of that.

  // What is no longer needed, and would take an event loop too long to free.
  std::vector<std::shared_ptr<const void>> spent;

  // Limits in changes that have been fetched and are not in force yet. A lower cap need not wait.
  std::vector<std::pair<GroupId, GroupLimits>> coming_cuts;

  // In order, the slots whose groups stay, and only get another serial.
  std::vector<GroupId> renumbered;

  // A deleted group has caps of zero.
  void set_limits(GroupId id, const GroupLimits& limits) { limits_.emplace_back(id, limits); }

  // For a switch of all groups, whose limits would take too long to copy: they are looked up afterwards.
  void mark_switched(GroupId id) {
    if (id >= switched_.size()) switched_.resize(2 * std::size_t{id});
    switched_[id] = true;
    next_switched_ = 1;
  }

  // Says that a switch will use the slots up to this one, so that room can be made for them a little at a
  // time.
  void expect_slot(GroupId id) { expected_slot_ = std::max(expected_slot_, id); }

  // Does the first millisecond or so of apply(), if that would take longer. False if it has done nothing.
  [[nodiscard]] bool apply_some(const auto& source, const auto& set) {
    constexpr GroupId kSlotsAtOnce = 8'192;
    if (region_changed || switched_.size() <= next_switched_ + kSlotsAtOnce) return false;
    for (const auto& [id, limits] : std::exchange(limits_, {})) set(id, limits);
    for (const GroupId end = next_switched_ + kSlotsAtOnce; next_switched_ < end; ++next_switched_) {
      if (switched_[next_switched_]) set(next_switched_, source.limits(next_switched_));
    }
    return true;
  }

  // Calls `set(id, limits)` for each change, in order. It may also repeat a slot's present limits.
  // `source.limits(id)` must give those.
  void apply(const auto& source, const auto& set) const {
    for (const auto& [id, limits] : limits_) set(id, limits);
    for (GroupId id = next_switched_; id < switched_.size(); ++id) {
      if (switched_[id]) set(id, source.limits(id));
    }
    if (expected_slot_ != kNoGroup && source.limits(expected_slot_) == GroupLimits{})
      set(expected_slot_, GroupLimits{});
  }

 private:
  std::vector<std::pair<GroupId, GroupLimits>> limits_;
  std::vector<bool> switched_;  // By GroupId.
  GroupId next_switched_ = 1;   // Those below have been applied.
  GroupId expected_slot_ = kNoGroup;
};

}  // namespace tidegate
