// The whole region starts on wrong wall clocks, which are set right later.
#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::IsEmpty;

constexpr std::array kReplicas = {kA0, kA1, kA2};
constexpr std::array kNodes = {kA0, kA1, kA2, server_id(0), kS1, server_id(2), server_id(3)};

class CalendarTest : public UsageTest {
 protected:
  CalendarTest() { region.run(400s + 500ms); }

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

  // No byte is missing, an interval without a gap has its own, and the latest have no gap.
  void expect_true_bills() {
    run_into_next_interval(kInterval + 20);
    expect_true_dates();
    settle();
    for (const NodeId replica : kReplicas) {
      const UsageReport usage =
          region.usage(replica.index, {.name = "acme"}, {FakeRegion::kStart, region.now()}).value().report;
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

// The parameter is the error in seconds.
class WrongStartTest : public CalendarTest, public testing::WithParamInterface<Second> {
 protected:
  const Duration error = GetParam() * 1s;
  const Duration stop = GetParam() > 0 ? 20s : 1000s;
};

INSTANTIATE_TEST_SUITE_P(, WrongStartTest, testing::Values(86400, 86477, 431, -86477));

TEST_P(WrongStartTest, TheDatesComeBackWhenTheWallClocksAreSetRight) {
  start_cold(stop, error);
  region.run(700s);
  step_all(-error);
  region.run(20s);
  expect_true_dates();
  const Span span{region.now() - 5, region.now() - 2};
  const Explanation explanation = region.explain(0, 1, span);
  EXPECT_EQ(explanation.span.from, span.from);
  EXPECT_EQ(explanation.directions[0].total.forwarded, 12'000);
  EXPECT_NEAR(region.busiest(1).second, region.now(), 3);
  const RatePage rates = region.rates(2, {});
  EXPECT_NEAR(rates.second, region.now(), 3);
  EXPECT_EQ(region.rates(1, {}, rates.second).digest, rates.digest);
  expect_true_bills();
}

TEST_P(WrongStartTest, SoTheyDoAfterACrash) {
  for (const NodeId node : kNodes) region.kill(node);
  region.run(stop);
  step_all(error);
  start_the_rest();
  region.run(30s);
  for (const NodeId node : kNodes) {
    region.step_wall_clock(node, -error);
    region.run(7s);
  }
  expect_true_bills();
}

TEST_P(WrongStartTest, TheyOutlastColdStartsAndEveryReplicasDisk) {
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
  expect_true_bills();
}

TEST_F(CalendarTest, TheDatesComeBackIfTheRegionIsStoppedToSetTheClocks) {
  start_cold(20s, 24h);
  start_cold(500s, -24h);
  expect_true_bills();
}

TEST_F(CalendarTest, ARegionThatIsCreatedAnewTakesThemFromItsServers) {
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
  expect_true_bills();
}

TEST_F(CalendarTest, AStepThatTheStopCannotAccountForChangesNothing) {
  start_cold(1000s, 0s);
  for (const Duration step : {Duration(-1h), Duration(2h), Duration(-1h)}) {
    step_all(step);
    region.run(20s);
    expect_true_dates();
  }
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(CalendarTest, OneThatItCanIsUndoneWithTheStep) {
  start_cold(2h, 0s);
  step_all(-1h);
  region.run(100s);
  step_all(1h);
  region.run(20s);
  expect_true_dates();
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

class ClosedBillsTest : public CalendarTest {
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

  void expect_them_as_they_were() {
    region.run(20s);
    expect_true_dates();
    settle();
    for (const NodeId replica : kReplicas) {
      EXPECT_EQ(ingress(report(replica.index)).total_bytes, region.forwarded(kAcme));
      EXPECT_EQ(ingress(closed_bill(replica.index)).bytes, before_);
      EXPECT_THAT(gaps(closed_bill(replica.index)), IsEmpty());
    }
  }

 private:
  Span closed_;
  std::vector<std::uint64_t> before_;
};

TEST_F(ClosedBillsTest, ComeBackAfterAStepOfNoWholeIntervals) {
  step_all(-400s);
  region.run(30s);
  step_all(400s);
  expect_them_as_they_were();
}

TEST_F(ClosedBillsTest, ComeBackAfterALaterStartWithWallClocksBehind) {
  start_cold(1000s, -1h);
  step_all(1h);
  expect_them_as_they_were();
}

TEST_F(CalendarTest, TheTimeAfterAStartBehindTheRecordsIsAGapIfTheClocksAreSetInAStop) {
  start_cold(30min, -1h);
  start_cold(20s, 1h);
  expect_true_bills();
}

// Only the replicas start on wrong wall clocks, and for a while they hear no server.
class UnheardServersTest : public CalendarTest {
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

TEST_F(UnheardServersTest, PutNoBytesIntoAnUnmarkedInterval) { expect_true_bills(); }

TEST_F(UnheardServersTest, KnownIssueNorIntoOneThatHadEnded) {
  const UsageReport usage = report();
  ASSERT_LE(ingress(usage).bytes.at(1), 2 * kFullInterval);
  ASSERT_THAT(usage.intervals.at(0).gaps, IsEmpty());
  known_issue::fails("cold-start-moves-the-clock",
                     [&] { EXPECT_EQ(ingress(usage).bytes.at(1), kFullInterval); });
}

// Every node sees the same as if the clocks had been an hour ahead at the start, and were now set right.
TEST_F(CalendarTest, KnownIssueWallClocksThatGoWrongAfterALongStopMoveNoDate) {
  start_cold(2h, 0s);
  step_all(-1h);
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), testing::Contains(testing::Key(kUnknownServer)));
  EXPECT_GE(region.clock_of(kA0), region.now() - 3600);
  known_issue::fails("cold-start-moves-the-clock", [&] { EXPECT_EQ(region.clock_of(kA0), region.now()); });
}

// The second stop then only looks shorter than it was.
TEST_F(CalendarTest, KnownIssueTheDatesComeBackAfterASecondStopThatOutlastsTheError) {
  start_cold(20s, 600s);
  start_cold(1h, -600s);
  expect_exact_everywhere();
  expect_true_dates();
  EXPECT_LE(ingress(report()).bytes.at(3), kFullInterval);
  known_issue::fails("cold-start-moves-the-clock", [&] { EXPECT_EQ(ingress(report()).bytes.at(3), 0); });
}

TEST_F(CalendarTest, NothingIsRevisedBeforeLevelTwo) {
  region.set_level(kFirstLevel);
  start_cold(20s, 1h);
  step_all(-1h);
  region.run(20s);
  EXPECT_NEAR(region.clock_of(kA0), region.now() + 3600, 1);
  region.set_level(kSecondLevel);
  region.run(20s);
  expect_true_bills();
}

TEST(Calendar, AStopIsFinalAfterTwoDays) {
  constexpr Second kResumed = FakeRegion::kStart + 7200;
  Calendar calendar;
  calendar.note_cold_start(FakeRegion::kStart, kResumed);
  EXPECT_FALSE(calendar.revise(kResumed + 2 * 86400 + 1, 1h));
  EXPECT_EQ(calendar.revise(kResumed + 2 * 86400, 1h + 10s), 290s);
}

}  // namespace
}  // namespace tidegate::telemetry
