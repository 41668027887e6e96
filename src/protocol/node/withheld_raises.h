#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "config/state/revision.h"
#include "datapath/gate_table.h"

namespace tidegate {

// Puts a table's limits in force, but for the raises that may have been undone since.
//
// A server that no majority feeds must take a peer's version, which may hold a cut, and may be long out of
// date. Invariant: a group's cap rises only while the server is known to lack no change.
class WithheldRaises {
 public:
  enum class Table : std::uint8_t {
    kCurrent,
    kInDoubt,      // Caps only fall.
    kProvisional,  // In doubt, and on the way to another version. Caps stay, as a cut may be undone too.
  };

  explicit WithheldRaises(GateTable& gates) : gates_(gates) {}

  void set_limits(Instant now, GroupId slot, const GroupLimits& limits, Table table) {
    const GroupLimits& before = gates_.limits(slot);
    GroupLimits next = limits;
    if (table != Table::kCurrent && before.serial == limits.serial && !before.shadow) {
      std::ranges::transform(before.caps, limits.caps, next.caps.begin(), [&](Rate old_cap, Rate cap) {
        return table == Table::kProvisional ? old_cap : std::min(old_cap, cap);
      });
    }
    if (table != Table::kCurrent && keeps_shadow_setting(before, limits, table)) {
      // The caps that come with one setting are not meant for the other.
      next.shadow = !limits.shadow;
      next.caps = before.serial == limits.serial && before.shadow == next.shadow
                      ? before.caps
                      : std::array{kUnlimited, kUnlimited};
    }
    if (next != limits) slots_.insert(slot);
    gates_.set_limits(now, slot, next);
  }

  // Lowers the caps to those of a later version than the table's.
  void cut_early(Instant now, GroupId slot, const GroupLimits& coming) {
    GroupLimits limits = gates_.limits(slot);
    if (limits.serial == 0 || limits.serial != coming.serial || coming.caps[0] == Rate{}) return;
    if (limits.shadow || coming.shadow) return;
    limits.caps = coming.caps;
    set_limits(now, slot, limits, Table::kInDoubt);
    slots_.insert(slot);
  }

  // Call it before a version is shown, and once the table is current. `source.limits(slot)` gives the
  // table's.
  void review(Instant now, const auto& source, Table table) {
    const absl::btree_set<GroupId> slots = std::exchange(slots_, {});
    for (const bool of_ceilings : {false, true}) {
      for (const GroupId slot : slots) {
        if (const GroupLimits limits = source.limits(slot); (limits.parent != kNoGroup) == of_ceilings)
          set_limits(now, slot, limits, table);
      }
    }
  }

  [[nodiscard]] bool any() const { return !slots_.empty(); }

  // For the server's next process, which finds only the table's limits.
  [[nodiscard]] wire::TableEdit save() const {
    wire::TableEdit saved;
    for (const GroupId slot : slots_) append_limits(slot, gates_.limits(slot), saved);
    return saved;
  }

  void resume(Instant now, const auto& source, const wire::TableEdit& saved) {
    for (const wire::GroupEdit& group : saved.groups()) {
      GroupLimits limits = limits_of(group, group.serial());
      limits.parent = group.parent();
      if (gates_.limits(group.id()).serial != limits.serial) continue;
      gates_.set_limits(now, group.id(), limits);
      slots_.insert(group.id());
    }
    review(now, source, Table::kInDoubt);
  }

 private:
  // A switch to shadow is a raise. A ceiling goes by its group.
  [[nodiscard]] bool keeps_shadow_setting(const GroupLimits& before, const GroupLimits& limits,
                                          Table table) const {
    if (limits.parent != kNoGroup) {
      const GroupLimits& group = gates_.limits(limits.parent);
      return group.serial != 0 && group.shadow != limits.shadow;
    }
    return before.serial == limits.serial && before.shadow != limits.shadow &&
           (limits.shadow || table == Table::kProvisional);
  }

  GateTable& gates_;
  absl::btree_set<GroupId> slots_;  // Their caps in force may differ from the table's.
};

}  // namespace tidegate
