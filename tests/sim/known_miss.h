#pragma once

#include <algorithm>
#include <set>

#include "sim/simulation.h"
#include "support/known_issue.h"

// Expected failures of a floor. Each has a bound, so that it cannot grow unseen.
namespace tidegate::sim {

inline constexpr double kFloor = 0.9;

// Plays a plan in which only `checks` may fail. Returns the share of the deepest miss, or kFloor without one.
inline double deepest_miss(const Plan& plan, const std::set<std::string_view>& checks) {
  double least = kFloor;
  for (const Violation& violation : simulate(plan, {}).violations) {
    EXPECT_TRUE(checks.contains(violation.check)) << violation.check << ": " << violation.detail;
    least = std::min(least, kFloor * violation.part_of_floor);
  }
  return least;
}

inline void expect_known_miss(std::string_view bug, double share, double at_worst) {
  EXPECT_GE(share, at_worst) << bug << " has become worse";
  known_issue::fails(bug, [&] { EXPECT_GE(share, kFloor); });
}

}  // namespace tidegate::sim
