// Runs in which a promise is plainly broken. Each must be reported as a breach.

#include <gmock/gmock.h>

#include "audit/planted_run.h"
#include "audit/render.h"
#include "support/known_issue.h"

namespace tidegate::audit {
namespace {

using scenario::ChangeAction;

void expect_broken(const Report& report, Promise promise) {
  const std::string text = verdict_text(report);
  EXPECT_FALSE(report.held(promise)) << text.substr(0, text.find("\n\n"))
                                     << "\nchange delay: " << to_seconds(report.change_delay.max) << " s";
}

void expect_missed_floor(const Report& report) {
  known_issue::fails("judges-miss-breaches", [&] { expect_broken(report, Promise::kFloor); });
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
TEST(PlainBreaches, KnownIssueATrickleThatComesAndGoesBesideASteadyFlow) {
  PlantedRun run;
  const std::uint32_t group = run.add_busy_group();
  for (Duration at = 1900ms; at + 1900ms < 12s; at += 3800ms)
    run.script.offer(group,
                     {.start = at, .end = at + 1900ms, .rate = Rate{8000}, .bytes = 500, .servers = {0}});
  expect_missed_floor(run.limit([](Duration) { return 0; }));
}

TEST(PlainBreaches, KnownIssueAServerThatFlapsAndCarriesNoneOfTheTraffic) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {0, 1});
  for (int i = 1; i <= 6; ++i) run.fault(i * 1900ms, i % 2 == 1 ? "pause" : "resume", "s3");
  expect_missed_floor(run.limit([](Duration) { return 0; }));
}

TEST(PlainBreaches, KnownIssueAChangeThatIsNeverAnsweredInAHealthyRegion) {
  PlantedRun run;
  run.cap_change(1s, run.add_busy_group(), mbps(30));
  run.history.changes[0].acknowledged.reset();
  expect_missed_floor(run.limit([](Duration) { return 0; }));
}

// Every server runs and reaches every other, so each is owed cap / N.
TEST(PlainBreaches, KnownIssueARegionThatForwardsNothingOnceTheMajorityIsLost) {
  PlantedRun run;
  run.add_busy_group();
  run.fault(3s, "kill", "a0-1");
  expect_missed_floor(run.limit([](Duration at) { return at < 3s ? 20 : 0; }));
}

// One cap is scored throughout, and another that is always over its cap never.
TEST(PlainBreaches, KnownIssueTheUnscoredShareOfTheFloorCountsEveryCap) {
  PlantedRun run;
  run.add_busy_group();
  const std::uint32_t other = run.script.add_group("other", mbps(20));
  for (Duration at{}; at < 12s; at += 1500ms)
    run.script.offer(other,
                     {.start = at, .end = at + 1500ms, .rate = mbps(60), .bytes = 500, .servers = {0}});
  Limiter limiter;
  const Report report =
      run.forward([&](const TimedPacket& packet) { return packet.row == 0 && limiter.pass(packet, 20e6); });
  const double unscored = report.coverage[static_cast<std::size_t>(Promise::kFloor)].unscored();
  known_issue::fails("judges-miss-breaches", [&] {
    EXPECT_TRUE(!report.held(Promise::kFloor) || unscored >= 0.5) << "held, with " << unscored << " unscored";
  });
}

}  // namespace
}  // namespace tidegate::audit
