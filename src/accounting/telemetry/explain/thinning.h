#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace tidegate::telemetry {

// Cuts a list of items with positive weights down to `limit`, so that any sum over it stays right on average.
// Heavy items stay as they are. Light ones are picked in proportion to their weight, and scaled up to stand
// for the rest. `phase` is a random number in [0, 1).
template <typename Item, typename Weigh, typename Scale>
void thin(std::vector<Item>& items, std::size_t limit, double phase, Weigh weigh, Scale scale) {
  if (items.size() <= limit) return;
  std::ranges::stable_sort(items, std::greater{}, weigh);
  double rest = 0;
  for (const Item& item : items) rest += weigh(item);
  std::size_t kept = 0;
  for (; kept + 1 < limit && weigh(items[kept]) * static_cast<double>(limit - kept) >= rest; ++kept) {
    rest -= weigh(items[kept]);
  }

  const double step = rest / static_cast<double>(limit - kept);
  double ahead = phase * step;
  for (std::size_t index = kept; index < items.size() && kept < limit; ++index) {
    const double weight = weigh(items[index]);
    ahead -= weight;
    if (ahead >= 0) continue;
    ahead += step;
    scale(items[kept++] = items[index], step / weight);
  }
  items.resize(kept);
}

}  // namespace tidegate::telemetry
