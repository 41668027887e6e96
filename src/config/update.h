#pragma once

#include <utility>
#include <vector>

#include "base/group.h"

namespace tidegate {

// What has changed for enforcement since it was last taken.
struct ConfigUpdate {
  std::vector<std::pair<GroupId, GroupLimits>> limits;  // In order. A deleted group has caps of zero.
  bool region_changed = false;
};

}  // namespace tidegate
