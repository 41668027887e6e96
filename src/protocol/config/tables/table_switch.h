#pragma once

#include <vector>

#include "config/tables/group_table.h"

namespace tidegate {

// Puts an import's table in force. Its addresses switch at once, but the limits of all groups would hold the
// loop for too long. So limits_between() are set ahead of the switch and the final ones after it, a few
// thousand at each call. Put `update` in force between calls.
class TableSwitch {
 public:
  // True once finish() has little left to do.
  [[nodiscard]] bool approach(GroupTable& live, const GroupTable& next, ConfigUpdate& update);

  // Leaves the old table in `next`.
  void finish(GroupTable& live, GroupTable& next, ConfigUpdate& update);

  void close_some(const GroupTable& live, ConfigUpdate& update);

  [[nodiscard]] bool approaching() const { return next_slot_ != kNoGroup; }
  [[nodiscard]] bool closing() const { return !approaching() && !later_.empty(); }

 private:
  GroupId next_slot_ = kNoGroup;
  std::vector<GroupId> renumbered_;  // Their limits change with the addresses.
  std::vector<GroupId> later_;       // Deleted, or freer than before.
};

}  // namespace tidegate
