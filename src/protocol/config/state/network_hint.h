#pragma once

#include <string>

#include "config/state/machine.h"

namespace tidegate {

// Words to put after "X is in no group", for someone who may have left out its network. Mostly none.
[[nodiscard]] inline std::string hint_at_network(const ConfigMachine& config, const Prefix& asked) {
  if (!asked.base.scope.is_plain() || !config.has_members_on_networks()) return "";
  return " unless it is on a VXLAN network (ask as in " + to_string(asked) + "@7)";
}

}  // namespace tidegate
