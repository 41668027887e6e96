// Every server is equally far from every replica, at about the longest round trip that is promised for.
#include <gtest/gtest.h>

#include "sim/known_miss.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// The owner has more work than the others, so more of its answers take just over 50 ms.
TEST(EvenLongPaths, GiveNoReasonToMoveTheOwner) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Sharers region(8, 12s, seed);
    region.plan.conditions.delay = 800us;
    region.plan.conditions.jitter = 600us;
    region.plan.conditions.allocator_code = {.step = 60us, .message = 60us};
    for (int i = 0; i < 10; ++i)
      region.offer(region.script.add_group(fmt::format("g{}", i), mbps(10)), mbps(20), 1500,
                   server_range(0, 8));
    region.lengthen_paths(24);
    int moves = 0;
    const Outcome outcome = simulate(region.plan, {}, {.write = [&](std::string_view line) {
                                       moves +=
                                           line.find("graded their paths") == std::string_view::npos ? 0 : 1;
                                     }});
    EXPECT_EQ(moves, 0) << seed;
    for (const Violation& violation : outcome.violations) ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

// The flow moves to another server four times a second. The auditor allows 2 s after each move, so this goes
// by the mean.
double mean_of_demand_that_hops(std::uint64_t cap_mbps, std::uint64_t seed = 1) {
  Sharers region(8, 8s, seed);
  const std::uint32_t group = region.script.add_group("acme", mbps(cap_mbps));
  for (int hop = 0; hop < 24; ++hop) {
    region.offer(group, mbps(cap_mbps * 3 / 2), 1500, {static_cast<std::uint16_t>(hop % 8)});
    region.last_row().start = hop * 250ms;
    region.last_row().end = 2s + (hop + 1) * 250ms;
  }
  region.lengthen_paths(24);
  const audit::Totals totals = region.play().totals;
  return 1.5 * static_cast<double>(totals.received) / static_cast<double>(totals.sent);
}

// Single runs scatter by over a point, with the order of the first hops' messages.
TEST(EvenLongPaths, CarryDemandThatHops) {
  double sum = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const double mean = mean_of_demand_that_hops(100, seed);
    EXPECT_GE(mean, 0.88) << seed;
    sum += mean;
  }
  EXPECT_GE(sum / 10, 0.9);
}

// Each server's first report of it is far too low, and the correction must not be hidden as a pulse.
TEST(EvenShortPaths, CarryDemandThatHopsOften) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(6, 6s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(20));
    for (int hop = 0; hop < 40; ++hop) {
      region.script.offer(group, {.start = hop * 150ms,
                                  .end = (hop + 1) * 150ms,
                                  .rate = mbps(30),
                                  .bytes = 1500,
                                  .servers = {static_cast<std::uint16_t>(hop % 6)}});
    }
    region.plan.conditions.delay = 650us;
    region.plan.owed = {{region.script.member(group, 0), 0.95 * 2'500'000, 2s}};
    std::ignore = region.play();
  }
}

// Slices that follow it carry 55%. The mean includes the first hops, which still have them.
TEST(EvenLongPaths, CarryDenseDemandThatHops) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) EXPECT_GE(mean_of_demand_that_hops(400, seed), 0.9) << seed;
}

// Each stay is too short for its server to be sure of it, or for the owner to count it as a hop.
TEST(EvenLongPaths, CarryThinDemandThatHopsEveryTenthOfASecond) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Sharers region(6, 7s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(12));
    for (int hop = 0; hop < 80; ++hop) {
      region.offer(group, mbps(18), 1500, {static_cast<std::uint16_t>(hop % 6)});
      region.last_row().start = hop * 87ms;
      region.last_row().end = (hop + 1) * 87ms;
    }
    region.script.fault(0s, "degrade", "s0-5", "delay_ms=22");
    region.plan.owed = {{region.script.member(group, 0), 0.9 * 1'500'000, 3s}};
    std::ignore = region.play();
  }
}

// On a short path one visit must not leave the next flow on tokens, which end with the majority.
TEST(EvenShortPaths, GiveAFlowThatHasJustMovedItsSlice) {
  Sharers region(4, 2s);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  region.script.offer(group, {.start = 1s, .end = 1300ms, .rate = mbps(13), .bytes = 1500, .servers = {0}});
  region.script.offer(group,
                      {.start = 1300ms, .end = kForever, .rate = mbps(13), .bytes = 1500, .servers = {1}});
  region.script.fault(1500ms, "kill", "a0-2");
  const Outcome outcome = simulate(region.plan, {.traces = true});
  const audit::Trace& trace = outcome.report.traces.at(0);
  EXPECT_GT(trace.forwarded.at(1700ms / trace.step), 2e6);  // The even share is 2.5 Mbps.
}

// It has too many packets for the pool, so its slice must follow it.
TEST(FloorKnownIssue, DenserDemandThatHopsOnALongPath) {
  const double mean = mean_of_demand_that_hops(1000);
  expect_known_miss("hopping-demand", mean, 0.5);
}

TEST(EvenLongPaths, KeepTheFloorOfSmallCapsThoughTheyAreLossy) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Sharers region(8, 20s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(10));
    region.offer(region.script.add_group("acme", mbps(10)), mbps(15), scenario::kImix, server_range(0, 8));
    region.offer(region.script.add_group("receiver", mbps(10)), mbps(15), 1500, server_range(0, 8));
    region.send_last_row_from(sender);
    region.script.fault(1s, "degrade", "s0-7", "delay_ms=20 jitter_ms=4 loss=0.045");
    SCOPED_TRACE(seed);
    region.expect_floor_above(0.9);
  }
}

// Each answer is late until the link has learnt the longer path. A server that flaps would lose its part.
TEST(EvenLongPaths, MakeNoServerFlapWhenTheyGrowLong) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(4, 5s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(20));
    for (std::uint16_t server = 0; server < 4; ++server) {
      region.offer(group, mbps(15), 1500, {server});
      region.send_last_row_to_new_member(group);
      region.plan.owed.push_back({Prefix::single(region.last_row().destination), 0.8 * 2'500'000 / 4, 3s});
    }
    region.script.fault(1s, "degrade", "s0-3", "delay_ms=22 jitter_ms=2");
    std::ignore = region.play();
  }
}

}  // namespace
}  // namespace tidegate::sim
