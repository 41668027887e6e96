// The whole region starts on wrong wall clocks, which are set right later.
#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::IsEmpty;

constexpr std::array kReplicas = {kA0, kA1, kA2};
constexpr std::array kNodes = {kA0, kA1, kA2, server_id(0), kS1, server_id(2), server_id(3)};

class ColdStartTest : public UsageTest {
 protected:
  ColdStartTest() {
    region.run(400s + 500ms);
    first_bill_ = ingress(report()).bytes.at(0);
  }

  void step_all(Duration step) {
    for (const NodeId node : kNodes) region.step_wall_clock(node, step);
  }

  void start_cold(Duration stop, Duration step) {
    stop_everything();
    region.run(stop);
    step_all(step);
    start_the_rest();
    region.run(100s);
  }

  void expect_true_dates() {
    for (const NodeId node : kNodes) EXPECT_NEAR(region.clock_of(node), region.now(), 1) << to_string(node);
  }

  void crash_and_mend_clocks_in_turn(Duration stop, Duration error) {
    for (const NodeId node : kNodes) region.kill(node);
    region.run(stop);
    step_all(error);
    start_the_rest();
    region.run(30s);
    for (const NodeId node : kNodes) {
      region.step_wall_clock(node, -error);
      region.run(7s);
    }
  }

  void mend_clocks_and_lose_disks(Duration stop, Duration error) {
    start_cold(stop, error);
    region.kill(kA2);
    step_all(-error);
    region.run(20s);
    for (const NodeId node : kNodes) region.kill(node);
    start_the_rest();
    for (const NodeId replica : kReplicas) {
      region.run(20s);
      region.wipe(replica);
      region.start(replica);
    }
  }

  void expect_live_answers() {
    const Second now = region.clock_of(kA0);
    const Explanation explanation = region.explain(0, 1, {now - 5, now - 2});
    EXPECT_EQ(explanation.span.from, now - 5);
    EXPECT_EQ(explanation.directions[0].total.forwarded, 12'000);
    EXPECT_NEAR(region.busiest(1).second, region.clock_of(kA0), 3);
    const RatePage rates = region.rates(2, {});
    EXPECT_NEAR(rates.second, region.clock_of(kA0), 3);
    EXPECT_EQ(region.rates(1, {}, rates.second).digest, rates.digest);
  }

  // Also the intervals that lie in the future.
  UsageReport whole_bill(NodeId replica) {
    return region.usage(replica.index, {.name = "acme"}, {FakeRegion::kStart, region.clock_of(replica)})
        .value()
        .report;
  }

  // No byte is missing, and each interval that has any of the time from the first stop to `until` is marked.
  void expect_marks_until(Second until) {
    settle();
    for (const NodeId replica : kReplicas) {
      const UsageReport usage = whole_bill(replica);
      EXPECT_EQ(ingress(usage).total_bytes, region.forwarded(kAcme));
      EXPECT_EQ(ingress(usage).bytes.at(0), first_bill_);
      for (const IntervalState& interval : usage.intervals) {
        EXPECT_EQ(!interval.gaps.empty(), FakeRegion::kStart < interval.start && interval.start < until)
            << interval.start - FakeRegion::kStart;
      }
    }
  }

  void expect_marks_to_the_present() { expect_marks_until(region.clock_of(kA0) + kInterval); }

 private:
  std::uint64_t first_bill_ = 0;
};

// The parameter is the error in seconds.
class WrongStartTest : public ColdStartTest, public testing::WithParamInterface<Second> {
 protected:
  const Duration error = GetParam() * 1s;
  const Duration stop = GetParam() > 0 ? 20s : 1000s;
};

INSTANTIATE_TEST_SUITE_P(, WrongStartTest, testing::Values(86400, 86477, 431, -990));

TEST_P(WrongStartTest, TheDatesAreMarkedOnceTheWallClocksAreSetRight) {
  start_cold(stop, error);
  region.run(700s);
  step_all(-error);
  region.run(20s);
  expect_live_answers();
  expect_marks_to_the_present();
}

TEST_P(WrongStartTest, KnownIssueTheyComeBackThen) {
  start_cold(stop, error);
  region.run(700s);
  step_all(-error);
  region.run(20s);
  EXPECT_NEAR(region.clock_of(kA0), region.now(), std::abs(GetParam()) + 1);
  known_issue::fails("cold-start-moves-the-clock", [&] { expect_true_dates(); });
}

TEST_P(WrongStartTest, TheyAreMarkedAfterACrashToo) {
  crash_and_mend_clocks_in_turn(stop, error);
  expect_marks_to_the_present();
}

TEST_P(WrongStartTest, TheMarksOutlastColdStartsAndEveryReplicasDisk) {
  mend_clocks_and_lose_disks(stop, error);
  region.run(60s);
  expect_marks_to_the_present();
}

TEST_F(ColdStartTest, TheDatesAreMarkedIfTheRegionIsStoppedToSetTheClocks) {
  start_cold(20s, 24h);
  start_cold(500s, -24h);
  expect_marks_to_the_present();
}

TEST_F(ColdStartTest, ARegionThatIsCreatedAnewTakesTheMarksFromItsServers) {
  start_cold(20s, 24h);
  step_all(-24h);
  region.run(20s);
  const consensus::RegionId lost = region.id();
  stop_everything();
  for (const NodeId replica : kReplicas) region.wipe(replica);
  region.set_id(consensus::new_region_id(1000));
  for (const NodeId replica : kReplicas) region.start(replica);
  region.name({1, "acme"});
  region.run(10s);
  start_the_rest();
  region.run(30s);
  region.adopt(lost);
  region.run(60s);
  expect_marks_to_the_present();
}

TEST_F(ColdStartTest, TheMarksEndWithAStopThatOutlastsTheError) {
  start_cold(20s, 310s);
  step_all(-310s);
  region.run(20s);
  start_cold(400s, 0s);
  const Second mended = region.now() - 100;
  region.run(700s);
  expect_true_dates();
  expect_marks_until(mended);
}

class StartBehindTheRecordsTest : public ColdStartTest {
 protected:
  static constexpr Duration kError = -86477s;

  // No byte is missing, an interval without a gap has its own, and the latest have no gap.
  void expect_true_bills() {
    run_into_next_interval(kInterval + 20);
    expect_true_dates();
    settle();
    for (const NodeId replica : kReplicas) {
      const UsageReport usage = whole_bill(replica);
      EXPECT_EQ(ingress(usage).total_bytes, region.forwarded(kAcme));
      ASSERT_EQ(usage.intervals.size(), (region.now() - FakeRegion::kStart) / kInterval + 1);
      for (std::size_t index = 1; index + 1 < usage.intervals.size(); ++index) {
        EXPECT_TRUE(!usage.intervals[index].gaps.empty() || ingress(usage).bytes[index] == kFullInterval)
            << index;
      }
      EXPECT_THAT(usage.intervals[usage.intervals.size() - 2].gaps, IsEmpty());
      EXPECT_THAT(usage.intervals.back().gaps, IsEmpty());
    }
  }
};

TEST_F(StartBehindTheRecordsTest, TheClockLeapsWhenTheWallClocksAreSetRight) {
  start_cold(1000s, kError);
  region.run(700s);
  step_all(-kError);
  const Second mended = region.now();
  region.run(20s);
  expect_true_dates();
  expect_live_answers();
  expect_true_bills();
  expect_marks_until(mended);
}

TEST_F(StartBehindTheRecordsTest, SoItDoesAfterACrash) {
  crash_and_mend_clocks_in_turn(1000s, kError);
  expect_true_bills();
}

TEST_F(StartBehindTheRecordsTest, TheDatesOutlastColdStartsAndEveryReplicasDisk) {
  mend_clocks_and_lose_disks(1000s, kError);
  expect_true_bills();
}

TEST_F(ColdStartTest, AStepThatTheStopCannotAccountForChangesNothing) {
  start_cold(1000s, 0s);
  step_all(-1h);
  region.run(20s);
  expect_true_dates();
  EXPECT_THAT(gaps(report()), IsEmpty());
  for (const Duration step : {Duration(2h), Duration(-1h)}) {
    step_all(step);
    region.run(20s);
    expect_true_dates();
  }
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(ColdStartTest, OneThatItCanMovesNoDateAndIsAGapWhileItLasts) {
  start_cold(2h, 0s);
  step_all(-1h);
  region.run(20s);
  expect_true_dates();
  EXPECT_THAT(gaps(report()), testing::Contains(testing::Key(kUnknownServer)));
  region.run(80s);
  step_all(1h);
  region.run(20s);
  expect_true_dates();
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(ColdStartTest, AStepAheadLeavesNoGapIfItIsTakenBackInABriefStop) {
  start_cold(20s, 0s);
  step_all(1h);
  region.run(20s);
  start_cold(20s, -1h);
  expect_true_dates();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(ColdStartTest, AStepAheadLeavesNoGapBetweenTwoLongStopsThatAreShorterThanIt) {
  start_cold(400s, 0s);
  step_all(1h);
  region.run(20s);
  start_cold(400s, -1h);
  expect_true_dates();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(ColdStartTest, KnownIssueAStepAheadLeavesNoGapThoughTheSecondStopOutlastsIt) {
  start_cold(20s, 0s);
  step_all(600s);
  region.run(20s);
  start_cold(700s, -600s);
  expect_true_dates();
  known_issue::fails("cold-start-moves-the-clock", [&] { EXPECT_THAT(gaps(report()), IsEmpty()); });
}

TEST_F(ColdStartTest, ClocksThatCameBackOnlyInPartKeepTheGapThroughASecondStop) {
  start_cold(1000s, -600s);
  for (const Duration step : {Duration(1h), Duration(600s - 1h)}) {
    step_all(step);
    region.run(20s);
  }
  start_cold(20s, 0s);
  const Second mended = region.now() - 100;
  region.run(700s);
  expect_marks_until(mended);
}

// The allocators' machines have had time daemons, which are not yet at work as the region starts.
class TimeDaemonTest : public ColdStartTest {
 protected:
  TimeDaemonTest() {
    set_synchronised(true);
    region.run(5s);
    set_synchronised(false);
  }

  void set_synchronised(bool is_synchronised) {
    for (const NodeId replica : kReplicas) region.set_synchronised(replica, is_synchronised);
  }
};

TEST_F(TimeDaemonTest, TheDatesAreInDoubtUntilTheDaemonsBearTheStartOut) {
  start_cold(20s, 3s);
  EXPECT_THAT(gaps(report()), testing::Contains(testing::Key(kUnknownServer)));
  step_all(-3s);
  set_synchronised(true);
  region.run(20s);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(TimeDaemonTest, AnErrorOfUnderFiveMinutesIsMarkedUntilTheClockHasCreptBack) {
  start_cold(20s, 33s);
  step_all(-33s);
  set_synchronised(true);
  region.run(2 * kCreepRatio * 1s + 900s);
  settle();
  const std::vector<IntervalState> intervals = whole_bill(kA0).intervals;
  for (const std::size_t index : {1, 4}) EXPECT_FALSE(intervals.at(index).gaps.empty()) << index;
  EXPECT_THAT(intervals.back().gaps, IsEmpty());
}

TEST_F(TimeDaemonTest, WrongDatesStayMarkedIfTheClocksAreSetRightInASecondStop) {
  start_cold(20s, 600s);
  stop_everything();
  region.run(1h);
  step_all(-600s);
  set_synchronised(true);
  start_the_rest();
  const Second mended = region.now();
  region.run(700s);
  expect_marks_until(mended);
}

TEST_F(ColdStartTest, MachinesThatNeverHadATimeDaemonGetNoGap) {
  start_cold(20s, 0s);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

class ClosedBillsTest : public ColdStartTest {
 protected:
  ClosedBillsTest() {
    start_cold(2h, 0s);
    region.run(1500s);
    closed_ = {FakeRegion::kStart, region.now() - 3 * kInterval};
    before_ = ingress(closed_bill(0)).bytes;
  }

  UsageReport closed_bill(std::uint16_t replica) {
    return region.usage(replica, {.name = "acme"}, closed_).value().report;
  }

  void expect_the_same_bytes() {
    for (const NodeId replica : kReplicas) EXPECT_EQ(ingress(closed_bill(replica.index)).bytes, before_);
  }

  void expect_them_as_they_were() {
    region.run(20s);
    expect_true_dates();
    settle();
    expect_the_same_bytes();
    for (const NodeId replica : kReplicas) {
      EXPECT_EQ(ingress(report(replica.index)).total_bytes, region.forwarded(kAcme));
      EXPECT_THAT(gaps(closed_bill(replica.index)), IsEmpty());
    }
  }

 private:
  Span closed_;
  std::vector<std::uint64_t> before_;
};

TEST_F(ClosedBillsTest, OutlastAStepOfNoWholeIntervals) {
  step_all(-400s);
  region.run(30s);
  expect_the_same_bytes();
  step_all(400s);
  expect_them_as_they_were();
}

TEST_F(ClosedBillsTest, OutlastALaterStartWithWallClocksBehind) {
  start_cold(1000s, -1h);
  expect_the_same_bytes();
  step_all(1h);
  expect_them_as_they_were();
}

TEST_F(ColdStartTest, TheTimeAfterAStartBehindTheRecordsIsAGapIfTheClocksAreSetInAStop) {
  start_cold(30min, -1h);
  start_cold(20s, 1h);
  const Second mended = region.now() - 100;
  region.run(700s);
  expect_true_dates();
  expect_marks_until(mended);
}

// Only the replicas start on wrong wall clocks, and for a while they hear no server.
class UnheardServersTest : public ColdStartTest {
 protected:
  UnheardServersTest() {
    run_into_next_interval(270);
    for (const NodeId replica : kReplicas) {
      region.kill(replica);
      region.step_wall_clock(replica, 335s);
    }
    for (std::uint16_t server = 0; server < 4; ++server) region.cut_off(server_id(server), true);
    start_the_rest();
    region.run(10s);
    for (const NodeId replica : kReplicas) region.step_wall_clock(replica, -335s);
    region.run(40s);
    for (std::uint16_t server = 0; server < 4; ++server) region.cut_off(server_id(server), false);
    region.run(20s);
  }
};

TEST_F(UnheardServersTest, PutNoBytesIntoAnIntervalThatHadEnded) {
  const UsageReport usage = report();
  EXPECT_THAT(usage.intervals.at(0).gaps, IsEmpty());
  EXPECT_EQ(ingress(usage).bytes.at(1), kFullInterval);
}

TEST_F(UnheardServersTest, NorIntoAnUnmarkedOne) {
  run_into_next_interval(kInterval + 20);
  settle();
  for (const NodeId replica : kReplicas) {
    const UsageReport usage = whole_bill(replica);
    EXPECT_EQ(ingress(usage).total_bytes, region.forwarded(kAcme));
    for (std::size_t index = 0; index < usage.intervals.size(); ++index)
      EXPECT_EQ(usage.intervals[index].gaps.empty(), index < 2) << index;
  }
}

// The second stop then only looks shorter than it was.
TEST_F(ColdStartTest, KnownIssueTheDatesAreRightAfterASecondStopThatOutlastsTheError) {
  start_cold(20s, 600s);
  start_cold(1h, -600s);
  expect_exact_everywhere();
  expect_true_dates();
  EXPECT_LE(ingress(report()).bytes.at(3), kFullInterval);
  known_issue::fails("cold-start-moves-the-clock", [&] { EXPECT_EQ(ingress(report()).bytes.at(3), 0); });
}

constexpr Second kResumed = FakeRegion::kStart + 7200;

TEST(StopLog, AStopIsFinalAfterTwoDays) {
  StopLog log;
  log.note_cold_start(FakeRegion::kStart, kResumed, 0);
  EXPECT_FALSE(log.judge(kResumed + 2 * 86400 + 1, 3600));
  EXPECT_THAT(log.doubted(), IsEmpty());
  EXPECT_FALSE(log.judge(kResumed + 2 * 86400, 3600));
  EXPECT_EQ(log.doubted().size(), 1);
}

TEST(StopLog, TheTimeInWhichTheClockCreptToTheWallClocksStaysInDoubt) {
  StopLog log;
  log.note_cold_start(FakeRegion::kStart, kResumed, 0);
  for (Second crept = 0; crept <= 400; ++crept)
    EXPECT_FALSE(log.judge(kResumed + crept * kCreepRatio, 400 - crept));
  EXPECT_EQ(log.doubted().at(0).until, kResumed + Second{398} * kCreepRatio);
}

}  // namespace
}  // namespace tidegate::telemetry
