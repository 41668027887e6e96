// Floors that are still missed.
#include <set>

#include "sim/random_plan.h"
#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// Only the checks that `bug` is known to fail may fail.
void expect_known_miss(std::string_view bug, const Plan& plan, const std::set<std::string_view>& checks) {
  const std::vector<Violation> violations = simulate(plan, {}).violations;
  for (const Violation& violation : violations)
    EXPECT_TRUE(checks.contains(violation.check)) << violation.detail;
  known_issue::fails(bug, [&] {
    for (const Violation& violation : violations) ADD_FAILURE() << violation.detail;
  });
}

// 95 servers ask an owner that is short of CPU for a flood of 84 times one cap, and a bystander starves.
TEST(FloorKnownIssue, AsksSwampTheOwner) {
  expect_known_miss("asks-swamp-the-owner", random_plan(42'000'192, Family::kLoads), {"floor"});
}

// The flow between them leaves its slices of each cap idle, and on such a path shares move slowly.
TEST(FloorKnownIssue, TwoFullCapsOnALongPath) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Sharers region(8, 6s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(10));
    const std::uint32_t receiver = region.script.add_group("receiver", mbps(20));
    region.offer(receiver, mbps(42), 1500, {3, 4, 6});
    region.send_last_row_from(sender);
    region.offer(receiver, mbps(12), scenario::kImix, {0});
    region.last_row().destination = region.last_row().source;
    region.send_last_row_from(sender);
    region.offer(receiver, mbps(27), scenario::kImix, {1, 6});
    region.lengthen_paths(20);
    const Outcome outcome = simulate(region.plan, {});
    for (const Violation& violation : outcome.violations) EXPECT_EQ(violation.check, "floor");
    least = std::min(least, outcome.report.floor.value().value);
  }
  known_issue::fails("long-path-floor", [&] { EXPECT_GE(least, 0.9); });
}

// Each train is 47% of a second's cap.
TEST(FloorKnownIssue, HugeTrains) {
  Sharers region(8, 30s);
  region.offer_trains(region.script.add_group("acme", mbps(10)), mbps(11), 1500, 390, server_range(0, 8));
  expect_known_miss("huge-trains", region.plan, {kHugeTrainsCheck});
}

// A second of the even share has room for one packet.
TEST(FloorKnownIssue, ThinEvenShares) {
  Sharers region(96, 12s);
  region.offer(region.script.add_group("acme", mbps(10)), mbps(30), 9000, server_range(0, 96));
  region.script.fault(1s, "kill", "a0-2");
  double poorest = 1;
  for (const audit::UnleasedSpell& spell : simulate(region.plan, {}).report.unleased)
    poorest = std::min(poorest, spell.poorest_second.value_or(1));
  known_issue::fails("thin-even-shares", [&] { EXPECT_GE(poorest, 0.9); });
}

// A server that is short of CPU carries some hundreds of caps with trains.
TEST(FloorKnownIssue, RecordedSeeds) {
  expect_known_miss("recorded-seeds", random_plan(9'101'000, Family::kLoads), {"floor", kHugeTrainsCheck});
}

}  // namespace
}  // namespace tidegate::sim
