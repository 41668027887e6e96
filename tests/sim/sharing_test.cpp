// How well a cap is shared, on traffic that is hard to share.
#include <fmt/format.h>

#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

class SharingOverPoorPaths : public testing::TestWithParam<std::string_view> {};

TEST_P(SharingOverPoorPaths, EveryFullCapKeepsTheFloor) {
  Sharers region(8, 9s);
  for (const std::uint64_t cap : {10, 25}) {
    for (const std::uint32_t servers : {1, 4, 8}) {
      const std::string name = fmt::format("g{}-{}", cap, servers);
      region.offer(region.script.add_group(name, mbps(cap)), mbps(2 * cap), 1400, server_range(0, servers));
    }
  }
  region.script.fault(2s, "degrade", "s0-7", GetParam());
  region.expect_floor_above(0.9);
}

INSTANTIATE_TEST_SUITE_P(WithinThePromise, SharingOverPoorPaths,
                         testing::Values("delay_ms=10 jitter_ms=5 loss=0.02",
                                         "delay_ms=19 jitter_ms=5 loss=0.045",
                                         "delay_ms=0.5 jitter_ms=0.5 loss=0.045"));

// A server that was silent for a while gets its slice back from the pool 1.5 s later.
TEST(Sharing, AStallAsAFlowMovesFromThePoolToASliceCostsLittleMoreThanItsLength) {
  const auto mean_rate = [](Duration at, Duration stall) {
    Sharers region(6, 4s);
    region.script.offer(region.script.add_group("narrow", mbps(20)),
                        {.end = kForever, .rate = mbps(60), .bytes = 1500, .servers = {2}});
    region.script.fault(1s, "mute", "a0-2", "s2");
    region.script.fault(1220ms, "heal");
    region.script.fault(at, "pause", "a0-2");
    region.script.fault(at + stall, "resume", "a0-2");
    return region.play().watched.front().mean_rate;
  };
  const double unharmed = mean_rate(3500ms, 0ms);  // Over the last 2 s.
  for (Duration at = 2660ms; at < 2740ms; at += 4ms)
    EXPECT_LT((unharmed - mean_rate(at, 50ms)) * 2, 0.065) << to_seconds(at);
}

// As TCP does once it has timed out: too few packets to be reported.
TEST(Sharing, TheLastServerPassesSinglePacketsOfACapThatWasFull) {
  Sharers region(8, 7s);
  const std::uint32_t group = region.script.add_group("acme", mbps(40));
  region.script.offer(group, {.start = 3s, .end = kForever, .rate = {24'000}, .bytes = 1500, .servers = {0}});
  region.offer(group, mbps(80), 1500, server_range(0, 8));
  region.last_row().end = 1050ms;
  region.script.fault(1s, "kill", "s1-7");
  int passed = 0;
  for (const audit::PacketRecord& packet : simulate(region.plan, {}).packets)
    passed += packet.row == 0 && packet.received_us < audit::PacketRecord::kLostByHarness ? 1 : 0;
  EXPECT_EQ(passed, 8);
}

TEST(Sharing, RepeatedPausesDoNotMakeSmoothTrafficBurstLikeHugeTrains) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(12, 8s, seed);
    region.offer(region.script.add_group("acme", mbps(10)), mbps(18), 1250, {0, 1});
    for (Duration at = 1s; at < 4s; at += 550ms) {
      region.script.fault(at, "pause", "s0-3");
      region.script.fault(at + 250ms, "resume", "s0-3");
    }
    region.expect_floor_above(0.95);
  }
}

struct Between {
  std::uint64_t offered_mbps;
  std::uint16_t bytes;
  std::uint32_t servers;
};

class SharingBetweenTwoGroups : public testing::TestWithParam<Between> {};

TEST_P(SharingBetweenTwoGroups, BothFullCapsKeepTheFloor) {
  Sharers region(24, 8s);
  const std::uint32_t sender = region.script.add_group("sender", mbps(10));
  region.offer(region.script.add_group("receiver", mbps(10)), mbps(GetParam().offered_mbps), GetParam().bytes,
               server_range(0, GetParam().servers));
  region.send_last_row_from(sender);
  region.expect_floor_above(0.93);
}

INSTANTIATE_TEST_SUITE_P(Sharing, SharingBetweenTwoGroups,
                         testing::Values(Between{13, 1500, 8}, Between{20, 1500, 24}, Between{30, 4000, 3},
                                         Between{30, 9000, 13}, Between{30, 576, 2},
                                         Between{20, scenario::kImix, 4}));

TEST(Sharing, PacketsFromAnotherGroupDoNotCrowdOutACapsOwn) {
  Sharers region(12, 8s);
  const std::uint32_t sender = region.script.add_group("sender", mbps(10));
  const std::uint32_t receiver = region.script.add_group("receiver", mbps(10));
  region.offer(receiver, mbps(15), 1500, server_range(0, 12));
  region.offer(receiver, mbps(15), 1500, server_range(0, 12));
  region.send_last_row_from(sender);
  const audit::Report report = region.play();
  const auto from_sender = std::ranges::find(report.watched, "sender", &audit::Watched::group);
  ASSERT_NE(from_sender, report.watched.end());
  EXPECT_NEAR(from_sender->mean_rate, 0.5, 0.1);
}

TEST(Sharing, ThinTrafficDoesNotNoticeAChangeOfRoster) {
  Sharers region(16, 12s);
  region.offer(region.script.add_group("acme", mbps(10)), mbps(30), 1500, server_range(1, 15));
  region.plan.mishaps.push_back({Mishap::Kind::kDrainServers, 2s, 200ms, *scenario::parse_node_list("s0")});
  region.expect_floor_above(0.98);
}

// The drained server's traffic goes on arriving, so the other can fill the cap only with its slice.
TEST(Sharing, ADrainedServerHandsItsSliceBackAtOnce) {
  Sharers region(4, 6s);
  region.offer(region.script.add_group("acme", mbps(100)), mbps(300), 1500, {0, 1});
  region.plan.mishaps.push_back({Mishap::Kind::kDrainServers, 3100ms, 1h, *scenario::parse_node_list("s0")});
  const audit::Report report = region.play();
  for (const std::size_t second : {3, 4}) EXPECT_LT(report.shortfall.by_second.at(second).shortfall(), 0.05);
}

TEST(Sharing, TwoCapsThatAreEachFullOfTheirOwnTrafficTooKeepTheFloor) {
  Sharers region(24, 8s);
  const std::uint32_t sender = region.script.add_group("sender", mbps(20));
  const std::uint32_t receiver = region.script.add_group("receiver", mbps(20));
  region.offer(receiver, mbps(28), scenario::kImix, {4});
  region.offer(receiver, mbps(40), 576, server_range(0, 24));
  region.send_last_row_from(sender);
  region.offer(region.script.add_group("others", mbps(400)), mbps(35), 576, server_range(0, 24));
  region.plan.scenario.rows.back().pacing = Pacing::kEven;
  region.send_last_row_from(sender);
  region.expect_floor_above(0.93);
}

// Each second, all traffic moves to servers that carried none, and nothing is queued to make up for that.
TEST(Sharing, AMoveCostsAFullCapUnder20MsAndAddsLittleDelay) {
  Sharers region(48, 6s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  for (std::uint32_t second = 0; second < 6; ++second) {
    region.offer(group, mbps(150), 1250, server_range(8 * second, 8));
    region.plan.scenario.rows.back().start = second * 1s + 500ms;
    region.plan.scenario.rows.back().end = second * 1s + 1500ms;
  }
  const audit::Report report = region.play();
  EXPECT_LT(report.shortfall.total.shortfall(), 0.02);
  EXPECT_LT(report.delays.by_class[audit::kSmooth].p99, 10ms);
}

TEST(Sharing, ANearlyFullCapOfSlicesAndTokensLosesNextToNothing) {
  Sharers region(64, 8s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  region.offer(group, mbps(80), 1500, server_range(0, 32));
  region.offer(group, mbps(14), 1500, server_range(32, 32));
  EXPECT_LT(region.play().shortfall.total.shortfall(), 0.002);
}

// No default slice pays for a packet, so each takes an ask of its own: 2,500 a second from every server.
TEST(Sharing, ThousandsOfTinyCapsLoseNothingAndNeedFewGrants) {
  constexpr std::uint64_t kGroups = 2000;
  constexpr std::uint64_t kPackets = kGroups * 10 * 4;
  Sharers region(96, 4s);
  for (std::uint64_t i = 0; i < kGroups; ++i)
    region.offer(region.script.add_group("g" + std::to_string(i), mbps(1)), {120'000}, 1500,
                 server_range(0, 8));
  const Outcome outcome = simulate(region.plan, {});
  EXPECT_TRUE(outcome.violations.empty());
  EXPECT_LT(outcome.report.shortfall.total.shortfall(), 0.001);
  std::uint64_t entries = 0;
  for (const SliceTraffic& second : outcome.slice_traffic) entries += second.grants + second.reports;
  EXPECT_LT(entries, kPackets / 3);
}

TEST(Sharing, PacketsBetweenTwoGroupsPassOnAPathTooLongForTokens) {
  Sharers region(4, 8s);
  region.plan.conditions.delay = 50ms;
  const std::uint32_t sender = region.script.add_group("sender", mbps(10));
  region.offer(region.script.add_group("receiver", mbps(40)), mbps(30), 1500, server_range(0, 4));
  region.send_last_row_from(sender);
  EXPECT_LT(region.play().shortfall.by_second.back().shortfall(), 0.2);
}

TEST(Sharing, TokensOutlastLateTimers) {
  Sharers region(48, 8s);
  region.plan.conditions.timer_lateness = 7ms;
  region.offer(region.script.add_group("acme", mbps(10)), mbps(20), 1500, server_range(0, 48));
  EXPECT_LT(region.play().shortfall.by_second.back().shortfall(), 0.02);
}

// The pool's estimate falls in the lull, soon after the cap was full, and few servers have reported yet.
TEST(Sharing, ThinSlicesDoNotKeepSwampingThePoolAfterALull) {
  using Lull = std::tuple<std::uint64_t, std::uint64_t, Duration, Duration>;
  for (const auto& [seed, kbps, from, to] :
       {Lull{412, 16'000, 2732ms, 2831ms}, Lull{535, 16'200, 2223ms, 2301ms},
        Lull{613, 17'200, 1470ms, 1544ms}}) {
    Sharers region(17, 6s, seed);
    const std::uint32_t group = region.script.add_group("h", mbps(20));
    region.offer(group, mbps(40), 1500, {0});
    region.last_row().end = 500ms;
    region.offer(group, Rate{1000 * kbps}, 9000, server_range(0, 17));
    region.last_row().start = 500ms;
    region.last_row().end = from;
    region.offer(group, Rate{1000 * kbps}, 9000, server_range(0, 17));
    region.last_row().start = to;
    EXPECT_LT(region.play().shortfall.by_second.back().shortfall(), 0.01) << seed;
  }
}

// Recalled default slices leave debts, and a loose group gets an overdraft for those.
TEST(Sharing, ALooseGroupThatWakesIsNoSlowerThanAStrictOne) {
  const auto first_second = [](Mode mode) {
    Sharers region(96, 2s);
    const std::uint32_t group = region.script.add_group("acme", mbps(100), mode);
    region.offer(group, mbps(35), 1250, {15, 90, 94});
    region.offer(group, mbps(91), scenario::kImix, {63, 87});
    return region.play().shortfall.by_second.front().shortfall();
  };
  EXPECT_LT(first_second(Mode::kLoose), first_second(Mode::kStrict) + 0.01);
}

}  // namespace
}  // namespace tidegate::sim
