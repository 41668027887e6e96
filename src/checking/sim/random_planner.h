#pragma once

#include <cstdint>

#include "policy/plan.h"

namespace tidegate::sim {

// A planner that proposes at random, to show that no policy can pass a cap. The seed picks its manner: always
// absurd, as greedy as makes any sense, or the real planner with lapses. Its chance comes from the situation.
[[nodiscard]] Planner random_planner(std::uint64_t seed);

}  // namespace tidegate::sim
