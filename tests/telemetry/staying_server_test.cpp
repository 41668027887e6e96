// A server's own region gets its usage, however much that region has changed.
#include "telemetry/origin_fixture.h"

namespace tidegate::telemetry {
namespace {

using consensus::kEarlyRegion;
using testing::IsEmpty;
using testing::SizeIs;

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
    EXPECT_EQ(of_servers(gaps(report())), gaps_);
    // An early region begins 3 s into its first interval, and no record shows that.
    EXPECT_EQ(gaps(report())[kUnknownServer], books_were_lost && GetParam() ? 3 : 0);
    EXPECT_THAT(region.foreign_usage().kept_aside, IsEmpty());
  }

  // The first second of its new log stays in doubt, like that of an empty disk.
  void adopt() {
    EXPECT_THAT(region.adopt(region.foreign_usage().kept_aside.at(0).region).decided, SizeIs(1));
    gaps_ = {{kS1.index, 1}};
  }

 private:
  std::map<int, Second> gaps_;
};

INSTANTIATE_TEST_SUITE_P(, StayingServerTest, testing::Bool());

TEST_P(StayingServerTest, ItsOwnRegionGetsItsRecordsAtAnyAddress) { expect_nothing_lost(); }

TEST_P(StayingServerTest, ReplicasThatHaveGoneBackToImagesGetItsRecordsByAdoption) {
  for (const NodeId replica : {kA0, kA1, kA2}) region.rewind(replica);
  start_the_rest();
  region.run(10s);
  adopt();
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

TEST_P(StayingServerTest, UnbookedRecordsThatNameNoRegionAreKeptAsideUntilTheyAreAdopted) {
  strip_region_id(region.disk(kS1));
  region.disk(kS1).run("DELETE FROM statements WHERE until < ?",
                       FakeRegion::kStart + 50);  // They have expired.
  region.start(kA0);
  for (const NodeId replica : {kA1, kA2}) region.cut_link(kS1, replica, true);
  region.start(kS1);
  region.run(5s);
  for (const NodeId replica : {kA1, kA2}) region.cut_link(kS1, replica, false);
  region.run(5s);
  adopt();
  expect_nothing_lost();
}

TEST_P(StayingServerTest, BookedOnesNeedNoAdoptionThoughTheFirstReplicaToAskLags) {
  region.start(kS1);
  region.run(5s);
  region.stop(kS1);
  region.run(1s);
  strip_region_id(region.disk(kS1));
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
