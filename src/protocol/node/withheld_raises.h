#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <utility>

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
    for (const GroupId slot : std::exchange(slots_, {})) set_limits(now, slot, source.limits(slot), table);
  }

 private:
  GateTable& gates_;
  absl::btree_set<GroupId> slots_;  // Their caps in force may differ from the table's.
};

}  // namespace tidegate
