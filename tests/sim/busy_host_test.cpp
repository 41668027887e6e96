// Nodes that get their cores late, as real processes do.
#include <gmock/gmock.h>

#include "sim/known_miss.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// It reads for 10 ms at a time, and only then looks at its pools' queues.
TEST(BusyOwner, MakesUpForItsLateTimers) {
  Sharers region(96, 5s);
  region.plan.conditions.allocator_code = {.step = 8us, .message = 40us, .slice_byte = 800ns};
  region.offer(region.script.add_group("long", mbps(10)), mbps(15), 1250, server_range(0, 96));
  region.offer(region.script.add_group("short", mbps(10)), mbps(15), 576, server_range(0, 96));
  region.last_row().start = 600ms;
  EXPECT_GT(simulate(region.plan, {}).report.watched.at(0).mean_rate, 0.94);
}

// Tokens alone cost this cap 5 points, and the owner's stalls come on top.
TEST(FloorKnownIssue, BriefStallsOnALongPath) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 20 && least >= 0.9; ++seed) {
    Sharers region(8, 14s, seed);
    region.plan.conditions.longest_stall = 40ms;
    const std::uint32_t group = region.script.add_group("acme", mbps(30));
    region.offer(group, mbps(30), 9000, server_range(2, 6));
    region.offer(group, mbps(6), 576, server_range(2, 6));
    region.send_last_row_to_new_member(group);
    region.offer(group, mbps(9), 1500, server_range(0, 8));
    region.send_last_row_to_new_member(group);
    region.lengthen_paths(24);
    const Outcome outcome = simulate(region.plan, {});
    for (const Violation& violation : outcome.violations)
      EXPECT_EQ(violation.check, "floor") << violation.detail;
    least = outcome.report.watched.at(0).floor.value_or(1);
  }
  expect_known_miss("stalls-cost-the-floor", least, 0.7);
}

// Either server could fill the cap. Their control threads run throughout, so the owner sees no silence.
TEST(FloorKnownIssue, WorkersThatKeepStalling) {
  Sharers region(4, 10s);
  region.plan.conditions.workers = {.count = 1, .longest_stall = 250ms};
  region.offer(region.script.add_group("acme", mbps(200)), mbps(480), 9000, {0, 1});
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations)
    EXPECT_THAT(violation.check, testing::AnyOf("floor", "wait")) << violation.detail;
  const double floor = outcome.report.watched.at(0).floor.value_or(1);
  expect_known_miss("stalls-cost-the-floor", floor, 0.55);
}

// Either of two servers could fill the cap. A pause excuses the floor, but the auditor is told of no wait
// for a core, so here every second is owed.
void expect_miss_of_two_servers(std::string_view bug, double at_worst,
                                const std::function<void(Sharers&)>& disturb) {
  Sharers region(4, 8s);
  region.offer(region.script.add_group("acme", mbps(20)), mbps(80), 1500, {0, 1});
  region.last_row().pacing = Pacing::kEven;
  region.plan.owed.push_back(
      {.destination = Prefix::single(region.last_row().destination), .bytes = 0.9 * 20e6 / 8, .from = 4s});
  disturb(region);
  expect_known_miss(bug, deepest_miss(region.plan, {"owed"}), at_worst);
}

TEST(FloorKnownIssue, OneLongStallBesideAFarServer) {
  expect_miss_of_two_servers("stalls-cost-the-floor", 0.8, [](Sharers& region) {
    region.plan.conditions.workers.count = 3;
    region.script.fault(0s, "degrade", "s0", "delay_ms=20");
    region.script.fault(5050ms, "pause", "s1");
    region.script.fault(5280ms, "resume", "s1");
  });
}

// As when they share their cores with many servers that all apply the largest change.
TEST(FloorKnownIssue, ServersThatKeepWaitingForACore) {
  expect_miss_of_two_servers("large-write-starves-shared-cores", 0.75, [](Sharers& region) {
    for (int turn = 0; turn < 28; ++turn) {
      const char* const server = turn % 2 == 0 ? "s0" : "s1";
      region.script.fault(5s + turn * 22ms, "pause", server);
      region.script.fault(5040ms + turn * 22ms, "resume", server);
    }
  });
}

// Its packets wait a round trip for the clock to be explained, and then another for their tokens.
TEST(FloorKnownIssue, AWallStepUnderAPooledCapOnALongPath) {
  double floor = 1;
  for (std::uint64_t seed = 1; seed <= 20 && floor >= 0.9; ++seed) {
    Sharers region(6, 9s, seed);
    region.plan.conditions.workers.count = 2;
    region.offer(region.script.add_group("acme", mbps(30)), mbps(45), 9000, server_range(0, 6));
    region.lengthen_paths(20);
    for (const Duration at : {5s, 7s})
      region.plan.mishaps.push_back({Mishap::Kind::kWallStep, at, 0s, *scenario::parse_node_list("s0-5")});
    const Outcome outcome = simulate(region.plan, {});
    for (const Violation& violation : outcome.violations)
      EXPECT_EQ(violation.check, "floor") << violation.detail;
    floor = outcome.report.watched.at(0).floor.value_or(1);
  }
  expect_known_miss("wall-step-costs-a-lease", floor, 0.8);
}

}  // namespace
}  // namespace tidegate::sim
