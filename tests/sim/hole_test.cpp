// Random schedules in which a burst came back as a hole, a second later.
#include <gtest/gtest.h>

#include "sim/known_miss.h"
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
// The backlog of a time without an owner must not leave as a burst. The owner changes again a second later.
TEST(HolesAfterAFault, LeaveRoomForAChangeOfOwner) {
  for (const Violation& violation : simulate(random_plan(253, Family::kStorms), {}).violations)
    ADD_FAILURE() << violation.detail;
}

// The pool opens with a burst. Its tokens take some milliseconds to be used, which adds to the hole.
TEST(HolesAfterAPoolOpens, DoNotReturnEverySecond) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Sharers region(64, 3s, seed);
    region.offer(region.script.add_group("acme", mbps(100)), mbps(120), 1250, server_range(0, 32));
    region.plan.conditions.delay = 4ms;
    EXPECT_LT(to_seconds(region.play().slowest_recoveries.at(0).took), 0.5) << seed;
  }
}

Plan thin_traffic_after_a_fault(std::uint64_t seed) {
  const std::uint16_t servers = seed % 2 == 0 ? 4 : 18;
  Sharers region(servers, 6s, seed);
  region.offer(region.script.add_group("acme", mbps(10)), mbps(seed % 4 < 2 ? 11 : 24),
               servers == 4 ? 1500 : 9000, server_range(0, servers));
  region.plan.conditions.delay = servers == 4 ? 10ms : 500us;
  region.plan.conditions.timer_lateness = 2ms;
  const std::string all = scenario::server_names(server_range(0, servers));
  region.script.fault(1s, "degrade", all, "delay_ms=22 jitter_ms=69 loss=0.1");
  region.script.fault(1300ms + 10ms * (1 + (seed - 1) % 40), "heal");
  return region.plan;
}

TEST(HolesAfterAFault, CostNoFloorOfThinTraffic) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const Outcome outcome = simulate(thin_traffic_after_a_fault(seed), {});
    for (const Violation& violation : outcome.violations) ADD_FAILURE() << seed << ": " << violation.detail;
    EXPECT_GT(outcome.report.floor.value().value, 0.9) << seed;
  }
}

// Four flows of 230 random packets a second would leave slices of about their demand idle between packets.
TEST(FloorOfACapThatIsOnlyJustFull, HoldsForAFewThinFlows) {
  for (std::uint64_t seed = 1232; seed < 1552; seed += 4) {
    for (const Violation& violation : simulate(thin_traffic_after_a_fault(seed), {}).violations)
      ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

// a0 starts late, so another leads, and it then gets its shards. A change of owner would wait for s15.
TEST(AnOwnerThatTheLeaderCannotHear, GetsChangesFromAnotherReplicaAndKeepsTheFloor) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Sharers region(16, 19s, seed);
    scenario::Script& script = region.script;
    const std::uint32_t group = script.add_group("acme", mbps(10));
    region.offer_trains(group, mbps(26), 4000, 1, server_range(0, 15));
    script.fault(0s, "partition", "a0");
    script.fault(1500ms, "heal");
    script.fault(12s, "mute", "a0", "leader");
    script.fault(12s, "degrade", "s15", "delay_ms=12 jitter_ms=43 loss=0.3");
    script.change(15s, {.group = script.add_group("other", mbps(10)), .caps = {mbps(30), mbps(30)}});
    for (const Violation& violation : simulate(region.plan, {}).violations) ADD_FAILURE() << violation.detail;
  }
}

// All paths grow longer, and the owner's by more.
double floor_as_the_owner_recedes(const std::string& owners_delay, const std::string& common_delay) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 20 && least >= 0.9; ++seed) {
    Sharers region(18, 7s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(10));
    region.offer_trains(group, mbps(5), 4000, 2, server_range(0, 18));
    region.offer_trains(group, mbps(12), 4000, 2, {2, 10});
    region.script.fault(3s, "degrade", "owner", owners_delay + " jitter_ms=1.4");
    region.script.fault(3s, "degrade", "a0-2", common_delay + " jitter_ms=3 loss=0.01");
    const Outcome outcome = simulate(region.plan, {});
    for (const Violation& violation : outcome.violations) EXPECT_EQ(violation.check, "floor");
    least = outcome.report.floor.value().value;
  }
  return least;
}

TEST(AChallengeOnALongPath, IsNotMadeWhileTheOwnerIsQuick) {
  EXPECT_GE(floor_as_the_owner_recedes("delay_ms=8", "delay_ms=6"), 0.9);
}

TEST(FloorKnownIssue, AChallengeByAReplicaThatIsOnlyJustClose) {
  expect_known_miss("owner-change-floor", floor_as_the_owner_recedes("delay_ms=9", "delay_ms=3"), 0.8);
}

// Each group has a shard of its own, so a third of the shards are idle.
TEST(AReplicaThatReturns, CostsFlowsBetweenFullCapsNoFloor) {
  double least = kFloor;
  for (std::uint64_t seed = 1; seed <= 10 && least >= kFloor; ++seed) {
    Sharers region(8, 12s, seed);
    region.plan.conditions.delay = 4ms;
    for (int i = 0; i < 16; ++i) region.script.add_group("group" + std::to_string(i), mbps(10));
    for (std::uint32_t i = 0; i < 8; ++i) {
      region.offer(i, mbps(16), 4000, server_range(0, 8));
      region.send_last_row_from(i + 8);
    }
    region.script.fault(1s, "pause", "a1");
    region.script.fault(1500ms, "resume", "a1");
    least = deepest_miss(region.plan, {"floor"});
  }
  EXPECT_GE(least, kFloor);
}

}  // namespace
}  // namespace tidegate::sim
