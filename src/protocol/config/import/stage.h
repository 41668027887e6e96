#pragma once

#include <cstdint>
#include <vector>

#include "config/state/catalog.h"

namespace tidegate {

// The groups that an import under way will leave.
//
// A name has the same slot here as among the live groups, so a group keeps its meters and slices across the
// switch. A stage first takes the imported groups, and then carries over the other live ones in order of
// slot. A live change to a group that has been carried over is made to the stage too. If the import replaces
// everything, the same walk records the others' departures instead.
struct Stage {
  ConfigVersion id = 0;
  bool replace = false;
  std::int64_t last_step_unix_ms = 0;  // kUntimed, unless an earlier release began it.
  GroupId carried_below = 0;           // Zero until the carrying starts, and kMaxGroups after it.
  GroupId departed_below = 0;
  std::vector<bool> imported;  // By GroupId.
  Catalog catalog;
  wire::ImportSource source = wire::UNSTATED_SOURCE;
  std::vector<bool> states_protection;  // By GroupId. Other imported groups follow the live one's.
  std::uint32_t kept_terms = 0;         // Of quotas, in which all imported groups follow the live ones.
  ConfigVersion last_step = 0;          // Only for a StageWatch, so a snapshot lacks it.
  bool walks_on = false;                // The last step asked for another. Only for ImportDoubts, likewise.

  [[nodiscard]] bool is_imported(GroupId slot) const { return slot < imported.size() && imported[slot]; }
  [[nodiscard]] bool has_own_protection(GroupId slot) const {
    return slot < states_protection.size() && states_protection[slot];
  }
};

}  // namespace tidegate
