#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "config/state/machine.h"

namespace tidegate {

struct NetworkHolder {
  std::string address;  // With its network.
  std::string group;
};

// For someone who left out the network: the groups that have `asked` on some network, besides its own.
[[nodiscard]] inline std::vector<NetworkHolder> holders_on_networks(const ConfigMachine& config,
                                                                    const Prefix& asked) {
  std::vector<NetworkHolder> others;
  if (!asked.base.scope.is_plain()) return others;
  const std::vector<GroupPtr> own = config.holders_of(config.as_held(asked));
  for (const Prefix& place : config.on_networks(asked)) {
    for (const GroupPtr& group : config.holders_of(config.as_held(place))) {
      if (std::ranges::count(own, group) == 0) others.push_back({to_string(place), group->name});
    }
  }
  return others;
}

// Words to put after "X is in no group", for the same reader. Mostly none.
[[nodiscard]] inline std::string hint_at_network(const ConfigMachine& config, const Prefix& asked) {
  if (!asked.base.scope.is_plain() || !config.has_members_on_networks()) return "";
  std::string holders;
  for (const auto& [address, group] : holders_on_networks(config, asked))
    holders.append(holders.empty() ? "" : ", ").append(address).append(" is in ").append(group);
  return " unless it is on a VXLAN network (" +
         (holders.empty() ? "ask as in " + to_string(asked) + "@7" : holders) + ")";
}

}  // namespace tidegate
