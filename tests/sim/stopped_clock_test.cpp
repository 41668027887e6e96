// Virtual machines that are paused with their clocks.
#include <gtest/gtest.h>

#include "lease/terms.h"
#include "sim/story.h"

namespace tidegate::sim {
namespace {

using enum Mishap::Kind;

TEST(ScriptedStoppedClock, AServerThatWakesLeaksNothing) {
  for (const Duration pause : {50ms, 250ms, 450ms, 900ms, 1500ms}) {
    SCOPED_TRACE(to_seconds(pause));
    Story story(7s);
    story.plan.conditions.clocks_stop_out_of_reach = true;
    story.flood({0, 1});
    story.mishap(2s, kStoppedClock, "s0", pause);
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

// Stops of 20 to 400 ms, again and again, between turns and within batches. The trains of the pooled cap
// are 1.8% of a second each, and the other cap is on two slices that are above the even share.
class ShortStops : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ShortStops, LeakNothingOfTokensOrSlices) {
  Story story(14s, GetParam());
  auto& random = story.script.random();
  story.plan.conditions.clocks_stop_out_of_reach = true;
  story.plan.conditions.delay = GetParam() % 3 == 0 ? 5ms : 50us;
  story.plan.conditions.loss = GetParam() % 4 == 0 ? 0.02 : 0;
  story.flood({0, 1});
  story.script.offer(story.script.add_group("bursty", scenario::mbps(30)),
                     {.end = kForever,
                      .rate = scenario::mbps(39),
                      .bytes = 1500,
                      .pacing = scenario::Pacing::kBurst,
                      .burst = 45,
                      .servers = {0, 2}});
  for (Duration at = 2s; at < 13s; at += 2s) {
    story.mishap(at + 1ms * random.below(100), random.chance(0.5) ? kStoppedClock : kStoppedClockInBatch,
                 "s0", 1ms * (20 + random.below(random.chance(0.7) ? 160 : 380)));
  }
  EXPECT_LE(story.play().worst_strict_window.value, 1.0025);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShortStops, testing::Range<std::uint64_t>(1, 13));

TEST(ScriptedStoppedClock, AServerThatCarriesAGroupAloneGetsItBack) {
  Story story(7s);
  story.flood({0});
  story.mishap(2s, kStoppedClock, "s0", 1500ms);
  story.expect_floor_owed_and_kept_to_the_end();
}

// It has half of the cap for a lease's length, and a quarter through the grace.
TEST(ScriptedStoppedClock, AServerThatWakesCutOffLeaksNoMoreThanItsLeaseAndGrace) {
  Story story(8s);
  story.plan.conditions.clocks_stop_out_of_reach = true;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0");
  story.mishap(2s, kStoppedClock, "s0", 2s);
  const double worst = simulate(story.plan, {}).report.worst_strict_window.value;
  EXPECT_GT(worst, 1.1);
  EXPECT_LT(worst, 1.01 + 0.5 * to_seconds(kLeaseLength) + 0.25 * to_seconds(kGraceLength));
}

// The servers go headless meanwhile, and the replicas wake with vouches that seem to be in force.
TEST(ScriptedStoppedClock, ReplicasThatWakeLeakNothing) {
  for (const std::string_view replicas : {"leader", "followers", "a0-2"}) {
    SCOPED_TRACE(replicas);
    Story story(9s);
    story.flood({0});
    story.flood({1, 2, 3}, 3s);
    story.mishap(2s, kStoppedClock, replicas, 3s);
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

}  // namespace
}  // namespace tidegate::sim
