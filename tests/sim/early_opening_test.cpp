// The owner goes out of reach together with a third of the servers.
#include <gtest/gtest.h>

#include "sim/story.h"
#include "sim/trial.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

// Twelve servers. At kCutAt, the owner and s0-3 are cut off from the others, but not from each other.
struct SplitRegion : Story {
  SplitRegion(Duration length, std::uint64_t seed) : Story(length, seed) {
    plan.scenario.servers = 12;
    plan.tolerated_dead = 1;
    script.set_cap(group, mbps(10));
  }

  void offer(Rate rate, std::uint16_t first, std::uint16_t count, Duration from = 0s) {
    script.offer(group, {.start = from,
                         .end = kForever,
                         .rate = rate,
                         .bytes = 1500,
                         .pacing = scenario::Pacing::kPoisson,
                         .servers = scenario::server_range(first, count)});
  }

  void split() { script.fault(kCutAt, "partition", "owner s0-3"); }

  static constexpr Duration kCutAt = 3s;
};

TEST(ScriptedEarlyOpening, ThinFlowsLoseUnderHalfASecondWithAZone) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(seed);
    SplitRegion story(5s, seed);
    story.offer(mbps(15), 4, 8);
    story.split();
    EXPECT_LT(story.play().watched.at(0).loss.shortfall() * 5, 0.5);
  }
}

// Both sides flood. Each seed has another mix of what the old owner's side holds, and of when it returns.
void play_live_zone(std::uint64_t seed, bool random_planner, std::uint16_t zones = 0) {
  SCOPED_TRACE(seed);
  constexpr Duration kCutAt = SplitRegion::kCutAt;
  SplitRegion story(4500ms, seed);
  story.plan.conditions.random_planner = random_planner;
  story.plan.scenario.zones = zones;
  if (seed % 4 >= 2) story.plan.conditions.shards.count = 4;
  if (seed % 3 == 0) story.offer(mbps(20), 0, 1);                                // A large slice.
  if (seed % 3 == 1) story.offer(mbps(12), 0, 4);                                // Tokens.
  if (seed % 3 == 2) story.offer(mbps(200), 0, 4, kCutAt + 20ms * (seed % 11));  // Savings, and then debts.
  story.offer(mbps(40), 4, 8, kCutAt);
  if (seed % 5 == 3) story.mishap(kCutAt, Mishap::Kind::kStoppedClock, "owner", 20ms * (1 + seed % 13));
  if (seed % 5 == 4) story.mishap(kCutAt, Mishap::Kind::kStoppedClock, "s4", 40ms * (1 + seed % 13));
  story.split();
  if (seed % 2 == 0) story.script.fault(kCutAt + 150ms + 50ms * (seed % 7), "heal");
  // A trial asks no floor of the random planner.
  const std::vector<Violation> violations =
      random_planner ? run_trial(story.plan).violations : simulate(story.plan, {}).violations;
  for (const Violation& violation : violations) ADD_FAILURE() << violation.check << ": " << violation.detail;
}

TEST(ScriptedEarlyOpening, KeepsTheCapWhileTheOldOwnersSideLivesAndFloods) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) play_live_zone(seed, false);
}

TEST(ScriptedEarlyOpening, KeepsTheCapWhateverTheTwoOwnersPlan) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) play_live_zone(seed, true);
}

TEST(ScriptedOutlines, KeepTheCapWhileTheOldOwnersSideLivesAndFloods) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) play_live_zone(seed, false, 3);
}

TEST(ScriptedOutlines, KeepTheCapWhateverTheTwoOwnersPlan) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) play_live_zone(seed, true, 3);
}

// In seconds of the cap.
double loss_with_a_zone(std::uint64_t seed, Level level) {
  SplitRegion story(5s, seed);
  story.plan.scenario.zones = 3;
  story.plan.level = level;
  story.offer(mbps(15), 4, 8);
  story.split();
  return story.play().watched.at(0).loss.shortfall() * 5;
}

TEST(ScriptedOutlines, SpareAFullCapWhatWouldBeWithheldFromLevel3On) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_LT(loss_with_a_zone(seed, kThirdLevel), 0.25);
    EXPECT_GT(loss_with_a_zone(seed, kSecondLevel), 0.35);
  }
}

TEST(ScriptedOutlines, KnownIssueAFullCapLosesUnderATenthOfASecondWithAZone) {
  const double loss = loss_with_a_zone(0, kThirdLevel);
  known_issue::fails("lost-zone-closes-pools", [&] { EXPECT_LT(loss, 0.1); });
}

}  // namespace
}  // namespace tidegate::sim
