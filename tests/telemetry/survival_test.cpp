#include <numeric>

#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Duration kYear = 365 * 24h;
constexpr NodeId kS0 = server_id(0);

class WrongClockTest : public UsageTest, public testing::WithParamInterface<int> {};

TEST_P(WrongClockTest, OneOfABareMajorityDoesNotSetTheRegionsAtAColdStart) {
  region.run(400s);
  stop_everything();
  region.run(2h);
  region.step_wall_clock(kA1, GetParam() * 1h);
  region.start(kA0);
  region.start(kA1);
  region.run(10s);
  for (const std::uint16_t replica : {0, 1}) EXPECT_FALSE(region.hub(replica).clock().is_set());
  EXPECT_EQ(ingress(report(1)).total_bytes, region.forwarded(kAcme));
  start_the_rest();
  region.run(40s + 500ms);
  for (const NodeId node : {kA0, kA1, kA2, kS1}) EXPECT_EQ(region.clock_of(node), region.now());
  expect_exact_everywhere();
}

TEST_P(WrongClockTest, OneOfABareMajorityDoesNotDragTheRegionsAlong) {
  region.kill(kA2);
  region.step_wall_clock(kA1, GetParam() * 1h);
  region.run(1000s + 500ms);
  for (const NodeId node : {kA0, kA1, kS1}) EXPECT_EQ(region.clock_of(node), region.now());
}

TEST_P(WrongClockTest, ALoneReplicasDoesNotSetTheRegions) {
  FakeRegion small(2, 1);
  for (const NodeId node : {kA0, kS0, kS1}) small.kill(node);
  small.run(2h);
  small.step_wall_clock(kA0, GetParam() * 1h);
  small.start(kA0);
  small.run(10s);
  for (const NodeId node : {kS0, kS1}) small.start(node);
  small.run(2s + 500ms);
  EXPECT_EQ(small.clock_of(kS0), small.now());
}

INSTANTIATE_TEST_SUITE_P(Hours, WrongClockTest, testing::Values(-1, 8, 365 * 24));

TEST_F(UsageTest, EveryWallClockAYearAheadErasesNothing) {
  region.run(400s);
  stop_everything();
  const std::uint64_t before = region.forwarded(kAcme);
  for (const NodeId node : {kA0, kA1, kA2}) region.step_wall_clock(node, kYear);
  for (const NodeId node : {kA0, kA1, kA2}) region.start(node);
  region.run(100s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    EXPECT_EQ(ingress(report(replica)).total_bytes, before);
  }
}

TEST_F(UsageTest, TwoEmptyBooksDoNotVouchForEachOther) {
  region.run(400s);
  region.stop(kS1);
  region.remove_server(kS1);
  region.run(400s);
  region.kill(kA2);
  for (const NodeId replica : {kA0, kA1}) region.wipe(replica);
  for (const NodeId replica : {kA0, kA1}) region.start(replica);
  region.name({1, "acme"});
  region.run(60s);
  EXPECT_EQ(region.usage(0, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable);
  region.start(kA2);
  region.run(10s);
  expect_exact_everywhere();
}

TEST_F(UsageTest, ReplicasThatGoAsSoonAsTheyMayTakeNoUsageWithThem) {
  for (Serial serial = 2; serial < 3000; ++serial) {
    region.offer(kS1, passing(key_of(serial, Direction::kIngress), 1'000'000));
  }
  region.run(5s);
  settle();
  region.stop(kS1);
  region.remove_server(kS1);
  region.run(300s);
  // Ten days of such intervals take some 40 s to copy.
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.disk(replica).define(R"(
      CREATE TEMP TABLE back AS WITH RECURSIVE n(s) AS (SELECT 300 UNION SELECT s + 300 FROM n LIMIT 2880) SELECT s FROM n;
      INSERT INTO intervals SELECT start - s, covered, coverage FROM intervals, back WHERE start = 1800000000;
      INSERT INTO sums SELECT start - s, page, tallies FROM sums, back WHERE start = 1800000000;
      INSERT INTO sum_checks SELECT start - s, page, checksum FROM sum_checks, back WHERE start = 1800000000;
    )");
  }
  std::vector<NodeId> replicas = {kA0, kA1, kA2};
  for (std::uint16_t fresh = 3; fresh < 6; ++fresh) {
    region.add_replica(allocator_id(fresh));
    replicas.push_back(allocator_id(fresh));
    const NodeId leaver = replicas.front();
    replicas.erase(replicas.begin());
    int waited = 0;
    for (; !check_removal(region.hub(replicas[0].index).holdings(), leaver, replicas, false).ok(); ++waited) {
      ASSERT_LT(waited, 300);
      region.run(1s);
    }
    EXPECT_GT(waited, 10);
    region.remove_replica(leaver);
  }
  for (const NodeId replica : replicas) {
    const Span all{FakeRegion::kStart - 20 * 86400, FakeRegion::kStart + 86400};
    EXPECT_EQ(ingress(region.usage(replica.index, {.name = "acme"}, all).value().report).total_bytes,
              2881 * region.forwarded(kAcme));
  }
}

class LoneHearerTest : public UsageTest {
 protected:
  // Only a0 has heard the last 20 s of s1. It comes back behind the others, and s0 cannot fill it in.
  void bring_it_back(bool with_spares) {
    region.run(20s);
    for (const NodeId replica : {kA1, kA2}) region.kill(replica);
    region.run(20s);
    region.stop(kS1);
    region.remove_server(kS1);
    region.run(1s);
    region.kill(kA0);
    if (!with_spares) region.disk(kA0).define("DELETE FROM spares");  // As if there had been too many.
    for (const NodeId replica : {kA1, kA2}) region.start(replica);
    region.run(60s);
    region.cut_off(kS0, true);
    region.start(kA0);
    region.run(60s);
  }

  bool may_go() { return check_removal(region.hub(1).holdings(), kA0, {kA1, kA2}, false).ok(); }
};

TEST_F(LoneHearerTest, AReplicaStaysWhileTheOthersCannotYetAdoptWhatOnlyItHeard) {
  bring_it_back(/*with_spares=*/false);
  EXPECT_FALSE(may_go());
  region.cut_off(kS0, false);
  for (int waited = 0; !may_go(); region.run(1s)) ASSERT_LT(++waited, kInterval);
  region.remove_replica(kA0);
  settle();
  EXPECT_EQ(ingress(report(1)).total_bytes, region.forwarded(kAcme));
}

TEST_F(LoneHearerTest, OneWhoseSparesTheyHaveTakenGoesWithoutLoss) {
  bring_it_back(/*with_spares=*/true);
  ASSERT_TRUE(may_go());
  region.remove_replica(kA0);
  region.cut_off(kS0, false);
  settle();
  EXPECT_EQ(ingress(report(1)).total_bytes, region.forwarded(kAcme));
}

TEST(RemovalTest, NeedsTheRecordsElsewhereOrTheOperatorsWord) {
  const auto allowed = [](const Holdings& holdings, bool for_good = false) {
    return check_removal(holdings, kA0, {kA1, kA2}, for_good).ok();
  };
  const BookExtent all{true, {kA0}};
  const BookExtent silent{.silent = true};
  EXPECT_TRUE(allowed({{kA0, all}, {kA1, all}, {kA2, all}}));
  EXPECT_FALSE(allowed({{kA0, all}, {kA1, all}, {kA2, silent}}));
  EXPECT_FALSE(allowed({{kA0, all}, {kA1, all}, {kA2, {}}}, true));
  EXPECT_FALSE(allowed({{kA0, all}, {kA1, all}, {kA2, {.whole = true}}}));
  EXPECT_TRUE(allowed({{kA0, silent}, {kA1, {.whole = true}}, {kA2, {}}}));
  EXPECT_FALSE(allowed({{kA0, silent}, {kA1, {}}, {kA2, {}}}));
  EXPECT_TRUE(allowed({{kA0, silent}, {kA1, {}}, {kA2, {}}}, true));
  EXPECT_FALSE(
      check_removal({{kA0, all}, {kA1, all}, {kA2, all}}, kA0, {kA1, kA2, allocator_id(3)}, false).ok());
}

TEST(RemovalTest, AReplicaThatRunsIsNotDeadForAnsweringLate) {
  const BookExtent all{true, {kA0}};
  const BookExtent late{.silent = true, .runs = true};
  const auto allowed = [&](const BookExtent& third, bool for_good = false) {
    return check_removal({{kA0, late}, {kA1, all}, {kA2, third}}, kA0, {kA1, kA2}, for_good).ok();
  };
  EXPECT_TRUE(allowed(all));
  EXPECT_FALSE(allowed({}));
  EXPECT_FALSE(allowed({.whole = true}));
  EXPECT_FALSE(allowed(late));
  EXPECT_TRUE(allowed({}, true));
}

TEST_F(UsageTest, ANewRegionNeedsOnlyAMajority) {
  for (const NodeId node : {kA0, kA1, kA2}) region.wipe(node);
  for (std::uint16_t server = 0; server < 4; ++server) region.wipe(server_id(server));
  region.stop_traffic();
  for (const NodeId node : {kA0, kA1, kS0, kS1}) region.start(node);
  region.name({1, "acme"});
  region.run(10s);
  EXPECT_TRUE(region.usage(0, {.name = "acme"}).ok());
  EXPECT_TRUE(region.usage(1, {.name = "acme"}).ok());
}

// The image is made during a planned stop, so it says that the server has been off ever since.
class OldDiskTest : public UsageTest {
 protected:
  OldDiskTest() {
    region.run(100s);
    region.stop(kS1);
    region.save_disk(kS1);
    region.run(5s);
  }

  void expect_the_same_everywhere(std::uint64_t least) {
    region.run(70s);
    settle();
    const UsageReport first = report(0);
    EXPECT_GE(ingress(first).total_bytes, least);
    EXPECT_LE(region.forwarded(kAcme) - ingress(first).total_bytes, 1000 * gaps(first)[1]);
    for (const std::uint16_t replica : {1, 2}) {
      const UsageReport other = report(replica);
      EXPECT_EQ(ingress(other).bytes, ingress(first).bytes);
      EXPECT_EQ(gaps(other), gaps(first));
    }
  }
};

TEST_F(OldDiskTest, WhatItLostIsAGap) {
  region.start(kS1);
  run_into_next_interval(7);
  region.rewind(kS1);
  region.run(3s);
  region.start(kS1);
  expect_the_same_everywhere(region.forwarded(kAcme) - 7000);
}

TEST_F(OldDiskTest, AShortRunThatItLostIsAGap) {
  region.start(kS1);
  region.run(1500ms);
  region.rewind(kS1);
  region.run(400s);
  region.start(kS1);
  expect_the_same_everywhere(0);
}

TEST_F(OldDiskTest, AReplicaThatMissedTheLostRunTakesItFromTheOthers) {
  region.kill(kA2);
  run_into_next_interval(1);
  region.start(kS1);
  region.run(7s);
  region.stop(kS1);
  region.run(1s);
  region.rewind(kS1);
  region.start(kS1);
  region.run(3s);
  region.start(kA2);
  expect_the_same_everywhere(0);
  EXPECT_EQ(ingress(report(2)).total_bytes, region.forwarded(kAcme));
}

TEST_F(OldDiskTest, AReplicaThatMissedTheLostRunLearnsOfTheGap) {
  region.kill(kA2);
  region.start(kS1);
  run_into_next_interval(7);
  region.rewind(kS1);
  region.run(400s);
  region.start(kS1);
  region.start(kA2);
  expect_the_same_everywhere(0);
}

// As when an earlier release, which did not mark idle time, has booked an old disk's word.
TEST(BookTest, NoPeerLowersASum) {
  Database database(":memory:");
  UsageBook book(database);
  wire::Statement statement;
  statement.set_from(FakeRegion::kStart);
  statement.set_until(FakeRegion::kStart + 10);
  *statement.mutable_tallies() = to_wire({{kAcme, 7000}});
  book.add(1, statement);

  Coverage longer;
  ASSERT_TRUE(longer.admit(1, {.span = {FakeRegion::kStart, FakeRegion::kStart + kInterval}}));
  wire::Answer::Interval theirs;
  *theirs.mutable_coverage() = longer.to_wire();
  for (const std::uint64_t bytes : {6999, 7001}) {
    *theirs.mutable_tallies() = to_wire({{kAcme, bytes}});
    book.adopt(FakeRegion::kStart, theirs);
    EXPECT_THAT(book.tallies(FakeRegion::kStart),
                ElementsAre(Pair(kAcme, std::max<std::uint64_t>(bytes, 7000))));
  }
}

TEST(DrainTest, ALargeStatementDoesNotHideTheLastOne) {
  FakeRegion region(96, 3);
  region.name({1, "acme"});
  region.run(280s);
  for (Serial serial = 2; serial < 40'000; ++serial) {
    region.offer(kS1, passing(key_of(serial, Direction::kIngress), 100'000));
  }
  region.run(1s);
  region.stop_traffic();
  region.run(17s);
  region.offer(kS1, passing(kAcme, 1000));
  region.run(2s);
  region.drain(kS1);
  region.run(2s);
  region.kill(kS1);
  region.remove_server(kS1);
  region.run(1s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    const UsageReport report = region.usage(replica, {.name = "acme"}).value().report;
    EXPECT_EQ(report.groups[0].directions[0].total_bytes, region.forwarded(kAcme));
    EXPECT_THAT(report.intervals.back().gaps, IsEmpty());
  }
}

TEST_F(UsageTest, ADeadServersGapOutlivesItsRemovalAndEndsThere) {
  region.run(280s);
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  run_into_next_interval(15);
  region.kill(kS1);
  region.start(kA0);
  region.start(kA1);
  run_into_next_interval(15);
  region.remove_server(kS1);
  region.run(900s);
  region.start(kA2);
  region.run(40s);
  region.wipe(kA0);
  region.start(kA0);
  region.run(40s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    std::vector<std::size_t> servers_with_gaps;
    for (const IntervalState& interval : report(replica).intervals) {
      servers_with_gaps.push_back(interval.servers_with_gaps);
    }
    EXPECT_THAT(servers_with_gaps, ElementsAre(1, 1, 1, 0, 0, 0)) << "a" << replica;
  }
  const Second lost = FakeRegion::kStart + kInterval + 5;
  EXPECT_THAT(region.explain(1, 1, {lost, lost + 5}).blanks,
              ElementsAre(Blank{kS1, Blank::Kind::kRemoved, 5}));
}

TEST_F(UsageTest, SecondsWithBytesOfNoKnownGroupAreBilledAndAGap) {
  region.run(20s + 500ms);
  region.set_incomplete(kS1, true);
  region.run(7s);
  region.set_incomplete(kS1, false);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, 7)));
}

TEST_F(UsageTest, AServerThatIsCutOffForLongIsAGapUntilItIsBack) {
  region.run(100s);
  region.cut_off(kS1, true);
  region.run(1h);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, testing::Ge(3600))));
  region.cut_off(kS1, false);
  region.run(10s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

// The argument is how many replicas stay.
class OutageTest : public UsageTest, public testing::WithParamInterface<int> {
 protected:
  OutageTest() {
    region.run(100s);
    for (std::uint16_t replica = GetParam(); replica < 3; ++replica) region.kill(allocator_id(replica));
  }
};

TEST_P(OutageTest, ServersThatRestartInItLoseNothingAndKeepToTheirIntervals) {
  for (int restart = 0; restart < 2; ++restart) {
    region.stop(kS1);
    region.start(kS1);
    region.run(400s);
  }
  start_the_rest();
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_EQ(ingress(report()).bytes[1], kFullInterval);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Replicas, OutageTest, testing::Values(0, 1));

TEST_F(UsageTest, AServerThatNobodyCanTellTheTimeFilesItsSecondsLater) {
  region.run(100s);
  stop_everything();
  region.start(kS1);
  region.run(700s);
  start_the_rest();
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_EQ(ingress(report()).bytes[1], 1000 * kInterval);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(UsageTest, AServerThatStopsBeforeItLearnsTheTimeLeavesAGap) {
  region.run(100s);
  stop_everything();
  region.start(kS1);
  region.run(50s);
  region.stop(kS1);
  start_the_rest();
  region.run(20s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, testing::Ge(50))));
}

class LostDisksTest : public UsageTest, public testing::WithParamInterface<int> {
 protected:
  LostDisksTest() : UsageTest(GetParam()) {}
};

// In each round a server loses its disk or returns on an old one, among other faults that spare one replica.
TEST_P(LostDisksTest, BillsAreTheSameEverywhereAndLowOnlyByTheirGaps) {
  std::mt19937 random(GetParam());
  const auto wait = [&](int most) {
    region.run(2s + 1ms * static_cast<std::int64_t>(random() % (most * 1000)));
  };
  region.set_loss(0.05);
  for (int round = 0; round < 3; ++round) {
    const NodeId victim = server_id(random() % 4);
    const NodeId away = allocator_id(random() % 3);
    wait(300);
    if (random() % 4 > 0) region.stop(victim);
    region.save_disk(victim);
    for (int fault = 0; fault < 5; ++fault) {
      const NodeId node = std::array{victim, away, server_id(random() % 4)}.at(random() % 3);
      if (!region.is_up(node)) {
        region.start(node);
      } else if (node.role == Role::kServer) {
        random() % 2 == 0 ? region.stop(node) : region.kill(node);
      } else {
        random() % 4 == 0 ? region.wipe(node) : region.kill(node);
      }
      wait(100);
    }
    random() % 4 == 0 ? region.wipe(victim) : region.rewind(victim);
    wait(200);
    start_the_rest();
    run_into_next_interval(60);
  }
  region.set_loss(0);
  run_into_next_interval(70);
  settle();
  const UsageReport first = report(0);
  std::uint64_t missing = 0;
  for (const auto& [server, seconds] : gaps(first)) missing += seconds;
  EXPECT_LE(ingress(first).total_bytes, region.forwarded(kAcme));
  EXPECT_LE(region.forwarded(kAcme), ingress(first).total_bytes + 1000 * missing);
  for (const std::uint16_t replica : {1, 2}) {
    const UsageReport other = report(replica);
    EXPECT_EQ(ingress(other).bytes, ingress(first).bytes);
    EXPECT_EQ(gaps(other), gaps(first));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostDisksTest, testing::Values(1, 2, 3, 4, 5, 6, 7, 8, 166, 178));

TEST_F(UsageTest, AServerWithoutTheTimeHoldsOnlyItsNewestCountsAndTheRestIsAGap) {
  region.run(100s);
  stop_everything();
  for (Serial serial = 2; serial < 10'000; ++serial)
    region.offer(kS1, passing(key_of(serial, Direction::kIngress), 1));
  region.start(kS1);
  region.run(30s);
  region.stop_traffic();
  start_the_rest();
  region.run(20s);
  const std::uint64_t lost = region.forwarded(kAcme) - ingress(report()).total_bytes;
  EXPECT_THAT(lost, testing::AllOf(testing::Gt(0), testing::Le(1000 * 11)));
  EXPECT_LE(lost, 1000 * gaps(report())[1]);
}

}  // namespace
}  // namespace tidegate::telemetry
