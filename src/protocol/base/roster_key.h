#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/region.h"

namespace tidegate {

// All that a count of servers rests on. The roster's number alone is not enough: at level 1, a recovery from
// old disks gives it again.
struct RosterKey {
  std::uint64_t version = 0;
  std::vector<RegionLimits> limits;
  std::vector<std::pair<NodeId, std::string>> servers;  // With their zones, if those count.

  RosterKey() = default;  // Equal to no region's.
  explicit RosterKey(const Region& region) : version(region.roster_version), limits(region.obeyed_limits()) {
    const bool counts_zones = !region.zones.empty() || !region.coming_limits().zones.empty();
    for (const RosterEntry& server : region.servers)
      servers.emplace_back(server.id, counts_zones ? server.zone : "");
  }

  bool operator==(const RosterKey&) const = default;
};

}  // namespace tidegate
