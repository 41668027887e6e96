// What becomes of the servers' usage when their region is created anew.
#include "telemetry/origin_fixture.h"

namespace tidegate::telemetry {
namespace {

using consensus::RegionId;
using testing::Contains;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

// Every allocator's disk is lost, and the region is created anew, with another id and other addresses.
class RegionCreatedAnewTest : public UsageTest {
 protected:
  RegionCreatedAnewTest() : UsageTest(/*seed=*/1, /*on_files=*/true) { region.run(400s); }

  void create_anew(Duration pause = 10s) {
    for (std::uint16_t server = 0; server < 4; ++server) region.stop(server_id(server));
    for (const NodeId replica : {kA0, kA1, kA2}) {
      region.wipe(replica);
      region.move_replica(replica, "elsewhere");
    }
    region.run(pause);
    region.set_id(consensus::new_region_id(1000));
  }

  void start() {
    start_the_rest();
    region.name({1, "acme"});
    region.run(30s);
  }

  void expect_whole_bills() {
    region.run(10s);
    expect_exact_everywhere();
    for (std::uint16_t replica = 0; replica < 3; ++replica) {
      EXPECT_THAT(of_servers(gaps(report(replica))), IsEmpty());
      EXPECT_LE(gaps(report(replica))[kUnknownServer], 10);  // Every server was off for 10 s.
      EXPECT_THAT(region.hub(replica).foreign_usage_holders(), IsEmpty());
    }
  }

  const RegionId lost = region.id();
};

TEST_F(RegionCreatedAnewTest, TheOldBytesAreAGapUntilTheyAreAdopted) {
  create_anew();
  const std::uint64_t old_bytes = region.forwarded(kAcme);
  start();
  settle();
  EXPECT_EQ(ingress(report()).total_bytes, region.forwarded(kAcme) - old_bytes);
  EXPECT_THAT(of_servers(gaps(report())), SizeIs(4));
  EXPECT_THAT(region.adopt(lost).decided, SizeIs(4));
  expect_whole_bills();
}

TEST_F(RegionCreatedAnewTest, TheGapStaysIfEveryServerIsWipedBeforeTheAdoption) {
  create_anew();
  start();
  for (const NodeId node : {server_id(0), kS1, server_id(2), server_id(3), kA0}) {
    region.wipe(node);
    start();
  }
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    EXPECT_THAT(of_servers(gaps(report(replica))),
                ElementsAre(Pair(0, Ge(400)), Pair(1, Ge(400)), Pair(2, Ge(400)), Pair(3, Ge(400))));
  }
}

class BriefRegionTest : public UsageTest {};

TEST_F(BriefRegionTest, AServerThatWasLostWithItIsAGap) {
  region.run(500ms);  // The fixture has run it for 3 s.
  const RegionId lost = region.id();
  for (const std::uint16_t server : {0, 2, 3}) region.stop(server_id(server));
  for (const NodeId node : {kS1, kA0, kA1, kA2}) region.wipe(node);
  region.remove_server(kS1);
  region.set_id(consensus::new_region_id(1000));
  for (const NodeId node : {server_id(0), server_id(2), server_id(3), kA0, kA1, kA2}) region.start(node);
  region.name({1, "acme"});
  region.run(30s);
  EXPECT_THAT(region.adopt(lost).decided, SizeIs(3));
  region.run(10s);
  EXPECT_THAT(of_servers(gaps(report())), ElementsAre(Pair(1, Ge(2))));
}

TEST_F(RegionCreatedAnewTest, NoGapIsLeftIfTheServersWereBackAtOnce) {
  create_anew(/*pause=*/10ms);
  start();
  region.adopt(lost);
  expect_whole_bills();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(RegionCreatedAnewTest, WordOfAPeersRunWaitsUntilThatPeersRecordsAreAdopted) {
  region.stop(kS1);
  region.run(5s);
  for (const NodeId replica : {kA0, kA1, kA2}) region.cut_link(kS1, replica, true);
  region.start(kS1);
  region.run(5s);
  for (const NodeId replica : {kA0, kA1, kA2}) region.cut_link(kS1, replica, false);
  create_anew();
  start();
  region.cut_off(kS1, true);
  region.adopt(lost);
  region.run(5s);
  region.cut_off(kS1, false);
  region.adopt(lost);
  expect_whole_bills();
}

TEST_F(RegionCreatedAnewTest, ExplainShowsTheOldSecondsOnlyOnceTheyAreAdopted) {
  const Span span{region.now() - 20, region.now() - 10};
  create_anew();
  start();
  EXPECT_EQ(region.explain(0, 1, span).directions[0].total.forwarded, 0);
  region.adopt(lost);
  EXPECT_EQ(region.explain(0, 1, span).directions[0].total.forwarded, 40'000);
}

TEST_F(RegionCreatedAnewTest, RepeatingItThroughLossAndPowerCutsBillsEachByteOnce) {
  create_anew();
  start();
  settle();
  run_into_next_interval(5);  // Every server has synced its bytes by then.
  region.set_loss(0.3);
  for (std::uint16_t round = 0; round < 12; ++round) {
    region.adopt(lost);
    region.cut_power(server_id(round % 4));
    region.cut_power(allocator_id(round % 3));
    start_the_rest();
    region.run(3s);
  }
  region.set_loss(0);
  region.run(10s);
  expect_exact_everywhere();
}

TEST_F(RegionCreatedAnewTest, ItSurvivesAPowerCutOfEveryNodeRightAfterTheAnswer) {
  create_anew();
  start();
  settle();
  region.kill(kA2);
  EXPECT_THAT(region.adopt(lost).decided, SizeIs(4));
  for (std::uint16_t server = 0; server < 4; ++server) region.cut_power(server_id(server));
  for (const NodeId replica : {kA0, kA1, kA2}) region.cut_power(replica);
  start();
  expect_exact_everywhere();
}

TEST_F(RegionCreatedAnewTest, ADiskFromBeforeItIsAdoptedAgainAndBillsNothingTwice) {
  create_anew();
  region.save_disk(kS1);
  start();
  region.adopt(lost);
  expect_whole_bills();
  region.run(15s);
  region.rewind(kS1);
  start();
  EXPECT_THAT(region.adopt(lost).decided, SizeIs(1));
  expect_exact_everywhere();
}

TEST_F(RegionCreatedAnewTest, AServerThatIsCutOffOrCannotWriteIsNamedAndAdoptedLater) {
  create_anew();
  start();
  region.cut_off(kS1, true);
  region.fill_disk(server_id(2), true);
  const ForeignUsageReport first = region.adopt(lost);
  EXPECT_THAT(first.silent, ElementsAre(kS1, server_id(2)));
  EXPECT_THAT(first.kept_aside, SizeIs(2));
  region.cut_off(kS1, false);
  region.fill_disk(server_id(2), false);
  EXPECT_THAT(region.adopt(lost).decided, SizeIs(2));
  expect_whole_bills();
}

TEST_F(RegionCreatedAnewTest, ABookThatIsReplacedAfterwardsIsExactToo) {
  create_anew();
  start();
  region.adopt(lost);
  region.run(10s);
  region.wipe(kA1);
  start();
  expect_whole_bills();
}

TEST_F(RegionCreatedAnewTest, AReplicaThatIsAwayUntilTheServerHasLeftShowsNoGapForIt) {
  create_anew();
  start();
  region.kill(kA1);
  region.adopt(lost);
  region.run(10s);
  region.drain(kS1);
  region.run(3s);
  region.remove_server(kS1);
  region.stop(kS1);
  region.start(kA1);
  run_into_next_interval(120);
  expect_whole_bills();
}

TEST_F(RegionCreatedAnewTest, ADrainedServerKeepsItsRecords) {
  region.drain(kS1);
  region.run(3s);
  create_anew();
  start();
  region.adopt(lost);
  expect_whole_bills();
}

TEST_F(RegionCreatedAnewTest, RecordsDoNotExpireBeforeTheBooksHaveThem) {
  create_anew(/*pause=*/72h);
  start();
  region.run(100s);
  settle();
  region.adopt(lost);
  for (const NodeId replica : {kA0, kA1, kA2}) region.cut_power(replica);
  region.run(100s);
  start();
  expect_exact_everywhere();
}

TEST_F(RegionCreatedAnewTest, AServerThatTheNewRegionLeavesOutIsAGap) {
  create_anew();
  region.move_servers("elsewhere");
  region.remove_server(server_id(3));
  region.add_server(server_id(4));
  for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1, server_id(2)}) region.start(node);
  region.name({1, "acme"});
  region.run(30s);
  region.adopt(lost);
  region.run(10s);
  EXPECT_THAT(gaps(report()), Contains(Pair(3, Ge(400))));
}

}  // namespace
}  // namespace tidegate::telemetry
