// Random schedules in which a burst came back as a hole, a second later.
#include <gtest/gtest.h>

#include "sim/random_plan.h"
#include "sim/simulation.h"

namespace tidegate::sim {
namespace {

class Holes : public testing::TestWithParam<std::pair<Family, std::uint64_t>> {};

TEST_P(Holes, CostNoFloor) {
  for (const Violation& violation : simulate(random_plan(GetParam().second, GetParam().first), {}).violations)
    ADD_FAILURE() << violation.check << ": " << violation.detail;
}

INSTANTIATE_TEST_SUITE_P(AfterAPoolsLongQueue, Holes,
                         testing::Values(std::pair(Family::kStorms, 31'000'861),
                                         std::pair(Family::kStorms, 259),
                                         std::pair(Family::kLoads, 63'000'132),
                                         std::pair(Family::kCeilings, 33'000'203)));

// Smooth traffic fills a cap or a ceiling, beside huge trains to another address.
INSTANTIATE_TEST_SUITE_P(AfterAHugeTrain, Holes,
                         testing::Values(std::pair(Family::kShapes, 43), std::pair(Family::kShapes, 223),
                                         std::pair(Family::kShapes, 271), std::pair(Family::kShapes, 559)));

}  // namespace
}  // namespace tidegate::sim
