#include "base/spread.h"

#include <algorithm>
#include <random>
#include <span>

namespace tidegate {
namespace {

// The first, and one from each further stretch. The draws are the same in every process.
void pick_within(std::span<const Placed> zone, std::size_t count, std::vector<NodeId>& picked) {
  std::mt19937 random(count);
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t first = i * zone.size() / count;
    const std::size_t length = (i + 1) * zone.size() / count - first;
    picked.push_back(zone[i == 0 ? 0 : first + random() % length].id);
  }
}

}  // namespace

std::vector<NodeId> pick_spread(std::vector<Placed> nodes, std::size_t count) {
  count = std::min(count, nodes.size());
  std::ranges::stable_sort(nodes, {}, &Placed::zone);
  std::vector<NodeId> picked;
  for (auto zone = nodes.begin(); zone != nodes.end();) {
    const auto end = std::ranges::upper_bound(nodes, zone->zone, {}, &Placed::zone);
    const std::size_t due = static_cast<std::size_t>(end - nodes.begin()) * count / nodes.size();
    pick_within({zone, end}, due - picked.size(), picked);
    zone = end;
  }
  std::ranges::sort(picked);
  return picked;
}

}  // namespace tidegate
