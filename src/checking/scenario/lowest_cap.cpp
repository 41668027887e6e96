#include "scenario/lowest_cap.h"

#include <algorithm>

namespace tidegate::scenario {

Rate lowest_cap(const Scenario& scenario, Rate lowest) {
  for (const Group& group : scenario.groups) {
    lowest = std::min(lowest, std::ranges::min(group.limits.caps));
    for (const Ceiling& ceiling : group.ceilings) lowest = std::min(lowest, std::ranges::min(ceiling.caps));
  }
  for (const Event& event : scenario.events) {
    if (const auto* const change = std::get_if<Change>(&event.what)) {
      for (const std::optional<Rate>& cap : change->caps) lowest = std::min(lowest, cap.value_or(lowest));
    }
  }
  return lowest;
}

}  // namespace tidegate::scenario
