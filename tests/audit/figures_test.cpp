// Delay, loss under the cap, unfairness and huge trains, each on a planted fault.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "audit/planted_run.h"
#include "audit/render.h"

namespace tidegate::audit {
namespace {

using scenario::Pacing;
using scenario::Row;
using testing::HasSubstr;
using testing::IsEmpty;

// On a cap of 20 Mbps, 5 of these packets are 0.25% of a second, and 50 are 2.5%.
Row trains(std::uint32_t packets, Rate rate, Duration end = 12s) {
  return {
      .end = end, .rate = rate, .bytes = 1250, .pacing = Pacing::kBurst, .burst = packets, .servers = {0}};
}

std::uint32_t add(PlantedRun& run, std::string name, const Row& row) {
  const std::uint32_t group = run.script.add_group(std::move(name), mbps(20));
  run.script.offer(group, row);
  return group;
}

Report hold(PlantedRun& run, const std::function<Duration(const PacketRecord&)>& wait) {
  std::ignore = run.forward([](const TimedPacket&) { return true; });
  for (PacketRecord& packet : run.packets)
    packet.received_us = PacketRecord::time_of(micros(packet.sent_us) + wait(packet));
  return audit(run.scenario, run.history, run.packets);
}

TEST(Delay, IsGivenForEachKindOfCapAndNamesTheWorst) {
  PlantedRun run;
  add(run, "quiet", trains(5, mbps(1)));
  add(run, "busy", trains(5, mbps(15)));
  add(run, "roomy", trains(6, mbps(10)));
  add(run, "nearly", trains(50, mbps(19)));
  add(run, "full", trains(50, mbps(20)));
  add(run, "huge", trains(51, mbps(19)));
  const std::array<Duration, 6> waits = {30ms, 500us, 40ms, 70ms, 60ms, 80ms};
  const Report report = hold(run, [&](const PacketRecord& packet) { return waits.at(packet.row); });
  const auto json = to_json(report);
  for (const auto& [name, group, p99] : {std::tuple{"all", "huge", 80},
                                         {"held", "huge", 80},
                                         {"smooth", "quiet", 30},
                                         {"lumpy", "huge", 80},
                                         {"lumpy_full", "full", 60},
                                         {"lumpy_under_90", "roomy", 40},
                                         {"huge", "huge", 80}}) {
    EXPECT_EQ(json["added_delay_ms"][name]["p99"], p99) << name;
    EXPECT_EQ(json["where"]["added_delay_ms"][name]["group"], group) << name;
  }
  EXPECT_EQ(json["added_delay_ms"]["worst_busy_smooth"]["group"], "busy");
  EXPECT_EQ(json["added_delay_ms"]["worst_busy_smooth"]["p99"], 0.5);
  const auto& classes = report.delays.by_class;
  EXPECT_EQ(classes[kSmooth].count + classes[kLumpy].count, run.packets.size());
  EXPECT_NEAR(classes[kHeld].count, run.packets.size() - 18'000, 5);
  EXPECT_NEAR(classes[kHuge].count, 22'800, 51);
  EXPECT_THAT(verdict_text(report), HasSubstr("worst busy cap p99 0.5 ms, busy ingress"));
}

TEST(Delay, ACapIsLumpyUntilTwoSecondsAfterItsTrainsEndOrItIsRaised) {
  for (const bool raised : {false, true}) {
    PlantedRun run;
    const std::uint32_t group = add(run, "acme", trains(20, mbps(5), raised ? 12s : 4010ms));
    run.script.offer(group, trains(1, mbps(5)));
    if (raised) run.cap_change(4s, group, mbps(400));
    const Delays delays =
        hold(run, [](const PacketRecord& packet) { return packet.sent_us < 6'010'000 ? 90ms : 2ms; }).delays;
    EXPECT_EQ(delays.by_class[kSmooth].max, 2ms);
    EXPECT_EQ(delays.by_class[kLumpy].count, std::ranges::count_if(run.packets, [](const auto& packet) {
                return packet.sent_us < 6'010'000;
              }));
  }
}

TEST(Delay, APacketBetweenTwoGroupsCountsOnceAndGoesByTheLumpierCap) {
  PlantedRun run;
  add(run, "large", trains(5, mbps(6)));
  run.scenario.rows[0].source = run.script.member(run.script.add_group("small", mbps(10)), 0).base;
  const Delays delays = hold(run, [](const PacketRecord&) { return 7ms; }).delays;
  EXPECT_EQ(delays.by_class[kLumpy].count, run.packets.size());
  EXPECT_EQ(delays.by_class[kSmooth].count, 0);
}

TEST(Delay, OnlyHugeTrainsMayWaitOver300Milliseconds) {
  for (const auto& [packets, limit] : {std::pair<std::uint32_t, Duration>{50, 300ms}, {51, 1s}}) {
    PlantedRun run;
    add(run, "acme", trains(packets, mbps(5)));
    run.fault(2s, "partition", "s0");
    EXPECT_EQ(hold(run, [&](const PacketRecord&) { return limit; }).delays.overdue, 0);
    const Report report = hold(run, [&](const PacketRecord&) { return limit + 1us; });
    EXPECT_EQ(report.delays.overdue, run.packets.size());
    EXPECT_EQ(report.delays.most_overdue.place.group, "acme");
    EXPECT_THAT(verdict_text(report), HasSubstr("packets waited too long"));
  }
}

TEST(Delay, APacketThatWaitsForAPausedServerIsNotOverdue) {
  PlantedRun run;
  add(run, "acme", trains(1, mbps(5)));
  run.fault(2s, "pause", "s0");
  run.fault(4s, "resume", "s0");
  const Report report = hold(run, [](const PacketRecord& packet) {
    return packet.sent_us / 2'000'000 == 1 ? 4s - micros(packet.sent_us) : 0s;
  });
  EXPECT_EQ(report.delays.overdue, 0);
}

TEST(LossUnderCap, SeesDroppedTrainsThatShortfallMisses) {
  PlantedRun run;
  add(run, "acme", trains(100, mbps(6)));
  std::uint32_t count = 0;
  const Report report = run.forward([&](const TimedPacket&) { return count++ % 4 != 0; });
  EXPECT_EQ(report.shortfall.total.shortfall(), 0);
  EXPECT_NEAR(to_json(report)["loss_under_cap"].get<double>(), 0.25, 1e-6);
  EXPECT_EQ(to_json(report)["where"]["loss_under_cap"][0]["group"], "acme");
  EXPECT_THAT(verdict_text(report), HasSubstr("Under the cap 25.000% lost; most by acme ingress"));
}

TEST(LossUnderCap, LeavesOutFullerCapsThoseThatMeetThemAndUnreachableServers) {
  PlantedRun run;
  const std::uint32_t spiky = add(run, "spiky", trains(1, mbps(10)));
  run.script.offer(spiky, {.start = 5700ms, .end = 6200ms, .rate = mbps(17), .bytes = 500, .servers = {0}});
  add(run, "partner", trains(1, mbps(15)));
  run.scenario.rows.back().source = run.script.member(run.script.add_group("small", mbps(10)), 0).base;
  add(run, "stranded", {.end = 12s, .rate = mbps(10), .bytes = 500, .servers = {1}});
  run.fault(6s, "kill", "s1");
  const Report report =
      run.forward([](const TimedPacket& packet) { return packet.server == 1 && packet.at < 6s; });
  EXPECT_EQ(report.under_cap.short_bytes, 0);
  EXPECT_NEAR(report.under_cap.ideal_bytes, 7'500'000, 1000);
}

// Each server is offered 15 Mbps of a cap of 20.
Report favour_s2(PlantedRun& run, Duration from) {
  std::array<Limiter, 4> servers;
  return run.forward([&](const TimedPacket& packet) {
    return servers.at(packet.server).pass(packet, packet.at < from ? 5e6 : packet.server == 2 ? 11e6 : 3e6);
  });
}

TEST(Unfairness, IsTheGapBetweenAServersLossAndItsCaps) {
  PlantedRun run;
  run.add_busy_group();
  EXPECT_LT(favour_s2(run, 12s).unfairness.value().gap(), 0.001);
  const Report report = favour_s2(run, 7s);
  EXPECT_THAT(broken(report), IsEmpty());
  EXPECT_NEAR(to_json(report)["unfairness"].get<double>(), 0.4, 0.001);
  EXPECT_EQ(to_json(report)["where"]["unfairness"]["server"], "s2");
  EXPECT_THAT(verdict_text(report), HasSubstr("40.0 points: s2 lost 26."));
}

TEST(Unfairness, NeedsOneBusyAddressFiveCalmSecondsAndAThousandPackets) {
  PlantedRun two_addresses;
  const std::uint32_t group = two_addresses.add_busy_group();
  two_addresses.script.offer(group, trains(1, mbps(30)), 1);
  EXPECT_FALSE(favour_s2(two_addresses, 0s).unfairness);

  PlantedRun disturbed;
  disturbed.add_busy_group();
  disturbed.fault(4s, "kill", "a0");
  disturbed.fault(8s, "start", "a0");
  EXPECT_FALSE(favour_s2(disturbed, 0s).unfairness);

  PlantedRun thin;
  thin.script.offer(thin.add_busy_group(Mode::kStrict, {0}),
                    {.end = 12s, .rate = mbps(1), .bytes = 1250, .servers = {2}});
  EXPECT_EQ(favour_s2(thin, 0s).unfairness.value().server, 0);
}

TEST(HugeTrains, AFloorMissedUnderThemIsToldApartAndHidesNoOtherMiss) {
  PlantedRun run;
  run.script.offer(run.add_busy_group(), trains(51, mbps(1), 4s));
  const auto holes = [](Duration at) {
    return (at >= 2s && at < 2500ms) || (at >= 9s && at < 9200ms) ? 0 : 20;
  };
  const Report report = run.limit(holes);
  ASSERT_EQ(report.breaches.size(), 2);
  EXPECT_TRUE(report.breaches[0].huge_trains);
  EXPECT_NEAR(report.breaches[0].measured, 0.5, 0.01);
  EXPECT_FALSE(report.breaches[1].huge_trains);
  EXPECT_NEAR(report.breaches[1].measured, 0.8, 0.01);

  run.scenario.rows[1].burst = 50;
  const Report lumpy = run.limit(holes);
  ASSERT_EQ(lumpy.breaches.size(), 1);
  EXPECT_FALSE(lumpy.breaches[0].huge_trains);
}

}  // namespace
}  // namespace tidegate::audit
