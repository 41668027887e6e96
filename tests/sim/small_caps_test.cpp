// Full caps of a few megabits, whose flows are too thin for a slice of their own part.
#include "sim/random_plan.h"
#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

std::uint32_t add_paced(Sharers& region, std::uint64_t cap, double load, std::vector<std::uint16_t> servers) {
  const std::uint32_t group =
      region.script.add_group(fmt::format("g{}", region.plan.scenario.groups.size()), mbps(cap));
  region.offer(group, times(mbps(cap), load), 1500, std::move(servers));
  region.last_row().pacing = Pacing::kEven;
  return group;
}

// In the second that begins so many seconds into the run. Nothing may go wrong.
std::uint64_t asks_in_second(const Sharers& region, std::size_t second) {
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  return outcome.slice_traffic.at(second).token_requests;
}

TEST(SoleCarrier, AsksForNextToNothing) {
  Sharers region(8, 4s);
  for (const int cap : {1, 2, 5}) {
    for (const double load : {0.7, 1.2, 2.0}) add_paced(region, cap, load, {3});
  }
  region.offer(region.script.add_group("random", mbps(2)), mbps(4), 1500, {5});
  EXPECT_LT(asks_in_second(region, 2), 10);  // Of 2,900 packets.
  region.plan.conditions.delay = 10ms;
  EXPECT_LT(asks_in_second(region, 2), 10);
}

TEST(SoleCarrier, SharesWithTheFirstPacketOfAnotherServer) {
  Sharers region(8, 12s);
  const std::uint32_t group = add_paced(region, 2, 1.5, {3});
  for (const Duration at : {2s, 6s, 10s}) {
    region.offer(group, mbps(1), 1250, {4});
    region.send_last_row_to_new_member(group);
    region.last_row().pacing = Pacing::kEven;
    region.last_row().start = at;
    region.last_row().end = at + 10ms;
  }
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  EXPECT_EQ(outcome.report.totals.received_bytes % 1500, 3 * 1250 % 1500);
  EXPECT_EQ(outcome.slice_traffic.at(1).token_requests, 0);
  EXPECT_GT(outcome.slice_traffic.at(3).token_requests, 100);
}

TEST(SoleCarrier, CostsAFlowThatMovesNextToNothing) {
  Sharers region(8, 8s);
  const std::uint32_t group = add_paced(region, 2, 1.2, {3});
  region.last_row().end = 3s;
  region.offer(group, times(mbps(2), 1.2), 1500, {6});
  region.last_row().pacing = Pacing::kEven;
  region.last_row().start = 3s;
  region.plan.owed = {{region.script.member(group, 0), 0.94 * 250'000, 2s}};
  EXPECT_EQ(asks_in_second(region, 7), 0);
}

TEST(SoleCarrier, KeepsItsFloorOnALongPathOnceTheOthersHaveFallenSilent) {
  Sharers region(8, 9s);
  region.plan.conditions.delay = 24ms;
  for (std::uint16_t server = 0; server < 8; ++server) {
    const std::uint32_t group = region.script.add_group(fmt::format("g{}", server), mbps(10));
    region.offer(group, mbps(3), 9000, server_range(0, 8));
    region.last_row().end = 3s;
    region.offer(group, mbps(15), 9000, {server});
    region.last_row().start = 3s;
  }
  std::ignore = region.play();
}

// They count as random for their first second.
TEST(SmallFullCaps, DelayPacedPacketsByAtMostFourPacketsOr25Milliseconds) {
  Sharers region(8, 150s);
  const std::array caps{1, 2, 3, 10};
  for (const int cap : caps) add_paced(region, cap, 1.2, {3});
  const audit::Report report = region.play();
  for (std::size_t i = 0; i < caps.size(); ++i)
    EXPECT_LE(report.watched.at(i).delay.p99, std::max<Duration>(25ms, 48ms / caps.at(i))) << caps.at(i);
}

TEST(SmallFullCaps, QueueSeveralPacedFlowsBrieflyToo) {
  Sharers region(8, 20s);
  add_paced(region, 3, 1.2, {0, 1, 2, 3});
  EXPECT_LE(region.play().watched.at(0).delay.p50, 25ms);
}

TEST(SmallFullCaps, QueueRegularBunchesThroughTheirPauses) {
  for (const std::uint16_t servers : {1, 3}) {
    SCOPED_TRACE(servers);
    Sharers region(8, 6s);
    const std::uint32_t group = region.script.add_group("acme", mbps(2));
    for (Duration at{}; at < 6s; at += 100ms) {
      region.script.offer(group, {.start = at,
                                  .end = at + 50ms,
                                  .rate = mbps(5),
                                  .bytes = 1500,
                                  .servers = server_range(0, servers)});
    }
    region.plan.owed = {{region.script.member(group, 0), 0.95 * 250'000, 2s}};
    std::ignore = region.play();
  }
}

TEST(SmallFullCaps, KeepTheirLongQueueAndTheirFloorUnderRandomPackets) {
  Sharers region(8, 10s);
  for (std::uint16_t i = 0; i < 16; ++i) {
    region.offer(region.script.add_group(fmt::format("g{}", i), mbps(1)), times(mbps(1), 1.3), 1500,
                 server_range(0, i % 2 == 0 ? 1 : 8));
  }
  region.expect_floor_above(0.92);
}

// Each server has a packet every 10 ms or less often, and would ask for nearly all of them.
TEST(ThinFlood, AsksLittleMoreThanTwiceWhatCanPass) {
  Sharers region(96, 4s);
  region.offer(region.script.add_group("acme", mbps(5)), mbps(100), 1500, server_range(0, 96));
  EXPECT_LT(asks_in_second(region, 2), 3.5 * 417);
}

TEST(ThinFlood, LeavesNoServerDroppingTheTrafficThatOutlastsIt) {
  Sharers region(48, 4s);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  region.offer(group, mbps(250), 1500, server_range(0, 48));
  region.last_row().end = 2s;
  region.offer(group, mbps(4), 1500, server_range(0, 48));
  region.last_row().pacing = Pacing::kEven;
  region.plan.owed = {{region.script.member(group, 0), 0.97 * 500'000, 3100ms}};
  std::ignore = region.play();
}

TEST(FloorKnownIssue, TheLowestCapInJumboPacketsThatOnlyJustFit) {
  Sharers region(4, 20s);
  region.offer(region.script.add_group("acme", mbps(1)), mbps(2), 8900, {0});
  region.last_row().pacing = Pacing::kEven;
  const double mean = 8.0 * simulate(region.plan, {}).report.totals.received_bytes / 20e6;
  EXPECT_GT(mean, 0.9);
  known_issue::fails("small-cap-loses-a-jumbo-packet", [&] { EXPECT_GT(mean, 0.96); });
}

}  // namespace
}  // namespace tidegate::sim
