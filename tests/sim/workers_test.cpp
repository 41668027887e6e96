// Servers with forwarding threads, as `threads` and the library give them.
#include <gtest/gtest.h>

#include "sim/random_plan.h"
#include "sim/render.h"
#include "sim/story.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

void expect_no_violation(std::uint64_t seed, Family family, const Workers& workers) {
  Plan plan = random_plan(seed, family);
  plan.conditions.workers = workers;
  for (const Violation& violation : run_trial(plan).violations) ADD_FAILURE() << to_string(violation);
}

class RandomWorkers : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomWorkers, KeepEveryPromiseThroughStorms) {
  expect_no_violation(GetParam(), Family::kStorms, {.count = 3});
}

TEST_P(RandomWorkers, PassNoCapOrCeilingThoughTheyStall) {
  expect_no_violation(GetParam(), Family::kCeilings, {.count = 4, .longest_stall = 900ms});
}

TEST_P(RandomWorkers, PassNoCapWithoutHolding) {
  expect_no_violation(GetParam(), Family::kCeilings, {.count = 4, .never_hold = true});
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomWorkers, testing::Range<std::uint64_t>(0, 4));

// Their batches also hold packets of a cap, whose deadline passes in a stall.
TEST(StallingWorkers, LoseNoPacketThatHasNoCap) {
  Story story(10s);
  story.plan.conditions.workers = {.count = 1, .longest_stall = 400ms};
  story.script.offer(story.group, {.end = 8s, .rate = mbps(20), .bytes = 1500, .servers = {0}});
  story.script.send(kOutsider, kOutsider, {.end = 8s, .rate = mbps(1), .bytes = 100, .servers = {0}});
  const audit::Totals totals = simulate(story.plan, {}).report.totals;
  EXPECT_LT(totals.received, totals.sent);
  EXPECT_EQ(totals.sent_bytes - totals.received_bytes, 1500 * (totals.sent - totals.received));
}

class NeverHolding : public testing::TestWithParam<bool> {};

// A cap of 20 Gbps moves to another server and back.
TEST_P(NeverHolding, OrNotWorkersFollowAMoveAtTrueRates) {
  Story story(8s);
  story.plan.conditions.workers = {.count = 4, .never_hold = GetParam()};
  story.script.set_cap(story.group, mbps(20'000));
  for (const auto& [start, end, server] :
       {std::tuple<Duration, Duration, std::uint16_t>{0s, 2500ms, 0}, {2500ms, 5s, 1}, {5s, kForever, 0}})
    story.script.offer(
        story.group, {.start = start, .end = end, .rate = mbps(26'000), .bytes = 8000, .servers = {server}});
  story.expect_floor_owed_and_kept_to_the_end();
}

TEST_P(NeverHolding, OrNotWorkersLeakNothingWhenTheirClockHasStoodStill) {
  Story story(7s);
  story.plan.conditions.workers = {.count = 4, .never_hold = GetParam()};
  story.plan.conditions.clocks_stop_out_of_reach = true;
  story.flood({0, 1});
  story.mishap(2s, Mishap::Kind::kStoppedClockInBatch, "s0", 1500ms);
  story.expect_floor_owed_and_kept_to_the_end();
}

// A neighbour that is far over its own cap sends the group a few packets, which reach many workers. The
// group's own flow then comes to another.
TEST_P(NeverHolding, OrNotAGroupGetsItsFloorAfterANeighboursRefusedPackets) {
  Story story(7s);
  story.plan.conditions.workers = {.count = 32, .never_hold = GetParam(), .row_is_one_flow = true};
  story.script.set_cap(story.group, mbps(10));
  const Address neighbour = story.script.member(story.script.add_neighbour(mbps(1)), 0).base;
  story.script.send(neighbour, kOutsider, {.end = 2s, .rate = mbps(10), .bytes = 64, .servers = {0}});
  for (std::uint16_t bytes = 1500; bytes > 0; bytes -= 100) {
    story.script.send(neighbour, story.script.member(story.group, 0).base,
                      {.start = 2s - bytes * 1ms,
                       .end = 2001ms - bytes * 1ms,
                       .rate = mbps(0.008 * bytes),
                       .bytes = bytes,
                       .servers = {0}});
  }
  story.script.offer(story.group,
                     {.start = 2s, .end = kForever, .rate = mbps(15), .bytes = 1500, .servers = {0}});
  story.expect_floor_owed_and_kept_to_the_end();
}

TEST_P(NeverHolding, OrNotAGroupOfManyFlowsGetsItsFloorAfterANeighboursFlood) {
  Story story(7s);
  story.plan.conditions.workers = {.count = 32, .never_hold = GetParam()};
  story.script.set_cap(story.group, mbps(10));
  const Address neighbour = story.script.member(story.script.add_neighbour(mbps(10)), 0).base;
  story.script.send(neighbour, kOutsider, {.end = 1s, .rate = mbps(100), .bytes = 64, .servers = {0}});
  story.script.send(neighbour, story.script.member(story.group, 0).base,
                    {.start = 500ms, .end = 1s, .rate = mbps(1), .bytes = 1000, .servers = {0}});
  story.script.offer(story.group,
                     {.start = 2s, .end = kForever, .rate = mbps(15), .bytes = 1500, .servers = {0}});
  story.expect_floor_owed_and_kept_to_the_end();
}

INSTANTIATE_TEST_SUITE_P(Modes, NeverHolding, testing::Bool());

}  // namespace
}  // namespace tidegate::sim
