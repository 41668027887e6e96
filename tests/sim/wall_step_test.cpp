// Wall clocks that are set ahead, on control paths with a round trip of 40 ms.
#include <gtest/gtest.h>

#include "sim/story.h"

namespace tidegate::sim {
namespace {

class WallStep : public testing::TestWithParam<std::size_t> {
 protected:
  WallStep() {
    story.plan.conditions.delay = 20ms;
    story.plan.conditions.workers.count = GetParam();
    story.flood({0, 1, 2, 3});
  }

  Story story{6s};
};

TEST_P(WallStep, CostsNoSecondItsFloor) {
  story.mishap(4s, Mishap::Kind::kWallStep, "s0-3", 0s);
  story.expect_floor_owed_and_kept_to_the_end();
}

// Some of them find a worker with packets in hand.
TEST_P(WallStep, CostsAnEvenShareOnlyTheTimeToProveItAnew) {
  story.plan.scenario.duration = 20s;
  story.script.fault(500ms, "kill", "a0-2");
  for (Duration at = 3s; at < 19s; at += 1213ms) story.mishap(at, Mishap::Kind::kWallStep, "s0-3", 0s);
  const audit::Report report = story.play();
  ASSERT_EQ(report.unleased.size(), 4);
  for (const audit::UnleasedSpell& spell : report.unleased)
    EXPECT_GE(spell.poorest_calm_second.value_or(0), 0.9);
}

// On thin even shares, packets are held for nearly as long as they may be.
TEST_P(WallStep, ItsWaitComesOffThePacketsHolds) {
  story.plan.scenario.duration = 12s;
  story.plan.scenario.servers = 24;
  story.plan.conditions.delay = 24ms;
  story.script.offer(story.script.add_group("thin", scenario::mbps(10)),
                     {.end = kForever,
                      .rate = scenario::mbps(40),
                      .bytes = 9000,
                      .pacing = scenario::Pacing::kPoisson,
                      .servers = scenario::server_range(0, 24)});
  story.script.fault(500ms, "kill", "a0-2");
  for (Duration at = 3s; at < 11s; at += 1213ms) story.mishap(at, Mishap::Kind::kWallStep, "s0-23", 0s);
  EXPECT_EQ(simulate(story.plan, {}).report.delays.overdue, 0);
}

INSTANTIATE_TEST_SUITE_P(Workers, WallStep, testing::Values(0, 4));

}  // namespace
}  // namespace tidegate::sim
