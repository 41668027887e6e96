#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "audit/planted_run.h"
#include "audit/render.h"

namespace tidegate::audit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

double unscored(const Report& report, Promise promise) {
  return report.coverage[static_cast<std::size_t>(promise)].unscored();
}

TEST(Promises, AnExactLimiterHoldsThemAll) {
  PlantedRun run;
  run.add_busy_group();
  const Report report = run.limit([](Duration) { return 20; });
  EXPECT_THAT(broken(report), IsEmpty());
  EXPECT_NEAR(report.worst_strict_window.value, 1, 0.001);
  EXPECT_NEAR(report.floor->value, 1, 0.001);
  EXPECT_LT(report.shortfall.total.shortfall(), 0.001);
  EXPECT_NEAR(unscored(report, Promise::kFloor), 1.0 / 12, 0.001);
  EXPECT_EQ(report.delays.by_class[kAllPackets].max, 50us);
}

TEST(Promises, ALeakOfOnePointOnePercentForOneSecondIsCaught) {
  PlantedRun run;
  run.add_busy_group();
  const auto leak = [](double factor) {
    return [=](Duration at) { return at >= 5500ms && at < 6500ms ? 20 * factor : 20; };
  };
  EXPECT_THAT(broken(run.limit(leak(1.009))), IsEmpty());
  const Report report = run.limit(leak(1.011));
  ASSERT_THAT(broken(report), ElementsAre(Promise::kStrictCap));
  EXPECT_NEAR(to_seconds(report.breaches[0].place.at), 5.5, 0.05);
  EXPECT_THAT(verdict_text(report), HasSubstr("acme ingress at 5."));
  EXPECT_EQ(to_json(report)["broken_promises"][0]["promise"], "strict_cap");
}

TEST(Promises, DoubtAboutClocksIsStatedAndExcusesNoLeak) {
  PlantedRun run;
  run.add_busy_group();
  run.history.clock_error = 5ms;
  const Report report = run.limit([](Duration) { return 20 * 1.011; });
  EXPECT_THAT(broken(report), ElementsAre(Promise::kStrictCap));
  EXPECT_NEAR(report.worst_strict_range.lowest, 1.006, 0.001);
  EXPECT_NEAR(report.worst_strict_range.highest, 1.016, 0.001);
}

TEST(Promises, TheLengthenedSecondTakesInClocksAndPathsButNoRaisedCap) {
  PlantedRun run;
  run.cap_change(6s, run.add_busy_group(), mbps(60));
  run.history.clock_error = 5ms;
  run.history.path_jitter = 2ms;
  const Report report = run.limit([](Duration at) { return at < 6s ? 20 : 59; });
  EXPECT_NEAR(to_json(report)["worst_strict_window_lengthened"].get<double>(), 1.007, 0.001);
}

TEST(Promises, AStarvedGroupIsCaught) {
  PlantedRun run;
  run.add_busy_group();
  const Report report = run.limit([](Duration at) { return at >= 5s && at < 5110ms ? 0 : 20; });
  ASSERT_THAT(broken(report), ElementsAre(Promise::kFloor));
  EXPECT_NEAR(report.floor->value, 0.89, 0.001);
  EXPECT_NEAR(report.shortfall.by_second[5].shortfall(), 0.11, 0.001);
}

TEST(Promises, TheFloorIsOwedFromTheSecondThatEndsTwoSecondsAfterAFault) {
  PlantedRun run;
  run.add_busy_group();
  run.fault(5s, "kill", "a0");
  EXPECT_THAT(broken(run.limit([](Duration at) { return at >= 5s && at < 6090ms ? 0 : 20; })), IsEmpty());
  EXPECT_THAT(broken(run.limit([](Duration at) { return at >= 5s && at < 6110ms ? 0 : 20; })),
              ElementsAre(Promise::kFloor));
}

TEST(Promises, TheFloorIsNotOwedWithoutAMajorityAndOverKServersOrOnBadPaths) {
  for (const auto& [action, target, value] : {std::tuple{"kill", "a0-1 s3", ""},
                                              {"degrade", "s0-3", "delay_ms=30"},
                                              {"degrade", "s1-3", "loss=0.05"}}) {
    PlantedRun run;
    run.add_busy_group();
    run.fault(5s, action, target, value);
    const Report report = run.limit([](Duration at) { return at < 5s ? 20 : 2; });
    EXPECT_THAT(broken(report), IsEmpty()) << action << value;
    EXPECT_NEAR(unscored(report, Promise::kFloor), 8.0 / 12, 0.001);
  }
}

// A replica is paused three times, 1 s apart, and half of the cap passes until a second after the last.
TEST(Promises, OnlyAFaultOnOtherNodesThanTheLastGivesACapTwoMoreSeconds) {
  for (const bool same : {false, true}) {
    PlantedRun run;
    run.add_busy_group();
    for (int i = 0; i < 3; ++i) {
      const std::string replica = "a" + std::to_string(same ? 0 : i);
      run.fault(4s + i * 1s, "pause", replica);
      run.fault(4500ms + i * 1s, "resume", replica);
    }
    const auto poor_until = [](Duration end) {
      return [=](Duration at) { return at >= 4s && at < end ? 10 : 20; };
    };
    EXPECT_THAT(broken(run.limit(poor_until(6100ms))), IsEmpty());
    EXPECT_EQ(run.limit(poor_until(6300ms)).held(Promise::kFloor), !same);
  }
}

TEST(Promises, FaultsOnServersThatCarryNothingGiveACapNoMoreTime) {
  for (const bool idle : {false, true}) {
    PlantedRun run;
    run.add_busy_group(Mode::kStrict, idle ? server_range(0, 2) : server_range(0, 4));
    for (int i = 0; i < 4; ++i) run.fault(4s + i * 1s, "degrade", i % 2 == 0 ? "s2" : "s3", "delay_ms=1");
    const Report report = run.limit([](Duration at) { return at >= 4s && at < 8s ? 10 : 20; });
    EXPECT_EQ(report.held(Promise::kFloor), !idle);
  }
}

TEST(Promises, WithoutAMajorityEachSecondIsOwedMostOfTheEvenShare) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {3});
  run.fault(4s, "kill", "a0-1");
  const auto gap = [](Duration length) {
    return [=](Duration at) { return at < 4s ? 20 : at < 4800ms || (at > 8s && at < 8s + length) ? 0 : 4.9; };
  };
  const Report within = run.limit(gap(70ms));
  EXPECT_THAT(broken(within), IsEmpty());
  EXPECT_NEAR(unscored(within, Promise::kFloor), 1.8 / 12, 0.001);
  const Report report = run.limit(gap(100ms));
  ASSERT_THAT(broken(report), ElementsAre(Promise::kFloor));
  EXPECT_TRUE(report.breaches[0].headless);
}

TEST(Promises, AnEvenShareOfManyPacketsIsOwedEachSecondUnderSlightOverloadToo) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {3});
  run.scenario.rows[0].rate = mbps(6);
  run.fault(4s, "kill", "a0-1");
  const Report report = run.limit([](Duration at) {
    return at < 4s ? 20 : at > 8s && at < 8200ms ? 0 : 4.9;
  });
  EXPECT_TRUE(std::ranges::any_of(report.breaches, [](const Breach& breach) { return breach.headless; }));
}

TEST(Promises, AServerThatStartsWithoutAMajorityIsOwedItsShareOnlyOnceItIsReady) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {3});
  run.fault(2s, "kill", "a0-1 s0");
  run.fault(3s, "start", "s0");
  const auto silent = [](Duration at) { return at < 2s ? 20 : 0; };
  EXPECT_THAT(broken(run.limit(silent)), IsEmpty());
  run.history.readies.push_back({6s, server_id(0)});
  EXPECT_THAT(broken(run.limit(silent)), ElementsAre(Promise::kFloor));
}

TEST(Promises, DemandUnderTheCapMayShareItWithAServerInDoubt) {
  PlantedRun run;
  run.script.offer(run.add_busy_group(Mode::kStrict, {0}),
                   {.end = 12s, .rate = mbps(10), .bytes = 500, .servers = {1}});
  run.history.doubts.push_back({server_id(0), 0s, 12s});
  std::array<Limiter, 2> rows;
  const Report report = run.forward([&](const TimedPacket& packet) {
    return rows.at(packet.row).pass(packet, packet.row == 0 ? 17e6 : 3e6);
  });
  EXPECT_THAT(broken(report), IsEmpty());
}

TEST(Promises, LooseExcessMayLastThreeSecondsOfWindowStarts) {
  PlantedRun run;
  run.add_busy_group(Mode::kLoose);
  const auto excess = [](Duration length) {
    return [=](Duration at) { return at >= 4s && at < 4s + length ? 40 : 20; };
  };
  const Report within = run.limit(excess(2s));
  EXPECT_THAT(broken(within), IsEmpty());
  EXPECT_NEAR(within.longest_loose_excess.value, 2.98, 0.002);
  EXPECT_NEAR(within.worst_loose_window.value, 2, 0.002);
  EXPECT_THAT(broken(run.limit(excess(2100ms))), ElementsAre(Promise::kLooseExcess));
}

TEST(Promises, ACutOffServerIsHeldToTheEvenShareOnceItsLeaseIsOver) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {3});
  run.fault(4s, "mute", "s3");
  const Report within = run.limit([](Duration at) { return at < 4400ms ? 20 : 4; });
  EXPECT_THAT(broken(within), IsEmpty());
  ASSERT_EQ(within.unleased.size(), 1);
  EXPECT_NEAR(within.unleased[0].mean_share, 0.8, 0.005);
  EXPECT_FALSE(within.unleased[0].majority_lost);
  EXPECT_THAT(broken(run.limit([](Duration at) { return at < 4400ms ? 20 : 5.02; })),
              ElementsAre(Promise::kSafeShare));
  EXPECT_THAT(broken(run.limit([](Duration at) { return at < 4500ms ? 20 : 4; })),
              ElementsAre(Promise::kSafeShare));
}

TEST(Promises, WithoutAllocatorsAServersPoorestSecondIsMeasuredAfterItsGrace) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {3});
  run.fault(4s, "kill", "a0-2");
  const auto dip = [](Duration at) { return at < 4s ? 20 : at < 4790ms || (at > 8s && at < 8500ms) ? 0 : 4; };
  const Report report = run.limit(dip);
  ASSERT_EQ(report.unleased.size(), 1);
  EXPECT_TRUE(report.unleased[0].majority_lost);
  EXPECT_NEAR(report.unleased[0].poorest_second.value_or(0), 0.4, 0.01);
  EXPECT_NEAR(report.unleased[0].after_grace, 7.2 / 7.6, 0.001);

  run.scenario.rows[0].end = 4700ms;
  const UnleasedSpell brief = run.limit(dip).unleased.at(0);
  EXPECT_EQ(brief.after_grace, 0);
  EXPECT_EQ(brief.poorest_second, std::nullopt);
}

TEST(Promises, AServerThatReachesAMajorityKeepsItsLease) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {3});
  run.fault(4s, "partition", "s3", "a0");
  const Report report = run.limit([](Duration) { return 20; });
  EXPECT_THAT(broken(report), IsEmpty());
  EXPECT_THAT(report.unleased, IsEmpty());
}

TEST(Promises, AReplicaThatWakesForNoTimeMayRenewLeasesFromItsBacklog) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {3});
  run.fault(4s, "pause", "a0-1");
  run.fault(4300ms, "resume", "a1");
  run.fault(4300ms, "pause", "a1");
  EXPECT_THAT(broken(run.limit([](Duration at) { return at < 4700ms ? 20 : 4.9; })), IsEmpty());
  EXPECT_THAT(broken(run.limit([](Duration at) { return at < 4800ms ? 20 : 4.9; })),
              ElementsAre(Promise::kSafeShare));
}

TEST(Promises, ABatchThatLeavesAfterAPauseCountsWhenItArrives) {
  PlantedRun run;
  run.add_busy_group();
  std::ignore = run.limit([](Duration) { return 20; });
  for (PacketRecord& packet : run.packets) {
    if (packet.received() && packet.sent_us / 20'000 == 200) packet.received_us += 3'000'000;
  }
  EXPECT_THAT(broken(audit(run.scenario, run.history, run.packets)),
              ElementsAre(Promise::kStrictCap, Promise::kWait));
}

TEST(Promises, AStartingServerCountsFromReadinessOrAfterTwoSeconds) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {0});
  run.fault(2s, "kill", "s0");
  run.fault(4s, "start", "s0");
  const auto silent_until_6s = [](Duration at) { return at >= 2s && at < 6s ? 0 : 20; };
  EXPECT_LT(run.limit(silent_until_6s).shortfall.total.shortfall(), 0.003);
  run.history.readies.push_back({5s, server_id(0)});
  EXPECT_NEAR(run.limit(silent_until_6s).shortfall.total.shortfall(), 1.0 / 9, 0.003);
}

TEST(Figures, RecoveryEndsWhenAShortWindowIsFullAgain) {
  PlantedRun run;
  const std::uint32_t group = run.script.add_group("acme", mbps(20));
  run.script.offer(group, {.end = 6s, .rate = mbps(60), .bytes = 500, .servers = {0}});
  run.script.offer(group, {.start = 6s, .end = 12s, .rate = mbps(60), .bytes = 500, .servers = {1, 2, 3}});
  const Report report = run.limit([](Duration at) { return at >= 6s && at < 6300ms ? 0 : 20; });
  EXPECT_EQ(report.recovery.count, 2);
  EXPECT_NEAR(to_seconds(report.recovery.max), 0.29, 0.002);
  EXPECT_EQ(report.slowest_recoveries[0].servers_after, 3);
  EXPECT_NEAR(report.shortfall.by_age[1].shortfall(), 0.5, 0.01);
}

TEST(Figures, RecoveryIsNotCountedWhereAnEvenSplitWouldDo) {
  PlantedRun run;
  run.add_busy_group();
  EXPECT_EQ(run.limit([](Duration) { return 20; }).recovery.count, 0);
}

TEST(Figures, APacketBetweenTwoGroupsIsOwedOnlyWhatBothCapsAllow) {
  PlantedRun run;
  run.add_busy_group();
  run.scenario.rows[0].source = run.script.member(run.script.add_group("small", mbps(10)), 0).base;
  const Report report = run.limit([](Duration) { return 10; });
  EXPECT_THAT(broken(report), IsEmpty());
  EXPECT_LT(report.shortfall.total.shortfall(), 0.002);
  EXPECT_EQ(run.limit([](Duration) { return 8; }).breaches.at(0).place.group, "small");
}

TEST(Promises, NoFloorIsOwedOnPacketsThatAnotherBusyCapMayHoldBack) {
  PlantedRun run;
  run.add_busy_group();
  const std::uint32_t sender = run.script.add_group("sender", mbps(30));
  run.scenario.rows[0].source = run.script.member(sender, 0).base;
  scenario::Row rival = run.scenario.rows[0];
  rival.destination = Address::ipv4(1);
  rival.end = 6s;
  run.scenario.rows.push_back(rival);
  const auto share_equally_until = [&](Duration until) {
    std::array<Limiter, 2> rows;
    return run.forward([&](const TimedPacket& packet) {
      return rows.at(packet.row).pass(packet, packet.at < until ? 15e6 : 20e6);
    });
  };
  EXPECT_THAT(broken(share_equally_until(7s)), IsEmpty());
  EXPECT_THAT(broken(share_equally_until(8s)), ElementsAre(Promise::kFloor));
}

TEST(Figures, PacketsThatTheHarnessLostAreNotOwed) {
  PlantedRun run;
  run.add_busy_group();
  std::ignore = run.limit([](Duration) { return 20; });
  for (PacketRecord& packet : run.packets) {
    if (packet.sent_us / 1'000'000 == 0) packet.received_us = PacketRecord::kLostByHarness;
  }
  const Report report = audit(run.scenario, run.history, run.packets);
  EXPECT_LT(report.shortfall.total.shortfall(), 0.002);
  EXPECT_EQ(report.totals.lost_by_harness, 15'000);
}

}  // namespace
}  // namespace tidegate::audit
