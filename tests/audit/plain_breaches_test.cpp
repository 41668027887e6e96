// Runs in which a promise is plainly broken. Each must be reported as a breach.

#include <gmock/gmock.h>

#include "audit/planted_run.h"
#include "audit/render.h"

namespace tidegate::audit {
namespace {

using scenario::ChangeAction;

void expect_broken(const Report& report, Promise promise) {
  const std::string text = verdict_text(report);
  EXPECT_FALSE(report.held(promise)) << text.substr(0, text.find("\n\n"))
                                     << "\nchange delay: " << to_seconds(report.change_delay.max) << " s";
}

// The group is offered 60 Mbps. Its cap goes from 20 to 100.
TEST(PlainBreaches, ARaiseThatNeverBindsUnderADemandBetweenTheTwoCaps) {
  PlantedRun run;
  run.cap_change(2s, run.add_busy_group(), mbps(100));
  expect_broken(run.limit([](Duration) { return 20; }), Promise::kChanges);
}

TEST(PlainBreaches, ARaiseThatBindsAfterSixSeconds) {
  PlantedRun run;
  run.cap_change(2s, run.add_busy_group(Mode::kStrict, {0, 1}), mbps(100));
  expect_broken(run.limit([](Duration at) { return at < 8s ? 20 : 100; }), Promise::kChanges);
}

TEST(PlainBreaches, ARaiseThatIsRolledBackUnderADemandBetweenTheTwoCaps) {
  PlantedRun run;
  run.cap_change(2s, run.add_busy_group(), mbps(100));
  expect_broken(run.limit([](Duration at) { return at < 2s || at >= 6s ? 20 : 100; }), Promise::kChanges);
}

TEST(PlainBreaches, AMoveToARoomyGroupThatNeverBinds) {
  PlantedRun run;
  const std::uint32_t small = run.add_busy_group();
  const std::uint32_t large = run.script.add_group("large", mbps(100));
  run.change(2s,
             {.action = ChangeAction::kMoveMember, .group = large, .members = {run.script.member(small, 0)}});
  expect_broken(run.limit([](Duration) { return 20; }), Promise::kChanges);
}

// Whichever group a server takes the address to be in, the two caps of 20 Mbps cannot pass 60.
TEST(PlainBreaches, AMovingAddressThatPaysNeitherCap) {
  PlantedRun run;
  const std::uint32_t from = run.add_busy_group();
  const std::uint32_t to = run.script.add_group("other", mbps(20));
  run.change(4s, {.action = ChangeAction::kMoveMember, .group = to, .members = {run.script.member(from, 0)}});
  expect_broken(run.limit([](Duration at) { return at > 4s && at < 6s ? 100 : 20; }), Promise::kStrictCap);
}

// The same for good, on a server that hears the allocators and cannot answer. It has no lease.
TEST(PlainBreaches, AMovedAddressThatAMutedServerNeverLimits) {
  PlantedRun run;
  const std::uint32_t from = run.add_busy_group(Mode::kStrict, {3});
  const std::uint32_t to = run.script.add_group("other", mbps(20));
  run.fault(1s, "mute", "s3");
  run.change(2s, {.action = ChangeAction::kMoveMember, .group = to, .members = {run.script.member(from, 0)}});
  expect_broken(run.limit([](Duration at) { return at > 2s ? 100 : 4.9; }), Promise::kSafeShare);
}

// In the next three, a steady 60 Mbps on a cap of 20 gets nothing at all.
TEST(PlainBreaches, ATrickleThatComesAndGoesBesideASteadyFlow) {
  PlantedRun run;
  const std::uint32_t group = run.add_busy_group();
  for (Duration at = 1900ms; at + 1900ms < 12s; at += 3800ms)
    run.script.offer(group,
                     {.start = at, .end = at + 1900ms, .rate = Rate{8000}, .bytes = 500, .servers = {0}});
  expect_broken(run.limit([](Duration) { return 0; }), Promise::kFloor);
}

TEST(PlainBreaches, AServerThatFlapsAndCarriesNoneOfTheTraffic) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {0, 1});
  for (int i = 1; i <= 6; ++i) run.fault(i * 1900ms, i % 2 == 1 ? "pause" : "resume", "s3");
  expect_broken(run.limit([](Duration) { return 0; }), Promise::kFloor);
}

TEST(PlainBreaches, AChangeThatIsNeverAnsweredInAHealthyRegion) {
  PlantedRun run;
  run.cap_change(1s, run.add_busy_group(), mbps(30));
  run.history.changes[0].acknowledged.reset();
  expect_broken(run.limit([](Duration) { return 0; }), Promise::kFloor);
}

// Every server runs and reaches every other, so each is owed cap / N.
TEST(PlainBreaches, ARegionThatForwardsNothingOnceTheMajorityIsLost) {
  PlantedRun run;
  run.add_busy_group();
  run.fault(3s, "kill", "a0-1");
  expect_broken(run.limit([](Duration at) { return at < 3s ? 20 : 0; }), Promise::kFloor);
}

// One cap is scored throughout. The demand of another hops between servers, and is never steady for 2 s.
TEST(PlainBreaches, TheUnscoredShareOfTheFloorCountsEveryCap) {
  for (const bool hops : {false, true}) {
    PlantedRun run;
    run.add_busy_group();
    const std::uint32_t other = run.script.add_group("other", mbps(20));
    for (std::uint16_t i = 0; i < 8; ++i) {
      run.script.offer(other, {.start = i * 1500ms,
                               .end = (i + 1) * 1500ms,
                               .rate = mbps(60),
                               .bytes = 500,
                               .servers = server_range(hops ? i % 2 : 0, 1)});
    }
    Limiter limiter;
    const Report report =
        run.forward([&](const TimedPacket& packet) { return packet.row == 0 && limiter.pass(packet, 20e6); });
    EXPECT_EQ(report.held(Promise::kFloor), hops);
    EXPECT_NEAR(report.coverage[static_cast<std::size_t>(Promise::kFloor)].unscored(),
                (hops ? 13.0 : 2.0) / 24, 0.001);
  }
}

TEST(PlainBreaches, SteadyDemandUnderTheCapThatIsDropped) {
  PlantedRun run;
  run.script.set_cap(run.add_busy_group(), mbps(120));
  expect_broken(run.limit([](Duration) { return 0; }), Promise::kFloor);
  expect_broken(run.limit([](Duration at) { return at > 6s && at < 7100ms ? 53 : 61; }), Promise::kFloor);
  EXPECT_THAT(broken(run.limit([](Duration at) { return at < 1s ? 0 : 55; })), testing::IsEmpty());
}

// No one second has enough of its packets to judge by.
TEST(PlainBreaches, ASparseFlowUnderTheCapThatLosesAFifth) {
  PlantedRun run;
  run.script.offer(run.script.add_group("acme", mbps(20)),
                   {.end = 12s, .rate = mbps(2), .bytes = 9000, .servers = {0}});
  const auto losing_one_in = [&](int packets) {
    int count = 0;
    return run.forward([&](const TimedPacket&) { return ++count % packets != 0; });
  };
  expect_broken(losing_one_in(5), Promise::kFloor);
  EXPECT_THAT(broken(losing_one_in(25)), testing::IsEmpty());
}

TEST(PlainBreaches, PacketsThatWaitForHalfASecond) {
  PlantedRun run;
  run.add_busy_group();
  std::ignore = run.limit([](Duration) { return 20; });
  for (PacketRecord& packet : run.packets) packet.received_us += packet.received() ? 500'000 : 0;
  run.history.longest_stall = 200ms;
  expect_broken(audit(run.scenario, run.history, run.packets), Promise::kWait);
  run.history.longest_stall = 201ms;
  EXPECT_THAT(broken(audit(run.scenario, run.history, run.packets)), testing::IsEmpty());
}

}  // namespace
}  // namespace tidegate::audit
