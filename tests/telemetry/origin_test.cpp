// What becomes of the usage on a server's disk when the server starts in another region, or in its own after
// a recovery.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using consensus::kEarlyRegion;
using consensus::RegionId;
using testing::Contains;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

// Starts the region over on empty disks, as one that 0.2.0 created.
void make_early(FakeRegion& region, std::uint16_t servers) {
  std::vector<NodeId> nodes = {kA0, kA1, kA2};
  for (std::uint16_t index = 0; index < servers; ++index) nodes.push_back(server_id(index));
  for (const NodeId node : nodes) region.wipe(node);
  region.set_id(kEarlyRegion);
  for (const NodeId node : nodes) region.start(node);
}

void strip_region_id(Database& disk) {
  disk.define("DROP TABLE log_header");
}  // As an earlier release left it.

// The seconds that named servers lack. Time in which every server was off may be a gap besides.
std::map<int, Second> of_servers(std::map<int, Second> gaps) {
  std::erase_if(gaps, [](const auto& gap) { return gap.first >= kMaxNodeIndex; });
  return gaps;
}

// s1 takes its disk to another region, where globex has the serial of acme. The parameters say whether 0.2.0
// created the old region, and the new one.
class MovedServerTest : public UsageTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  MovedServerTest() {
    if (std::get<0>(GetParam())) make_early(region, 4);
    if (std::get<1>(GetParam())) make_early(other, 1);
    region.name({1, "acme"});
    other.name({1, "globex"});
    for (const std::uint16_t server : {0, 2, 3}) region.stop_traffic(server_id(server));
    region.run(100s);
  }

  void move(RegionId witness = consensus::kUnknownRegion) {
    region.kill(kS1);
    region.remove_server(kS1);
    other.run(200s);
    other.add_server(kS1);
    other.kill(kS1);
    other.take_disk(kS1, region);
    other.set_witness(kS1, witness);
    other.start(kS1);
  }

  std::uint64_t billed(std::uint16_t replica = 0) {
    return ingress(other.usage(replica, {.name = "globex"}).value().report).total_bytes;
  }

  std::map<int, Second> gaps_there() { return gaps(other.usage(0, {}).value().report); }

  KeptAside kept() {
    const ForeignUsageReport listed = other.foreign_usage();
    EXPECT_THAT(listed.kept_aside, SizeIs(1));
    return listed.kept_aside.at(0);
  }

  void expect_only_new_bytes() {
    other.offer(kS1, passing(kAcme, 7));
    other.run(40s);
    other.stop_traffic();
    other.run(3s);
    ASSERT_GT(other.forwarded(kAcme), 0);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_EQ(billed(replica), other.forwarded(kAcme)) << "a" << replica;
    EXPECT_THAT(gaps_there(), testing::Each(testing::Key(1)));
  }

  FakeRegion other{1, 3, /*seed=*/99};
};

INSTANTIATE_TEST_SUITE_P(, MovedServerTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(MovedServerTest, OneThatCrashedBringsNoBytesAndKeepsThemAside) {
  move();
  expect_only_new_bytes();
  const KeptAside entry = kept();
  EXPECT_EQ(entry.server, kS1);
  EXPECT_EQ(entry.bytes, region.forwarded(kAcme));
  EXPECT_EQ(entry.largest.at(0).group.name, "globex");
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(other.hub(replica).foreign_usage_holders(),
                ElementsAre(Pair(entry.region, ElementsAre(kS1))));
}

TEST_P(MovedServerTest, OneThatWasDrainedBringsNoBytes) {
  region.drain(kS1);
  region.run(1s + 100ms);
  move();
  expect_only_new_bytes();
  expect_exact_everywhere();
}

TEST_P(MovedServerTest, NorIfEveryNodeThereHasAnAddressThatItKnew) {
  other.move_servers("1");
  for (const NodeId replica : {kA0, kA1, kA2}) other.move_replica(replica, "1");
  move();
  expect_only_new_bytes();
}

TEST_P(MovedServerTest, NorDoesOneThatRestartedAfterItsDrain) {
  region.drain(kS1);
  region.run(3s);
  region.stop(kS1);
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  region.start(kS1);
  region.run(5s);
  move();
  expect_only_new_bytes();
}

TEST_P(MovedServerTest, NorOneWhoseNameTheRegionHasHad) {
  other.add_server(kS1);
  other.run(20s);
  other.wipe(kS1);
  other.remove_server(kS1);
  move();
  expect_only_new_bytes();
}

TEST_P(MovedServerTest, NorOneWhoseDiskIsFull) {
  move();
  other.fill_disk(kS1, true);
  expect_only_new_bytes();
  other.fill_disk(kS1, false);
  EXPECT_EQ(kept().bytes, region.forwarded(kAcme));
}

TEST_P(MovedServerTest, NorOneThatAnEarlierReleaseRanLast) {
  strip_region_id(region.disk(kS1));
  move(/*witness=*/region.id());
  expect_only_new_bytes();
  EXPECT_EQ(kept().region, region.id());
}

TEST_P(MovedServerTest, NorIfThatOneHasLostItsWitnessRecord) {
  strip_region_id(region.disk(kS1));
  move();
  expect_only_new_bytes();
  EXPECT_EQ(kept().bytes, region.forwarded(kAcme));
}

TEST_P(MovedServerTest, AReplicaThatWasAwayGetsNoneAfterARestartEither) {
  other.run(3s);
  other.kill(kA0);
  move();
  other.run(5s);
  other.stop(kS1);
  other.start(kS1);
  other.start(kA0);
  expect_only_new_bytes();
}

// The old seconds are still in its file then, for `explain`, and no statement follows them.
TEST_P(MovedServerTest, ItBringsNoneAfterACrashInItsFirstSecond) {
  move();
  other.run(300ms);
  other.kill(kS1);
  other.start(kS1);
  expect_only_new_bytes();
}

TEST_P(MovedServerTest, ItsTimeOffIsNoPartOfAYoungerRegionsBills) {
  region.drain(kS1);
  region.run(3s);
  region.stop(kS1);
  other.run(1000s);
  for (const NodeId node : {kA0, kA1, kA2, server_id(0)}) other.wipe(node);
  for (const NodeId node : {kA0, kA1, kA2, server_id(0)}) other.start(node);
  other.name({1, "globex"});
  move();
  expect_only_new_bytes();
  EXPECT_LE(other.usage(0, {}).value().report.intervals.size(), 2);
}

TEST_P(MovedServerTest, ItsOldTimeIsAGapUntilItIsDiscarded) {
  region.stop(kS1);
  move();
  other.run(5s);
  EXPECT_THAT(gaps_there(), ElementsAre(Pair(1, Ge(100))));
  const RegionId old = kept().region;
  EXPECT_THAT(other.discard(old + 1).decided, IsEmpty());
  EXPECT_THAT(other.discard(old).decided, SizeIs(1));
  EXPECT_THAT(other.adopt(old).decided, IsEmpty());
  expect_only_new_bytes();
  EXPECT_THAT(gaps_there(), IsEmpty());
  EXPECT_THAT(other.hub(2).foreign_usage_holders(), IsEmpty());
}

TEST_P(MovedServerTest, RecordsThatLieAheadOfTheNewRegionsClockAreKeptToo) {
  other.run(3700s);  // Until then a latecomer would move the clock.
  region.run(4500s);
  move();
  other.run(25s);
  expect_only_new_bytes();
  EXPECT_EQ(kept().bytes, region.forwarded(kAcme));
}

TEST_P(MovedServerTest, BackInItsOwnRegionItHandsInWhatThatLacks) {
  region.cut_off(kS1, true);
  region.run(50s);
  region.stop(kS1);
  move();
  expect_only_new_bytes();
  other.stop(kS1);
  region.run(200s);
  region.cut_off(kS1, false);
  region.take_disk(kS1, other);
  region.add_server(kS1);
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_EQ(region.foreign_usage().kept_aside.at(0).bytes, other.forwarded(kAcme));
}

// s1 holds 100 s that no replica has booked, a0 lags, and every node gets another address while s1 is off.
// The parameter says whether 0.2.0 created the region.
class StayingServerTest : public UsageTest, public testing::WithParamInterface<bool> {
 protected:
  StayingServerTest() {
    if (GetParam()) make_early(region, 4);
    region.run(20s);
    for (const NodeId replica : {kA0, kA1, kA2}) region.save_disk(replica);
    region.kill(kA0);
    region.run(100s);
    region.cut_off(kS1, true);
    region.run(100s);
    region.stop(kS1);
    region.run(1s);
    region.cut_off(kS1, false);
    for (const NodeId replica : {kA0, kA1, kA2}) region.move_replica(replica, "elsewhere");
    region.move_servers("elsewhere");
  }

  void expect_nothing_lost(bool books_were_lost = false) {
    start_the_rest();
    region.name({1, "acme"});
    region.run(70s);
    expect_exact_everywhere();
    EXPECT_THAT(of_servers(gaps(report())), IsEmpty());
    EXPECT_LE(gaps(report())[kUnknownServer], books_were_lost ? 3 : 0);
    EXPECT_THAT(region.foreign_usage().kept_aside, IsEmpty());
  }
};

INSTANTIATE_TEST_SUITE_P(, StayingServerTest, testing::Bool());

TEST_P(StayingServerTest, ItsOwnRegionGetsItsRecordsAtAnyAddress) { expect_nothing_lost(); }

TEST_P(StayingServerTest, AlsoAfterEveryReplicaHasGoneBackToAnImage) {
  for (const NodeId replica : {kA0, kA1, kA2}) region.rewind(replica);
  expect_nothing_lost();
}

TEST_P(StayingServerTest, AlsoAfterEveryBookHasBeenReplacedInTurn) {
  region.start(kA0);
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.wipe(replica);
    region.start(replica);
    region.run(5s);
  }
  expect_nothing_lost();
}

TEST_P(StayingServerTest, AlsoAfterAnUpgradeThoughTheFirstReplicaToAskCannotVouchForThem) {
  strip_region_id(region.disk(kS1));
  region.disk(kS1).run("DELETE FROM statements WHERE until < ?",
                       FakeRegion::kStart + 50);  // They have expired.
  region.start(kA0);
  for (const NodeId replica : {kA1, kA2}) region.cut_link(kS1, replica, true);
  region.start(kS1);
  region.run(5s);
  for (const NodeId replica : {kA1, kA2}) region.cut_link(kS1, replica, false);
  expect_nothing_lost();
}

TEST_P(StayingServerTest, IfEveryBookIsLostAcrossAnUpgradeOnlyAnEarlyRegionMustAdoptThem) {
  for (const std::uint16_t server : {0, 2, 3}) region.stop(server_id(server));
  for (std::uint16_t server = 0; server < 4; ++server) {
    strip_region_id(region.disk(server_id(server)));
    region.set_witness(server_id(server), region.id());
  }
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  start_the_rest();
  region.run(5s);
  EXPECT_THAT(region.adopt(kEarlyRegion).decided, SizeIs(GetParam() ? 4 : 0));
  expect_nothing_lost(/*books_were_lost=*/true);
}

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
      EXPECT_LE(gaps(report(replica))[kUnknownServer], 12);  // Every server was off for 10 s.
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

TEST_F(UsageTest, ADrainedServerKeepsItsRecordsForReplicasThatItNeverKnew) {
  region.run(100s);
  region.drain(kS1);
  region.run(3s);
  stop_everything();
  for (const NodeId replica : {kA0, kA1, kA2}) region.move_replica(replica, "elsewhere");
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  start_the_rest();
  region.name({1, "acme"});
  region.run(40s);
  expect_exact_everywhere();
}

}  // namespace
}  // namespace tidegate::telemetry
