// What becomes of the usage on a server's disk when the server starts in another region.
#include "telemetry/origin_fixture.h"

namespace tidegate::telemetry {
namespace {

using consensus::RegionId;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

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
  EXPECT_THAT(gaps_there(), ElementsAre(Pair(1, testing::Le(105)))) << "only the run that it keeps aside";
  other.discard(kept().region);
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

}  // namespace
}  // namespace tidegate::telemetry
