#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "scenario/zones.h"

namespace tidegate::audit {

// How many dead servers a region tolerates, as the manual states it. It shares no code with the servers.
struct Tolerance {
  std::uint32_t dead = 0;   // K, of the roster or of each zone.
  std::uint16_t zones = 0;  // Unless zero, a minority of so many zones may be dead as well.

  // Whether the servers that are marked, by number, may go above their even shares...
  [[nodiscard]] bool can_vouch(const std::vector<bool>& marked) const {
    return holds_in_most_zones(marked, [this](std::size_t in, std::size_t /*out*/) { return in > dead; });
  }

  // ...and whether they may take even shares without allocators.
  [[nodiscard]] bool can_pledge(const std::vector<bool>& marked) const {
    return holds_in_most_zones(marked, [this](std::size_t /*in*/, std::size_t out) { return out <= dead; });
  }

 private:
  [[nodiscard]] bool holds_in_most_zones(const std::vector<bool>& marked, const auto& holds) const {
    std::vector<std::pair<std::size_t, std::size_t>> counts(std::max<std::size_t>(1, zones));
    for (std::size_t server = 0; server < marked.size(); ++server) {
      const NodeId id = server_id(static_cast<std::uint16_t>(server));
      auto& [in, out] = counts[scenario::zone_number(id, marked.size(), counts.size())];
      ++(marked[server] ? in : out);
    }
    const auto is_met = [&](const auto& count) { return holds(count.first, count.second); };
    return 2 * std::ranges::count_if(counts, is_met) > std::ssize(counts);
  }
};

}  // namespace tidegate::audit
