// A server moves to a region whose id tells it nothing: one that 0.2.0 created, or a clone of its own.
#include "support/known_issue.h"
#include "telemetry/origin_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::SizeIs;

class UnknownOriginTest : public UsageTest {
 protected:
  UnknownOriginTest() {
    for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.wipe(node);
    other.set_id(consensus::kEarlyRegion);
    for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.start(node);
    other.name({1, "globex"});
  }

  void replace_its_namesake() {
    region.kill(kS1);
    other.kill(kS1);
    other.take_disk(kS1, region);
    other.start(kS1);
  }

  std::uint64_t billed(const std::string& group) {
    return ingress(other.usage(0, {.name = group}).value().report).total_bytes;
  }

  FakeRegion other{2, 3, /*seed=*/99};
};

// Both servers end a statement as the interval ends, so the books seem to have been reading this log.
TEST_F(UnknownOriginTest, ALogWithoutAnIdIsNotTakenForItsNamesakes) {
  region.run(400s);
  other.run(400s);
  strip_region_id(region.disk(kS1));
  other.set_witness(kS1, consensus::kEarlyRegion);
  replace_its_namesake();
  other.run(20s);
  EXPECT_EQ(billed("globex"), 0);
  EXPECT_THAT(other.foreign_usage().kept_aside, SizeIs(1));
}

TEST_F(UnknownOriginTest, NorWithoutAWitnessRecordWhereTheSumsAreHigher) {
  region.set_condition(kS1, {.lease_state = LeaseState::kAlone});  // So it states no roster, like 0.3.0.
  other.offer(server_id(0), passing(kAcme, 5000));
  region.run(700s);
  other.run(700s);
  other.stop_traffic();
  strip_region_id(region.disk(kS1));
  replace_its_namesake();
  other.run(20s);
  EXPECT_EQ(billed("globex"), other.forwarded(kAcme));
}

// Nothing that 0.3.0 stored tells these two apart.
TEST_F(UnknownOriginTest, BytesOfALogWithoutAnIdAreKeptAsideThoughItsNamesakeLooksTheSame) {
  region.set_condition(kS1, {.lease_state = LeaseState::kAlone});
  for (const NodeId server : {server_id(0), kS1})
    other.set_condition(server, {.lease_state = LeaseState::kAlone});
  other.offer(server_id(0), passing(kAcme, 5000));
  region.run(700s);
  other.run(700s);
  other.stop_traffic();
  strip_region_id(region.disk(kS1));
  replace_its_namesake();
  other.run(20s);
  EXPECT_EQ(billed("globex"), other.forwarded(kAcme));
  EXPECT_THAT(other.foreign_usage().kept_aside, SizeIs(1));
}

TEST_F(UnknownOriginTest, ALogWithoutAnIdIsKeptAsideThoughItsNamesakeStoppedInTheSameSecond) {
  region.set_condition(kS1, {.lease_state = LeaseState::kAlone});
  other.offer(server_id(0), passing(kAcme, 5000));
  for (FakeRegion* each : {&region, &other}) {
    each->run(700s + 500ms);
    each->stop(kS1);
    each->run(1s);
  }
  strip_region_id(region.disk(kS1));
  replace_its_namesake();
  other.run(20s);
  EXPECT_THAT(other.foreign_usage().kept_aside, SizeIs(1));
}

// The book that vouches has all of its namesake's seconds, so only another can take any.
TEST_F(UnknownOriginTest, KnownIssueALogThatPassesForItsNamesakesIsNotBilledByABookThatLags) {
  region.set_condition(kS1, {.lease_state = LeaseState::kAlone});
  for (const NodeId server : {server_id(0), kS1})
    other.set_condition(server, {.lease_state = LeaseState::kAlone});
  other.offer(server_id(0), passing(kAcme, 5000));
  region.run(600s);
  other.run(600s);
  other.kill(kA0);
  for (FakeRegion* each : {&region, &other}) {
    each->run(100s + 500ms);
    each->stop_traffic();
    each->stop(kS1);
    each->run(1s);
  }
  strip_region_id(region.disk(kS1));
  replace_its_namesake();
  other.run(20s);
  ASSERT_THAT(other.hub(1).foreign_usage_holders(), SizeIs(0));
  for (const NodeId peer : {kA1, kA2}) other.cut_link(kA0, peer, true);
  other.start(kA0);
  other.run(20s);
  known_issue::fails("moved-server-bills-stranger",
                     [&] { EXPECT_LE(billed("globex"), other.forwarded(kAcme)); });
}

TEST_F(UnknownOriginTest, RecordsAheadOfTheClockAreKeptWhileNoMajoritySaysWhoseTheyAre) {
  region.run(4500s);
  other.run(3900s);
  for (const NodeId replica : {kA1, kA2}) other.cut_link(kS1, replica, true);
  replace_its_namesake();
  other.run(40s);
  for (const NodeId replica : {kA1, kA2}) other.cut_link(kS1, replica, false);
  other.run(10s);
  EXPECT_GE(other.foreign_usage().kept_aside.at(0).bytes, 4'500'000);
}

class CloneTest : public UnknownOriginTest {
 protected:
  CloneTest() {
    for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.wipe(node);
    other.set_id(region.id());
    for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.start(node);
    other.name({1, "acme"});
    region.run(400s);
    other.run(400s);
  }
};

TEST_F(CloneTest, DoesNotBillTheRecordsOfItsOriginalUntilTheyAreAdopted) {
  replace_its_namesake();
  for (int start = 0; start < 2; ++start) {
    other.run(20s);
    other.stop(kS1);
    other.start(kS1);
  }
  other.offer(kS1, passing(kAcme, 7));
  other.run(20s);
  other.stop_traffic();
  other.run(3s);
  EXPECT_EQ(billed("acme"), other.forwarded(kAcme));
  const KeptAside kept = other.foreign_usage().kept_aside.at(0);
  EXPECT_GE(kept.bytes, 400'000);
  other.adopt(kept.region);
  other.run(10s);
  EXPECT_GE(billed("acme"), other.forwarded(kAcme) + 100'000);
}

void replace_every_replica(FakeRegion& region) {
  for (std::uint16_t index = 0; index < 3; ++index) {
    region.add_replica(allocator_id(index + 3));
    region.run(30s);
    region.remove_replica(allocator_id(index));
  }
  region.run(400s);
}

TEST_F(CloneTest, NorIfItsAllocatorsHaveOtherNames) {
  replace_every_replica(other);
  region.run(490s);
  replace_its_namesake();
  other.run(20s);
  EXPECT_EQ(ingress(other.usage(3, {.name = "acme"}).value().report).total_bytes, 0);
}

TEST_F(UsageTest, AllocatorsThatAreReplacedWhileAServerIsOffMakeNoClone) {
  region.run(400s);
  region.stop(kS1);
  replace_every_replica(region);
  region.start(kS1);
  region.run(20s);
  EXPECT_THAT(region.hub(3).foreign_usage_holders(), SizeIs(0));
  EXPECT_THAT(gaps(report(3)), SizeIs(0));
}

// Also where the books list no runs.
TEST_F(UsageTest, AColdStartThatSetsTheClocksBackMakesNoClone) {
  region.set_level(kSecondLevel);
  region.stop_traffic();
  region.run(290s);
  for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1, server_id(2), server_id(3)}) {
    region.kill(node);
    region.step_wall_clock(node, -280s);
  }
  for (const NodeId replica : {kA0, kA1, kA2}) region.disk(replica).run("DELETE FROM book_runs");
  for (const NodeId replica : {kA0, kA1, kA2}) region.start(replica);
  region.run(300s);
  start_the_rest();
  region.run(10s);
  EXPECT_THAT(region.foreign_usage().kept_aside, SizeIs(0));
}

TEST_F(CloneTest, BillsNoRecordsOfItsOriginalThoughItsAllocatorsStartedAfterTheServerLeft) {
  for (const NodeId replica : {kA0, kA1, kA2}) {
    other.kill(replica);
    other.start(replica);
  }
  replace_its_namesake();
  other.run(20s);
  EXPECT_EQ(billed("acme"), 0);
}

// Its books then cannot tell what ran before them, no more than those of a region that has just been
// upgraded.
TEST_F(CloneTest, KnownIssueAYoungCloneFromImagesOfBeforeLevelThreeBillsNothingOfItsOriginal) {
  for (const NodeId replica : {kA0, kA1, kA2}) {
    other.kill(replica);
    other.disk(replica).run("DELETE FROM book_runs");
  }
  for (const NodeId replica : {kA0, kA1, kA2}) other.start(replica);
  replace_its_namesake();
  other.run(20s);
  ASSERT_LE(billed("acme"), region.forwarded(kAcme) / 4) << "it bills no more than its own records";
  known_issue::fails("clone-shares-its-id", [&] { EXPECT_EQ(billed("acme"), 0); });
}

TEST_F(UsageTest, ACloneFromImagesOfRunningAllocatorsBillsNothingThatFollowedThem) {
  region.run(400s);
  FakeRegion clone{4, 3, /*seed=*/99};
  for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1, server_id(2), server_id(3)}) clone.wipe(node);
  for (const NodeId replica : {kA0, kA1, kA2}) region.save_disk(replica);
  const std::uint64_t imaged = region.forwarded(kAcme);
  region.run(400s);
  region.stop(kS1);
  clone.set_id(region.id());
  for (const NodeId node : {kA0, kA1, kA2, kS1}) {
    if (node != kS1) region.rewind(node);
    clone.take_disk(node, region);
    clone.start(node);
  }
  clone.run(30s);
  const Span all{FakeRegion::kStart, clone.clock_of(kA0)};
  EXPECT_LE(ingress(clone.usage(0, {.name = "acme"}, all).value().report).total_bytes, imaged);
  EXPECT_GT(clone.foreign_usage().kept_aside.at(0).bytes, imaged / 4);
}

TEST_F(UsageTest, ARegionThatRestartsWholeAgainAndAgainIsNoClone) {
  region.run(400s);
  region.kill(kS1);
  for (int start = 0; start < 5; ++start) {
    for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
    for (const NodeId replica : {kA0, kA1, kA2}) region.start(replica);
    region.run(100s);
  }
  region.start(kS1);
  region.run(20s);
  EXPECT_THAT(region.foreign_usage().kept_aside, SizeIs(0));
}

}  // namespace
}  // namespace tidegate::telemetry
