// What a server does with its records when it starts among replicas that it does not know.
#include <functional>

#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using consensus::kEarlyRegion;
using testing::IsEmpty;

// s1 takes its disk to another region, where globex has the serial of acme.
class MovedServerTest : public UsageTest {
 protected:
  MovedServerTest() {
    other.name({1, "globex"});
    region.run(100s);
  }

  void move() {
    region.kill(kS1);
    region.remove_server(kS1);
    other.run(200s);
    other.add_server(kS1);
    other.kill(kS1);
    other.take_disk(kS1, region);
    other.start(kS1);
  }

  std::uint64_t billed(std::uint16_t replica = 0) {
    return ingress(other.usage(replica, {.name = "globex"}).value().report).total_bytes;
  }

  void expect_only_new_bytes() {
    other.offer(kS1, passing(kAcme, 7));
    other.run(40s);
    other.stop_traffic();
    other.run(3s);
    ASSERT_GT(other.forwarded(kAcme), 0);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_EQ(billed(replica), other.forwarded(kAcme)) << "a" << replica;
    EXPECT_THAT(gaps(other.usage(0, {}).value().report), testing::Each(testing::Key(1)));
  }

  FakeRegion other{1, 3, /*seed=*/99};  // With other addresses.
};

TEST_F(MovedServerTest, OneThatWasDrainedBringsNoBytesToAnyRegion) {
  region.drain(kS1);
  region.run(1s + 100ms);
  move();
  expect_only_new_bytes();
  expect_exact_everywhere();
}

TEST_F(MovedServerTest, NorIfTheServersThereHaveTheAddressesOfItsPeers) {
  other.move_servers("1");
  region.drain(kS1);
  region.run(3s);
  move();
  expect_only_new_bytes();
}

TEST_F(MovedServerTest, NorOneThatCrashedAndKnowsOnlyHalfOfThoseAddresses) {
  other.set_id(kEarlyRegion);
  other.move_servers("1");
  other.add_server(server_id(7));
  move();
  expect_only_new_bytes();
}

TEST_F(MovedServerTest, NorDoesOneThatRestartedAfterItsDrain) {
  region.drain(kS1);
  region.run(3s);
  region.stop(kS1);
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  region.start(kS1);
  region.run(5s);
  move();
  expect_only_new_bytes();
}

TEST_F(MovedServerTest, OneThatCrashedBringsNoneToARegionOfAnEarlierRelease) {
  other.set_id(kEarlyRegion);
  move();
  expect_only_new_bytes();
}

TEST_F(MovedServerTest, NorOneWhoseNameTheRegionHasHad) {
  other.set_id(kEarlyRegion);
  other.add_server(kS1);
  other.run(20s);
  other.wipe(kS1);
  other.remove_server(kS1);
  move();
  expect_only_new_bytes();
}

TEST_F(MovedServerTest, NorOneWhoseDiskIsFull) {
  other.set_id(kEarlyRegion);
  move();
  other.fill_disk(kS1, true);
  expect_only_new_bytes();
}

TEST_F(MovedServerTest, AReplicaThatWasAwayGetsNoneAfterARestartEither) {
  other.set_id(kEarlyRegion);
  other.kill(kA0);
  move();
  other.run(5s);
  other.stop(kS1);
  other.start(kS1);
  other.start(kA0);
  expect_only_new_bytes();
}

TEST_F(MovedServerTest, ItsOldPeersAreNoGapThoughItKeepsItsRecords) {
  move();
  other.run(40s);
  EXPECT_THAT(gaps(other.usage(0, {}).value().report), testing::Each(testing::Key(testing::Le(1))));
}

TEST_F(MovedServerTest, ItsTimeOffIsNoPartOfAYoungerRegionsBills) {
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

// To the server this is its own region, which has lost its books across the upgrade.
TEST_F(MovedServerTest, KnownIssueOneThatAnEarlierReleaseRanLastBringsNone) {
  other.set_id(kEarlyRegion);
  region.disk(kS1).define("DROP TABLE origin");
  move();
  other.run(40s);
  const std::uint64_t bytes = billed();
  known_issue::fails("moved-server-bills-stranger", [&] { EXPECT_EQ(bytes, 0); });
}

// To the server this is a region that was created anew, whose groups have their serials from a backup.
TEST_F(MovedServerTest, KnownIssueOneThatCrashedBringsNoneToANewRegionWithTheSameSerials) {
  move();
  other.run(40s);
  const std::uint64_t bytes = billed();
  known_issue::fails("moved-server-bills-stranger", [&] { EXPECT_EQ(bytes, 0); });
}

// s1 holds 100 s that no replica has booked, and every node gets another address while it is off.
class StayingServerTest : public UsageTest {
 protected:
  StayingServerTest() {
    region.set_id(kEarlyRegion);
    region.run(20s);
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

  void expect_nothing_lost() {
    start_the_rest();
    region.name({1, "acme"});
    region.run(70s);
    expect_exact_everywhere();
    EXPECT_THAT(gaps(report()), IsEmpty());
  }
};

TEST_F(StayingServerTest, ItsOwnRegionKnowsItsRecordsThoughTheFirstReplicaToAskLags) {
  region.start(kA0);
  for (const NodeId replica : {kA1, kA2}) region.cut_link(kS1, replica, true);
  region.start(kS1);
  region.run(5s);
  for (const NodeId replica : {kA1, kA2}) region.cut_link(kS1, replica, false);
  expect_nothing_lost();
}

TEST_F(StayingServerTest, AfterAnUpgradeItGetsThemThoughItHasLostEveryBook) {
  region.disk(kS1).define("DROP TABLE origin");
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  expect_nothing_lost();
}

TEST_F(StayingServerTest, ARegionThatIsCreatedAnewGetsThem) {
  for (const std::uint16_t server : {0, 2, 3}) region.stop(server_id(server));
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  region.set_id(consensus::new_region_id(0));
  expect_nothing_lost();
}

class OriginTest : public UsageTest {
 protected:
  // The region is created anew at other addresses, with the disks of all its servers but s3.
  auto gaps_elsewhere(const std::function<void(FakeRegion&)>& before_servers_start) {
    region.run(100s);
    stop_everything();
    FakeRegion anew(3, 3, /*seed=*/99);
    anew.run(200s);
    for (std::uint16_t index = 0; index < 3; ++index) {
      anew.wipe(allocator_id(index));
      anew.kill(server_id(index));
      anew.take_disk(server_id(index), region);
    }
    before_servers_start(anew);
    for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1, server_id(2)}) anew.start(node);
    anew.run(40s);
    return gaps(anew.usage(0, {}).value().report);
  }
};

TEST_F(OriginTest, APeerThatARegionCreatedAnewElsewhereLeavesOutIsAGap) {
  EXPECT_THAT(gaps_elsewhere([](FakeRegion&) {}), testing::Contains(testing::Pair(3, testing::Ge(100))));
}

TEST_F(OriginTest, AlsoIfItsRosterChangesBeforeTheServersStartWhereTheyWere) {
  const auto found = gaps_elsewhere([](FakeRegion& anew) {
    anew.move_servers("1");
    anew.add_server(server_id(4));
  });
  EXPECT_THAT(found, testing::Contains(testing::Pair(3, testing::Ge(100))));
}

// To the servers this is a region that they have been moved to.
TEST_F(OriginTest, KnownIssueAlsoIfItsRosterChangesBeforeTheyStartAtNewAddresses) {
  const auto found = gaps_elsewhere([](FakeRegion& anew) { anew.add_server(server_id(4)); });
  known_issue::fails("lost-books-forget-servers",
                     [&] { EXPECT_THAT(found, testing::Contains(testing::Pair(3, testing::Ge(100)))); });
}

TEST_F(OriginTest, ReplicasThatItNeverKnewGetItsRecordsAmongItsOldPeers) {
  region.set_id(kEarlyRegion);
  region.run(20s);
  for (const NodeId replica : {kA0, kA1, kA2}) region.save_disk(replica);
  region.run(100s);
  stop_everything();
  for (const NodeId replica : {kA0, kA1, kA2}) region.move_replica(replica, "elsewhere");
  for (const NodeId replica : {kA0, kA1, kA2}) region.rewind(replica);
  start_the_rest();
  region.run(40s);
  expect_exact_everywhere();
}

// To the server this is a region that it has been moved to.
TEST_F(OriginTest, KnownIssueADrainedServerKeepsItsRecordsForReplicasThatItNeverKnew) {
  region.run(100s);
  region.drain(kS1);
  region.run(3s);
  stop_everything();
  for (const NodeId replica : {kA0, kA1, kA2}) region.move_replica(replica, "elsewhere");
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  start_the_rest();
  region.name({1, "acme"});
  region.run(40s);
  settle();
  const UsageReport usage = report();
  EXPECT_THAT(gaps(usage), testing::Contains(testing::Pair(1, testing::Ge(100))));
  known_issue::fails("moved-server-bills-stranger",
                     [&] { EXPECT_EQ(ingress(usage).total_bytes, region.forwarded(kAcme)); });
}

TEST_F(OriginTest, ReplicasThatItKnewBeforeTheirSuccessorsGetItsRecords) {
  region.set_id(kEarlyRegion);
  region.run(20s);
  for (const NodeId replica : {kA0, kA1, kA2}) region.save_disk(replica);
  for (const NodeId replica : {kA0, kA1, kA2}) region.move_replica(replica, "elsewhere");
  region.move_servers("elsewhere");
  region.run(100s);
  stop_everything();
  for (const NodeId replica : {kA0, kA1, kA2}) region.move_replica(replica, "1");
  region.move_servers("1");
  for (const NodeId replica : {kA0, kA1, kA2}) region.rewind(replica);
  start_the_rest();
  region.run(40s);
  expect_exact_everywhere();
}

}  // namespace
}  // namespace tidegate::telemetry
