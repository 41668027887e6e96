#pragma once

#include <string_view>

#include "sim/plan.h"

namespace tidegate::sim {

inline constexpr std::string_view kOwedCheck = "owed";

// Reports the emptiest second of the world's packets, if it holds less than is owed.
void check_owed(const Owed& owed, const scenario::Scenario& scenario, World& world);

}  // namespace tidegate::sim
