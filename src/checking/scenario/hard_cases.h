#pragma once

#include <vector>

#include "scenario/cases.h"

namespace tidegate::scenario {

// Traffic with no fault in it that has broken the floor, or bought it with a long queue. Each case draws its
// numbers from the scenario's seed, and has a region of its own for case_alone().
[[nodiscard]] std::vector<Case> hard_cases();

}  // namespace tidegate::scenario
