// A thin cap, which needs a token for each packet, under owners that stall.
#include "sim/known_miss.h"
#include "sim/random_plan.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// It is owed every second from 2 s after the first stall.
void expect_floor_with_an_owner_that_stalls(Duration stall, Duration period) {
  Sharers region(8, 6s);
  region.offer(region.script.add_group("acme", mbps(10)), mbps(20), 1250, server_range(0, 8));
  region.plan.owed.push_back(
      {.destination = Prefix::single(region.last_row().destination), .bytes = 0.9 * 10e6 / 8, .from = 3s});
  // One of the three is the owner.
  for (const char* const replica : {"a0", "a1", "a2"}) {
    Plan plan = region.plan;
    scenario::Script script(plan.scenario, "stalls");
    for (Duration at = 1s; at + stall < 6s; at += period) {
      script.fault(at, "pause", replica);
      script.fault(at + stall, "resume", replica);
    }
    for (const Violation& violation : simulate(plan, {}).violations)
      ADD_FAILURE() << replica << ": " << violation.detail;
  }
}

TEST(StallingOwner, IsReplacedThoughItsStallsAreBrief) { expect_floor_with_an_owner_that_stalls(22ms, 88ms); }

TEST(StallingOwner, IsReplacedInTimeThoughItsStallsAreFew) {
  expect_floor_with_an_owner_that_stalls(64ms, 389ms);
}

TEST(StallingOwner, IsReplacedInTheSchedulesThatFirstShowedThose) {
  for (const std::uint64_t seed : {61'000'186, 262}) {
    for (const Violation& violation : simulate(random_plan(seed, Family::kShapes), {}).violations)
      ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

void pause_each_owner(Sharers& region) {
  region.offer(region.script.add_group("acme", mbps(10)), mbps(20), 4000, server_range(0, 16));
  for (Duration at = 1s; at < 8s; at += 700ms) {
    region.script.fault(at, "pause", "owner");
    region.script.fault(at + 300ms, "resume", "all");
  }
}

// The auditor gives each new owner two more seconds, so this goes by the mean.
TEST(OneOwnerAfterAnother, CostsAThinCapATenthAtMost) {
  Sharers region(16, 8s);
  pause_each_owner(region);
  EXPECT_GE(region.play().watched.at(0).mean_rate, 0.9);
}

TEST(FloorKnownIssue, TwoOwnersLostInOneSecond) {
  Sharers region(16, 8s);
  pause_each_owner(region);
  region.plan.owed.push_back(
      {.destination = Prefix::single(region.last_row().destination), .bytes = 0.9 * 10e6 / 8, .from = 3s});
  expect_known_miss("owner-after-owner", deepest_miss(region.plan, {"owed"}), 0.8);
}

// The first stall unseats an owner, and makes the others patient enough to wait out each of the next one's.
TEST(StallingOwner, IsReplacedThoughItStallsOnlyOnceASecond) {
  Sharers region(8, 10s);
  region.offer(region.script.add_group("acme", mbps(10)), mbps(20), 1250, server_range(0, 8));
  region.script.fault(1s, "pause", "owner");
  region.script.fault(1120ms, "resume", "all");
  region.plan.owed.push_back(
      {.destination = Prefix::single(region.last_row().destination), .bytes = 0.9 * 10e6 / 8, .from = 5s});
  for (const char* const replica : {"a0", "a1", "a2"}) {
    Plan plan = region.plan;
    scenario::Script script(plan.scenario, "stalls");
    for (Duration at = 2s; at < 10s; at += 1s) {
      script.fault(at, "pause", replica);
      script.fault(at + 140ms, "resume", replica);
    }
    for (const Violation& violation : simulate(plan, {}).violations)
      ADD_FAILURE() << replica << ": " << violation.detail;
  }
}

// Each replica pauses twice, so the last owner takes office with a low placement. Then six servers turn slow,
// and a successor would wait 0.8 s for them.
TEST(StallingOwner, IsNotReplacedForOlderStallsWhileServersAreHardToReach) {
  Plan plan = random_plan(59, Family::kCeilings);
  for (const std::uint64_t seed : {59, 9, 10, 13, 18}) {
    plan.scenario.seed = seed;
    for (const Violation& violation : simulate(plan, {}).violations)
      ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

// The stalls come with the office, so no takeover ends them.
TEST(FloorKnownIssue, AnOwnerThatStallsOnceASecond) {
  Sharers region(8, 10s);
  region.plan.conditions.shards = {1};  // So that `owner` is always this cap's.
  region.offer(region.script.add_group("acme", mbps(10)), mbps(20), 1250, server_range(0, 8));
  for (Duration at = 1s; at < 10s; at += 1s) {
    region.script.fault(at, "pause", "owner");
    region.script.fault(at + (at == 1s ? 120ms : 140ms), "resume", "all");
  }
  expect_known_miss("stalling-owner", deepest_miss(region.plan, {"floor"}), 0.8);
}

// With the usual shards, each replica owns some caps. So one of these runs stalls this cap's owner.
TEST(AReplicaThatStallsOnceASecond, CostsNoFloorWithTheUsualShards) {
  for (const char* replica : {"a0", "a1", "a2"}) {
    SCOPED_TRACE(replica);
    Sharers region(8, 10s);
    region.offer(region.script.add_group("acme", mbps(10)), mbps(20), 1250, server_range(0, 8));
    for (Duration at = 1s; at < 10s; at += 1s) {
      region.script.fault(at, "pause", replica);
      region.script.fault(at + (at == 1s ? 120ms : 140ms), "resume", "all");
    }
    std::ignore = region.play();
  }
}

}  // namespace
}  // namespace tidegate::sim
