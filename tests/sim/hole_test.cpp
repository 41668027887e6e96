// Random schedules in which a burst came back as a hole, a second later.
#include <gtest/gtest.h>

#include "sim/random_plan.h"
#include "sim/sharing_story.h"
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

// Backlogs leave in bursts as the paths heal.
TEST(HolesAfterAFault, CostNoFloorOfThinTraffic) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    const std::uint16_t servers = seed % 2 == 0 ? 4 : 18;
    Sharers region(servers, 6s, seed);
    region.offer(region.script.add_group("acme", mbps(10)), mbps(seed % 4 < 2 ? 11 : 24),
                 servers == 4 ? 1500 : 9000, server_range(0, servers));
    region.plan.conditions.delay = servers == 4 ? 10ms : 500us;
    region.plan.conditions.timer_lateness = 2ms;
    const std::string all = scenario::server_names(server_range(0, servers));
    region.script.fault(1s, "degrade", all, "delay_ms=22 jitter_ms=69 loss=0.1");
    region.script.fault(1300ms + 10ms * seed, "heal");
    region.expect_floor_above(0.9);
  }
}

}  // namespace
}  // namespace tidegate::sim
