// What a replica bills when it has missed a server's coming or going.
#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;

using AbsenceTest = UsageTest;

constexpr NodeId kS4 = server_id(4);

TEST_F(AbsenceTest, AServerThatWasDrainedMeanwhileLeavesNoGap) {
  region.run(100s);
  region.kill(kA0);
  region.run(300s);
  region.drain(kS1);
  region.run(3s);
  region.stop(kS1);
  region.remove_server(kS1);
  region.run(900s);
  region.start(kA0);
  region.run(70s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(AbsenceTest, ADrainedServerKeepsItsHistoryForItsOwnRegion) {
  constexpr Key kOther = key_of(77, Direction::kIngress);
  region.offer(kS1, passing(kOther, 1000));
  region.run(20s);
  region.stop_traffic(kS1);
  region.drain(kS1);
  region.run(3s);
  region.stop(kS1);
  const auto is_billed = [&] {
    const UsagePage page = region.usage(0, {}).value();
    return std::ranges::any_of(page.report.groups,
                               [](const GroupUsage& one) { return one.group.serial == 77; });
  };
  ASSERT_TRUE(is_billed());
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  for (const NodeId node : {kA0, kA1, kA2, kS1}) region.start(node);
  region.run(70s);
  EXPECT_TRUE(is_billed());
}

TEST_F(AbsenceTest, AStopSaysNothingOfTheRestOfItsInterval) {
  region.run(20s);
  region.stop(kS1);
  region.run(5s);
  region.cut_off(kS1, true);
  region.start(kS1);
  region.run(100s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(100))));
}

TEST_F(AbsenceTest, AServerThatJoinedMeanwhileIsAGapFromItsBeginning) {
  region.kill(kA0);
  region.add_server(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(5s);
  region.cut_off(kS4, true);
  region.run(700s);
  region.start(kA0);
  region.run(70s);
  EXPECT_THAT(gaps(report(0)), ElementsAre(Pair(4, Ge(765))));
}

TEST_F(AbsenceTest, AnEmptyDiskThatItTakesForANewServerErasesNobodysGap) {
  region.kill(kA0);
  region.add_server(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(9s);
  region.wipe(kS4);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.run(20s);
  region.start(kS4);
  region.start(kA0);
  region.run(20s);
  start_the_rest();
  run_into_next_interval(70);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(4, Ge(27)))) << "a" << replica;
}

TEST_F(AbsenceTest, AServerThatIsRemovedUndrainedMayHaveRunSinceItsStop) {
  region.run(20s);
  region.stop(kS1);
  region.run(5s);
  region.cut_off(kS1, true);
  region.start(kS1);
  region.run(400s);
  region.kill(kS1);
  region.remove_server(kS1);
  region.run(900s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(1, AllOf(Ge(400), Le(2 * kInterval)))));
}

TEST_F(AbsenceTest, ADrainIsRememberedThroughRestartsAndByANewBook) {
  region.run(20s);
  region.drain(kS1);
  region.run(2s);
  region.kill(kS1);
  region.remove_server(kS1);
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  region.wipe(kA0);
  start_the_rest();
  region.kill(kS1);
  region.run(400s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) EXPECT_THAT(gaps(report(replica)), IsEmpty());
}

// a0 is down while s4 joins and forwards, and is back with its old list of servers.
class MissedServerTest : public UsageTest {
 protected:
  MissedServerTest() {
    region.run(10s);
    region.kill(kA0);
    region.freeze_region(kA0, true);
    region.add_server(kS4);
    region.offer(kS4, passing(kAcme, 1000));
    region.run(100s);
    region.cut_off(kS4, true);
  }
};

TEST_F(MissedServerTest, AReplicaThatMeetsNoOtherGivesNoBill) {
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.start(kA0);
  region.run(60s);
  for (const Second until : {region.now() + kInterval, region.now() - 60}) {
    EXPECT_EQ(region.usage(0, {.name = "acme"}, {FakeRegion::kStart, until}).status().code(),
              absl::StatusCode::kUnavailable);
  }
  region.freeze_region(kA0, false);
  region.start(kA1);
  region.run(5s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(4, Ge(60))));
}

TEST_F(MissedServerTest, AReplicaThatKnowsOnlyItsNameGivesNoBillUntilItHearsIt) {
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.freeze_region(kA0, false);
  region.start(kA0);
  region.run(10s);
  EXPECT_EQ(region.usage(0, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable);
  region.cut_off(kS4, false);
  settle();
  EXPECT_EQ(ingress(report()).total_bytes, region.forwarded(kAcme));
}

TEST_F(MissedServerTest, AReplicaAsksTheOthersBeforeItGivesABill) {
  region.cut_off(kA1, true);
  region.cut_off(kA2, true);
  region.start(kA0);
  region.run(1s);
  region.cut_off(kA2, false);  // Its books are still waiting for a1.
  EXPECT_THAT(gaps(report()), Contains(Pair(4, Ge(100))));
}

// It has the newest roster, but lost the others before their books could tell it of s4.
TEST_F(MissedServerTest, AReplicaThatMissedItsRemovalTooGivesNoBillUntilItMeetsAnother) {
  region.kill(kS4);
  region.remove_server(kS4);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.freeze_region(kA0, false);
  region.start(kA0);
  region.run(10s);
  EXPECT_EQ(region.usage(0, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable);
  region.start(kA1);
  region.run(15s);
  for (const NodeId replica : {kA0, kA1}) region.kill(replica);
  region.start(kA0);
  region.run(3s);
  EXPECT_THAT(gaps(report()), Contains(testing::Key(4)));
}

TEST_F(MissedServerTest, AnEmptyBookMakesNoMajorityThatKnowsOfIt) {
  region.kill(kA1);
  region.wipe(kA2);
  region.start(kA2);
  region.start(kA0);
  region.run(1s);
  EXPECT_THAT(region.usage(0, {.name = "acme"}).status().message(),
              testing::HasSubstr("servers have joined"));
}

TEST_F(MissedServerTest, AReplicaWithNoRoomForItsAccountGivesNoBill) {
  region.start(kA0);
  region.fill_disk(kA0, true);
  region.run(40s);
  EXPECT_THAT(region.usage(0, {.name = "acme"}).status().message(),
              testing::HasSubstr("servers have joined"));
}

TEST_F(MissedServerTest, IfTheOnlyBookThatHeardItIsAwayItIsAGapForAllTheTimeMissed) {
  region.kill(kA1);
  region.wipe(kA2);
  region.freeze_region(kA0, false);
  for (const NodeId replica : {kA0, kA2}) region.start(replica);
  region.run(15s);
  for (const std::uint16_t replica : {0, 2})
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(4, Ge(110))));
}

TEST_F(MissedServerTest, AnOldRosterEndsNobodysGap) {
  region.start(kA0);
  region.run(1000s);
  region.kill(kS4);
  region.remove_server(kS4);
  region.freeze_region(kA0, false);
  region.run(400s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(4, Ge(1000)))) << "a" << replica;
}

TEST_F(AbsenceTest, AReplicaThatSawEveryChangeBillsAlone) {
  region.add_server(kS4);
  region.run(10s);
  region.drain(kS4);
  region.run(3s);
  region.stop(kS4);
  region.remove_server(kS4);
  region.run(10ms);
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  region.start(kA0);
  settle();
  EXPECT_EQ(ingress(report()).total_bytes, region.forwarded(kAcme));
}

// s1 is out of the roster for 1,000 s, and then an empty machine joins under its name.
class ReusedNameTest : public UsageTest {
 protected:
  void stay_out() {
    region.wipe(kS1);
    region.remove_server(kS1);
    region.run(1000s);
  }

  void add_again() {
    region.hub(0).note_current(region.time_at(kA0));
    region.list_server(kS1);
  }

  void stay_out_and_return() {
    stay_out();
    add_again();
    region.start(kS1);
    region.run(70s);
  }

  void drain_and_add_again() {
    region.run(20s);
    region.drain(kS1);
    region.run(3s);
    stay_out();
    add_again();
    region.run(1s);
  }
};

TEST_F(ReusedNameTest, TheTimeSinceADrainIsNoGap) {
  region.run(20s);
  region.drain(kS1);
  region.run(3s);
  stay_out_and_return();
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), IsEmpty()) << "a" << replica;
}

TEST_F(ReusedNameTest, ANewMachineThatRunsByItsAdditionLeavesNoGap) {
  for (const Duration earlier : {0s, 30s}) {
    region.run(20s);
    region.drain(kS1);
    region.run(3s);
    stay_out();
    region.start(kS1);
    region.run(earlier);
    add_again();
    region.run(70s);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_THAT(gaps(report(replica)), IsEmpty()) << "a" << replica;
  }
}

TEST_F(ReusedNameTest, OneThatIsNeverAddedLeavesTheOldGapAsItWas) {
  region.run(20s);
  stay_out();
  const std::map<int, Second> before = gaps(report());
  ASSERT_THAT(before, ElementsAre(Pair(1, Ge(277))));
  region.stop_traffic(kS1);
  region.start(kS1);
  region.run(20s);
  region.stop(kS1);
  region.run(40s);
  EXPECT_EQ(gaps(report()), before);
}

TEST_F(ReusedNameTest, BytesThatARemovedServerStatesAreBilled) {
  region.run(20s);
  region.stop(kS1);
  region.run(1s);
  stay_out();
  region.start(kS1);
  region.run(20s);
  region.stop(kS1);
  expect_exact_everywhere();
}

TEST_F(ReusedNameTest, KnownIssueOneThatStartsLaterLeavesNoGapEither) {
  drain_and_add_again();
  region.run(30s);
  region.start(kS1);
  region.run(70s);
  const std::map<int, Second> seconds = gaps(report());
  EXPECT_THAT(seconds, testing::Each(Pair(1, Le(31))));  // From its addition, not from the drain.
  known_issue::fails("reused-name-makes-gaps", [&] { EXPECT_THAT(seconds, IsEmpty()); });
}

// To a0 this is the same as the late start above.
TEST_F(ReusedNameTest, AFirstRunThatOnlyOtherReplicasHeardAndThatIsLostIsAGap) {
  drain_and_add_again();
  region.kill(kA0);
  for (const std::uint16_t peer : {0, 2, 3}) region.cut_link(kS1, server_id(peer), true);
  region.start(kS1);
  region.offer(kS1, passing(kAcme, 1000));
  region.run(8s);
  region.wipe(kS1);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.start(kA0);
  region.run(22s);
  region.start(kS1);
  region.run(70s);
  settle();
  ASSERT_LT(ingress(report()).total_bytes, region.forwarded(kAcme));
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(30))));
}

TEST_F(ReusedNameTest, ACrashKeepsItsGapAndNoMore) {
  region.run(20s);
  stay_out_and_return();
  EXPECT_THAT(gaps(report(1)), ElementsAre(Pair(1, AllOf(Ge(277), Le(kInterval)))));
}

TEST_F(ReusedNameTest, TheEarlierDrainDoesNotSpeakForALaterRun) {
  region.run(20s);
  region.drain(kS1);
  region.run(3s);
  region.cut_off(kS1, true);
  stay_out_and_return();
  region.kill(kS1);
  region.remove_server(kS1);
  region.run(10s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(70))));
}

// a2 is away while s1 forwards unheard into the next interval, and is removed. Its book has s1 as removed
// before.
class ReturningReplicaTest : public UsageTest {
 protected:
  void drain_and_add_again(bool leader_sees_it = true) {
    region.run(20s);
    region.drain(kS1);
    region.run(3s);
    region.stop(kS1);
    region.run(3s);
    region.remove_server(kS1);
    region.run(10s);
    region.kill(kA2);
    region.freeze_region(kA2, true);
    if (leader_sees_it) region.hub(0).note_current(region.time_at(kA0));
    region.add_server(kS1);
    region.offer(kS1, passing(kAcme, 1000));
  }

  void expect_the_gap_to_stay() {
    region.cut_off(kS1, true);
    run_into_next_interval(10);
    region.kill(kS1);
    region.remove_server(kS1);
    run_into_next_interval(10);
    const std::map<int, Second> before = gaps(report());
    ASSERT_THAT(before, ElementsAre(Pair(1, Ge(kInterval))));
    region.freeze_region(kA2, false);
    if (!region.is_up(kA2)) region.start(kA2);
    region.run(70s);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_EQ(gaps(report(replica)), before) << "a" << replica;
  }
};

TEST_F(ReturningReplicaTest, AnEarlierRemovalEndsNoGap) {
  drain_and_add_again();
  region.run(30s);
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorIfTheReplicaIsBackEarlierAndKeepsItsOldRoster) {
  drain_and_add_again();
  region.run(30s);
  region.start(kA2);
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorIfNoBookHasHeardTheServerSince) {
  drain_and_add_again();
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorIfNoLeaderSawItsAdditionEither) {
  drain_and_add_again(/*leader_sees_it=*/false);
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorDoesTheBookOfAnEarlierRelease) {
  region.run(20s);
  region.kill(kA2);
  region.disk(kA2).run("DELETE FROM tenures");
  region.run(30s);
  expect_the_gap_to_stay();
}

TEST_F(AbsenceTest, AServerThatFirstStartsAfterAnUpgradeIsNoGapBeforeThat) {
  region.add_server(kS4);
  region.wipe(kS4);
  region.run(100s);
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.kill(replica);
    region.disk(replica).run("DELETE FROM tenures");
  }
  start_the_rest();
  region.run(10s);
  region.start(kS4);
  region.run(40s);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

// Only a1 and a2 have seen acme deleted and created again, as serial 2.
class MissedGroupTest : public UsageTest {
 protected:
  MissedGroupTest() {
    region.run(10s);
    for (const NodeId other : {kA1, kA2}) region.cut_link(kA0, other, true);
    const std::array<NamedGroup, 2> created = {{{2, "acme"}, {3, "new"}}};
    for (const std::uint16_t replica : {1, 2}) region.hub(replica).name_groups(created);
    region.offer(kS1, passing(kAgain, 1000));
    region.run(30s);
    settle();
  }

  void expect_no_bill() {
    for (const UsageSubject& subject : {UsageSubject{}, stale, UsageSubject{.name = "new"}})
      EXPECT_EQ(region.usage(0, subject).status().code(), absl::StatusCode::kUnavailable);
  }

  static constexpr Key kAgain = key_of(2, Direction::kIngress);
  const UsageSubject stale{.name = "acme", .present = 1, .last_given = 1};
};

TEST_F(MissedGroupTest, AReplicaGivesNoBillUntilItHasTheNames) {
  expect_no_bill();
  for (const NodeId other : {kA1, kA2}) region.cut_link(kA0, other, false);
  region.run(40s);
  EXPECT_EQ(ingress(region.usage(0, stale).value().report).total_bytes, region.forwarded(kAgain));
  EXPECT_EQ(region.usage(0, {.name = "never"}).status().code(), absl::StatusCode::kNotFound);
}

TEST_F(MissedGroupTest, NorWhenTheServersHaveForgottenTheGroup) {
  region.stop(kS1);
  region.start(kS1);
  region.run(5s);
  expect_no_bill();
}

TEST_F(AbsenceTest, AReplicaThatCannotStoreItsPeersNamesGivesNoBill) {
  region.run(10s);
  region.fill_disk(kA0, true);
  const NamedGroup group{2, "new"};
  region.hub(1).name_groups({&group, 1});
  region.run(70s);
  EXPECT_EQ(region.usage(0, {}).status().code(), absl::StatusCode::kUnavailable);
}

TEST_F(MissedGroupTest, NorDoesOneWhoseDiskHasNoRoomForThem) {
  region.fill_disk(kA0, true);
  for (const NodeId other : {kA1, kA2}) region.cut_link(kA0, other, false);
  region.run(40s);
  expect_no_bill();
}

TEST_F(AbsenceTest, BooksWithAsManyNamesLearnEachOthers) {
  region.run(40s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    const NamedGroup group{replica + 2U, std::to_string(replica)};
    region.hub(replica).name_groups({&group, 1});
    region.offer(kS1, passing(key_of(group.serial, Direction::kIngress), 1000));
  }
  region.run(15s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    for (const char* name : {"0", "1", "2"}) EXPECT_TRUE(region.usage(replica, {.name = name}).ok());
  }
}

TEST_F(AbsenceTest, AGroupThatNoReplicaCanNameIsListedByItsSerial) {
  region.offer(kS1, passing(key_of(7, Direction::kIngress), 1000));
  region.run(30s);
  settle();
  const GroupUsage unnamed = region.usage(0, {}).value().report.groups.at(1);
  EXPECT_EQ(unnamed.group.name, "#7");
  EXPECT_EQ(unnamed.directions[0].total_bytes, 30'000);
}

TEST_F(AbsenceTest, SoIsOneWhoseBytesAreNotBookedYet) {
  region.name({9, "newer"});
  run_into_next_interval(1);
  for (const Serial serial : {7, 9, 11})
    region.offer(kS1, passing(key_of(serial, Direction::kIngress), 1000));
  region.run(2s);
  settle();
  const std::vector<GroupUsage> groups = region.usage(0, {}).value().report.groups;
  ASSERT_EQ(groups.size(), 4);
  for (const GroupUsage& usage : groups)
    EXPECT_EQ(usage.directions[0].total_bytes,
              region.forwarded(key_of(usage.group.serial, Direction::kIngress)));
  EXPECT_EQ(groups[1].group.name, "#7");
}

TEST(AdoptionTest, AnIntervalOutranksAGuessAtAServersBeginning) {
  Database database(":memory:");
  UsageBook book(database);
  wire::Answer::Inventory guess;
  *guess.add_tenures() = ServerAccount{.began = FakeRegion::kStart - 900}.tenure(4);
  book.adopt_tenures(guess);
  Coverage coverage;
  ASSERT_TRUE(coverage.admit(4, {.span = {FakeRegion::kStart + 250, FakeRegion::kStart + kInterval}}));
  wire::Answer::Interval theirs;
  *theirs.mutable_coverage() = coverage.to_wire();
  theirs.mutable_tallies();
  book.adopt(FakeRegion::kStart, theirs);
  EXPECT_EQ(book.accounts().at(4).began, FakeRegion::kStart + 250);
}

TEST(AdoptionTest, AnIntervalShowsTheSecondInWhichAServerBegan) {
  Database database(":memory:");
  UsageBook book(database);
  Coverage coverage;
  ASSERT_TRUE(coverage.admit(4, {.span = {FakeRegion::kStart + 250, FakeRegion::kStart + kInterval}}));
  wire::Answer::Interval theirs;
  *theirs.mutable_coverage() = coverage.to_wire();
  theirs.mutable_tallies();
  book.adopt(FakeRegion::kStart, theirs);
  EXPECT_EQ(book.accounts().at(4).began, FakeRegion::kStart + 250);
}

}  // namespace
}  // namespace tidegate::telemetry
