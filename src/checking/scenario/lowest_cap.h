#pragma once

#include "scenario/scenario.h"

namespace tidegate::scenario {

// The lowest of `lowest` and every cap that the scenario sets.
[[nodiscard]] Rate lowest_cap(const Scenario& scenario, Rate lowest);

}  // namespace tidegate::scenario
