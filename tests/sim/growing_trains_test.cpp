// On a long path, a cap lies partly idle while flows move between their slices and the pool.
#include "sim/known_miss.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

double emptiest_second(std::uint64_t seed) {
  Sharers region(6, 32s, seed);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  region.lengthen_paths(24);
  const Rate rate = mbps(12 + 6 * (seed % 4));
  Duration start = 2s;
  for (int round = 0; round < 3; ++round) {
    region.offer(group, rate, 1250, {0, 1});
    region.last_row().start = start;
    region.last_row().end = start += 6s + static_cast<int>(seed) * 7ms;
    region.offer_trains(group, rate, 1250, 6 + seed % 11, {0, 1});
    region.last_row().start = start;
    region.last_row().end = start += 4s;
  }
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations)
    EXPECT_EQ(violation.check, "floor") << violation.detail;
  return outcome.report.watched.at(0).floor.value_or(1);
}

TEST(TrainsThatEnd, LeaveTheCapInItsPoolUntilTheirHoleHasShrunk) {
  for (const std::uint64_t seed : {5, 10, 18, 21, 40}) EXPECT_GE(emptiest_second(seed), 0.9) << seed;
}

TEST(TrainsThatComeAndGo, KeepTheFloorOnALongPath) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 60 && least >= 0.9; ++seed) least = emptiest_second(seed);
  EXPECT_GE(least, 0.9);
}

// About one seed in a hundred misses.
TEST(FloorKnownIssue, TrainsThatComeAndGoOnALongPath) {
  double least = 1;
  for (std::uint64_t seed = 80; seed <= 400 && least >= kFloor; ++seed) least = emptiest_second(seed);
  expect_known_miss("longer-bursts-drop-whole-slices", least, 0.8);
}

}  // namespace
}  // namespace tidegate::sim
