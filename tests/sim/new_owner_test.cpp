// A new owner, and servers that neither greet it nor fall silent at once.
#include <gtest/gtest.h>

#include "sim/random_plan.h"
#include "sim/sharing_story.h"
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// The flows are thin, so they live on the pool.
TEST(ScriptedNewOwner, DoesNotWaitOutTheGraceOfServersWhosePathsFailedWithTheOldOwner) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Story story(4800ms, seed);
    story.plan.scenario.servers = 8;
    story.plan.tolerated_dead = 1;
    story.script.set_cap(story.group, mbps(10));
    story.script.offer(story.group, {.end = kForever,
                                     .rate = mbps(20),
                                     .bytes = 1500,
                                     .pacing = scenario::Pacing::kPoisson,
                                     .servers = scenario::server_range(0, 8)});
    story.script.fault(1s, "kill", "owner");
    story.script.fault(1s, "degrade", "s0-1", "delay_ms=100 jitter_ms=50 loss=0.1");
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

TEST(ScriptedNewOwner, DoesNotWaitForTheGreetingOfAServerOnALossyPath) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(16, 5s, seed);
    region.offer(region.script.add_group("acme", mbps(10)), mbps(20), 1500, server_range(0, 15));
    region.script.fault(1s, "degrade", "s15", "delay_ms=12 jitter_ms=20 loss=0.2");
    region.script.fault(3s, "stop", "owner");
    EXPECT_LT(region.play().shortfall.total.shortfall() * 5, 0.13);
  }
}

// Two ballots of one owner that hold a flow's two caps; the hole that huge trains have left; and servers that
// lack the newest roster.
TEST(ScriptedNewOwner, CostsNoFloorInTheRecordedHandOvers) {
  for (const auto& [family, seed] :
       {std::pair(Family::kStorms, 944), {Family::kStorms, 1404}, {Family::kZones, 256}}) {
    for (const Violation& violation : simulate(random_plan(seed, family), {}).violations)
      ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

// Among so many full pools, one is always in debt.
TEST(ScriptedNewOwner, GetsItsShardsBackSoonThoughTheirCapsAreFull) {
  Sharers region(8, 10s);
  region.plan.conditions.shards.count = 3;
  for (int i = 0; i < 36; ++i) {
    const std::uint32_t group = region.script.add_group("g" + std::to_string(i), mbps(5));
    region.offer(group, mbps(6), 1500, server_range(0, 8));
  }
  region.script.fault(1s, "pause", "a0");
  region.script.fault(1400ms, "resume", "a0");
  double returned_at = 0;
  const auto watch = [&](std::string_view line) {
    if (line.find("a0 owns the slices") != std::string_view::npos) returned_at = std::stod(std::string(line));
  };
  for (const Violation& violation : simulate(region.plan, {}, {.write = watch}).violations)
    ADD_FAILURE() << violation.detail;
  EXPECT_GT(returned_at, 1.4);
  EXPECT_LT(returned_at, 1.4 + 5);
}

// One of 160 such runs, with losses of 2 and 5%, missed.
TEST(ScriptedNewOwner, KnownIssueGetsBusyShardsBackWithoutCostingTheFloor) {
  Sharers region(8, 6s, 34);
  region.plan.conditions.shards.count = 3;
  region.plan.conditions.delay = 3ms;
  region.plan.conditions.jitter = 2ms;
  region.plan.conditions.loss = 0.05;
  for (int i = 0; i < 6; ++i) {
    const std::uint32_t group = region.script.add_group("g" + std::to_string(i), mbps(10));
    region.offer(group, mbps(12), i % 2 == 0 ? 1500 : 8900, server_range(0, 8));
  }
  region.script.fault(1s, "pause", "a0");
  region.script.fault(1400ms, "resume", "a0");
  double moved_at = 0;
  const auto watch = [&](std::string_view line) {
    if (line.find("more than its part") != std::string_view::npos) moved_at = std::stod(std::string(line));
  };
  const std::vector<Violation> violations = simulate(region.plan, {}, {.write = watch}).violations;
  for (const Violation& violation : violations)
    EXPECT_NEAR(to_seconds(violation.at) + 0.5, moved_at, 0.5)
        << "no move is in its second: " << violation.detail;
  known_issue::fails("moving-shards-cost-the-floor", [&] {
    for (const Violation& violation : violations) ADD_FAILURE() << violation.detail;
  });
}

}  // namespace
}  // namespace tidegate::sim
