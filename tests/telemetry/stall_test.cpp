// Nodes that stand still, and their clocks with them.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StallTest : public UsageTest {
 protected:
  void freeze(const std::vector<NodeId>& nodes, Duration length) {
    for (const NodeId node : nodes) region.pause(node, true);
    region.run(length);
    for (const NodeId node : nodes) {
      region.step_monotonic_clock(node, -length);
      region.pause(node, false);
    }
  }

  void expect_servers_keep_time_for(Second seconds) {
    for (; seconds > 0; --seconds) {
      region.run(1s);
      ASSERT_EQ(region.clock_of(server_id(0)), region.now());
    }
    for (const NodeId node : {kA0, kA1, kA2, kS1}) EXPECT_EQ(region.clock_of(node), region.now());
  }
};

TEST_F(StallTest, PausedReplicasDoNotTurnTheRegionsClockBack) {
  region.run(20s + 500ms);
  for (const std::vector<NodeId>& paused : {std::vector{kA0, kA1}, {kA0, kA1, kA2}}) {
    freeze(paused, 30s);
    expect_servers_keep_time_for(30);
  }
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(StallTest, APausedServerCatchesUpWithoutAMajorityAndWhatItFiledEarlyIsAGap) {
  run_into_next_interval(-30);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.run(20s + 500ms);
  freeze({kS1}, 20s);
  region.step_wall_clock(kS1, -20s);
  region.run(6s);
  EXPECT_EQ(region.clock_of(kS1), region.now());
  EXPECT_THAT(report().intervals.at(1).gaps, ElementsAre(Gap{1, 5}));
}

class WakingServerTest : public StallTest, public testing::WithParamInterface<std::tuple<Second, bool>> {};

TEST_P(WakingServerTest, WithEveryClockBehindBillsEachIntervalItsOwnBytes) {
  const auto [seconds_left, outage] = GetParam();
  run_into_next_interval(-seconds_left);
  region.run(500ms);
  if (outage) {
    for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  }
  region.stop_traffic();
  freeze({kS1}, 20s);
  region.step_wall_clock(kS1, -20s);
  region.offer(kS1, passing(kAcme, 500));
  region.tell_of_pause(kS1);
  const std::uint64_t before = region.forwarded(kAcme);
  region.offer(kS1, passing(kAcme, 1000));
  region.run(20ms);
  EXPECT_EQ(region.clock_of(kS1), region.now());
  region.run(10s);
  EXPECT_THAT(ingress(report()).bytes, ElementsAre(before, 10'000));
}

INSTANTIATE_TEST_SUITE_P(Pauses, WakingServerTest,
                         testing::Combine(testing::Values(10, 3, 1), testing::Bool()));

TEST_F(StallTest, APauseThatWasNoneLosesNothingAndLeavesNoGap) {
  run_into_next_interval(-1);
  for (int alarm = 0; alarm < 10; ++alarm) {
    region.run(300ms);
    region.tell_of_pause(kS1);
  }
  settle();
  EXPECT_EQ(ingress(report()).total_bytes, region.forwarded(kAcme));
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(StallTest, WhatAServerFilesEarlyWhileItIsCutOffIsAGap) {
  run_into_next_interval(-100);
  freeze({kS1}, 380s);
  region.step_wall_clock(kS1, -380s);
  region.cut_off(kS1, true);
  region.run(40s);
  region.cut_off(kS1, false);
  region.run(10s);
  EXPECT_THAT(report().intervals.at(1).gaps, ElementsAre(testing::Field(&Gap::seconds, testing::Ge(20))));
}

// Its own clock crosses the interval's end before it finds out.
TEST_F(StallTest, WhatAServerFilesEarlyAfterAPauseInTheLastSecondsIsAGap) {
  run_into_next_interval(-3);
  region.run(500ms);
  region.stop_traffic();
  const std::uint64_t before = region.forwarded(kAcme);
  freeze({kS1}, 20s);
  region.step_wall_clock(kS1, -20s);
  region.offer(kS1, passing(kAcme, 1000));
  region.run(10s);
  const UsageReport usage = report();
  ASSERT_GT(ingress(usage).bytes.at(0), before + 1000);
  EXPECT_THAT(usage.intervals.at(1).gaps, testing::Not(IsEmpty()));
}

TEST_F(StallTest, NorDoPausedReplicasIfTheirWallClocksStoodStillToo) {
  region.run(20s + 500ms);
  freeze({kA0, kA1, kA2}, 30s);
  for (const NodeId replica : {kA0, kA1, kA2}) region.step_wall_clock(replica, -30s);
  expect_servers_keep_time_for(30);
}

TEST_F(StallTest, AServerThatRestartsAheadOfTheRegionKeepsWhatIsBooked) {
  region.run(20s + 500ms);
  const std::vector<NodeId> others = {kA0, kA1, kA2, server_id(0), server_id(2), server_id(3)};
  freeze(others, 70s);
  for (const NodeId node : others) region.step_wall_clock(node, -70s);
  region.run(3s);
  region.stop(kS1);
  region.run(1s);
  region.start(kS1);
  region.run(40s);
  region.stop_traffic();
  region.run(150s);
  EXPECT_EQ(ingress(report()).total_bytes, region.forwarded(kAcme));
}

TEST_F(StallTest, ARegionThatIsCreatedAnewMovesPastItsServersRecords) {
  region.run(20s);
  stop_everything();
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.wipe(replica);
    region.step_wall_clock(replica, -1h);
    region.start(replica);
  }
  region.name({1, "acme"});
  region.run(5s);
  start_the_rest();
  region.run(30s);
  const std::uint64_t before = ingress(report()).total_bytes;
  region.run(10s);
  EXPECT_GE(ingress(report()).total_bytes, before + 36'000);
  expect_exact_everywhere();
}

// Two servers last ran on a clock that was 40 days ahead.
class FutureRecordTest : public StallTest {
 protected:
  FutureRecordTest() {
    region.run(20s + 500ms);
    for (const NodeId server : kStrangers) {
      region.stop(server);
      region.run(1s);
      wire::Statement statement;
      statement.set_from(FakeRegion::kStart + 40 * 86400);
      statement.set_until(statement.from() + 1);
      ServerLog(region.disk(server)).append(statement);
    }
  }

  static constexpr std::array kStrangers = {server_id(2), server_id(3)};
};

TEST_F(FutureRecordTest, ARunningRegionKeepsItsTimeAndBillsThem) {
  for (const NodeId server : kStrangers) region.start(server);
  expect_servers_keep_time_for(40);
  expect_exact_everywhere();
}

TEST_F(FutureRecordTest, ARollingRestartOfTheReplicasIsNoColdStart) {
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.kill(replica);
    region.start(replica);
    region.run(2s);
  }
  region.start(kStrangers[0]);
  expect_servers_keep_time_for(40);
}

TEST_F(FutureRecordTest, NorIsARestartOfMostOrAllOfThemWhileServersRun) {
  for (const std::vector<NodeId>& replicas : {std::vector{kA0, kA1}, {kA0, kA1, kA2}}) {
    for (const NodeId replica : replicas) region.kill(replica);
    for (const NodeId replica : replicas) region.start(replica);
    region.run(2s);
  }
  region.start(kStrangers[0]);
  expect_servers_keep_time_for(40);
}

TEST_F(FutureRecordTest, ReplicasThatRestartAfterAColdStartStillWaitForItsLatecomers) {
  for (const NodeId node : {server_id(0), kS1, kA0, kA1, kA2}) region.kill(node);
  for (const NodeId node : {server_id(0), kS1, kA0, kA1, kA2}) region.start(node);
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.run(20s);
    region.kill(replica);
    region.start(replica);
  }
  region.start(kStrangers[0]);
  region.run(30s);
  for (const NodeId node : {kS1, kA0, kA1, kA2})
    EXPECT_GT(region.clock_of(node), FakeRegion::kStart + 40 * 86400);
}

TEST_F(FutureRecordTest, OneThatComesLateToAColdStartMovesTheClockAsIfItHadBeenThere) {
  for (const NodeId node : {server_id(0), kS1, kA0, kA1, kA2}) region.kill(node);
  for (const NodeId node : {server_id(0), kS1, kA0, kA1, kA2}) region.start(node);
  region.run(60s);
  region.start(kStrangers[0]);
  region.run(30s);
  for (const NodeId node : {kS1, kA0, kA1, kA2})
    EXPECT_GT(region.clock_of(node), FakeRegion::kStart + 40 * 86400);
}

TEST_F(StallTest, OneClockThatLeapsAheadDoesNotTakeTheRegionsAlong) {
  region.run(20s + 500ms);
  for (const NodeId node : {kA1, kS1}) {
    region.step_monotonic_clock(node, 1h);
    expect_servers_keep_time_for(30);
  }
}

TEST_F(StallTest, WhatAServerForwardedBeforeItsPauseIsBilledToThatInterval) {
  run_into_next_interval(-5);
  region.run(500ms);
  const std::uint64_t before = region.forwarded(kAcme);
  for (std::uint16_t server = 0; server < 4; ++server) region.pause(server_id(server), true);
  region.run(20s);
  for (std::uint16_t server = 0; server < 4; ++server) region.pause(server_id(server), false);
  region.run(1ms);
  settle();
  EXPECT_THAT(ingress(report()).bytes, ElementsAre(before + 4 * 1000, 0));
  EXPECT_THAT(gaps(report()), IsEmpty());
}

class PauseAcrossIntervalsTest : public StallTest {
 protected:
  // Returns what had been forwarded before. s1 has another 1,000 bytes to tell of when it wakes.
  std::uint64_t pause_s1(Duration length) {
    run_into_next_interval(-5);
    region.run(500ms);
    region.stop_traffic();
    region.offer(kS1, passing(kAcme, 1000));
    region.pause(kS1, true);
    region.run(length);
    return region.forwarded(kAcme);
  }

  UsageReport wake_s1() {
    region.pause(kS1, false);
    region.run(1ms);
    settle();
    return report();
  }

  static std::vector<bool> has_gaps(const UsageReport& usage) {
    std::vector<bool> marks;
    marks.reserve(usage.intervals.size());
    for (const IntervalState& interval : usage.intervals) marks.push_back(!interval.gaps.empty());
    return marks;
  }
};

TEST_F(PauseAcrossIntervalsTest, WhatAnOpenRouterForwardedMeanwhileIsAGapInEachAndSwellsNone) {
  const std::uint64_t before = pause_s1(700s);
  region.note_packet(kS1, /*unpoliced=*/true);
  const UsageReport usage = wake_s1();
  EXPECT_THAT(ingress(usage).bytes, ElementsAre(before, 0, 0, 0));
  EXPECT_THAT(has_gaps(usage), ElementsAre(true, true, true, true));
}

TEST_F(PauseAcrossIntervalsTest, PacketsOnWakingMarkOnlyTheTwoIntervalsThatTheyMayBelongTo) {
  const std::uint64_t before = pause_s1(700s);
  region.note_packet(kS1, /*unpoliced=*/false);
  const UsageReport usage = wake_s1();
  EXPECT_EQ(ingress(usage).total_bytes, before + 1000);
  EXPECT_THAT(has_gaps(usage), ElementsAre(true, false, false, true));
}

TEST_F(PauseAcrossIntervalsTest, OneOfSevenHoursLeavesEarlierBytesInTheirOwnInterval) {
  const std::uint64_t before = pause_s1(7h);
  const UsageReport usage = wake_s1();
  EXPECT_EQ(ingress(usage).bytes.at(0), before + 1000);
  EXPECT_EQ(ingress(usage).total_bytes, before + 1000);
}

TEST_F(PauseAcrossIntervalsTest, OneWithStoppedClocksMarksTheIntervalThatIsTooHigh) {
  for (const Second seconds_left : {3, 20}) {
    region.stop_traffic();
    run_into_next_interval(10);
    run_into_next_interval(-seconds_left);
    region.run(500ms);
    freeze({kS1}, 40s);
    region.step_wall_clock(kS1, -40s);
    region.offer(kS1, passing(kAcme, 1000));
    region.run(10s);
    const UsageReport usage = report();
    const std::size_t earlier = usage.intervals.size() - 2;
    ASSERT_GT(ingress(usage).bytes.at(earlier), 0);
    EXPECT_THAT(usage.intervals.at(earlier).gaps, ElementsAre(Gap{1, 1})) << seconds_left;
  }
}

}  // namespace
}  // namespace tidegate::telemetry
