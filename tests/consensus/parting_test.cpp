// An orderly restart while a replica and most witnesses are gone.
#include "consensus/fixture.h"
#include "support/known_issue.h"

namespace tidegate::consensus {
namespace {

using Message = wire::ConsensusMessage;

class OrderlyStopTest : public WorldTest {
 protected:
  // The second follower and five servers of eight are cut off from the rest.
  World& begin_without_a_zone() {
    World& world = begin({.servers = 8});
    EXPECT_TRUE(writes(leader, 3));
    world.run_for(300ms);
    cut_off_the_zone();
    world.run_for(2s);
    return world;
  }

  void cut_off_the_zone() {
    subject->heal();
    subject->isolate(a(second));
    for (int i = 0; i < 5; ++i) subject->isolate(s(i));
  }

  void stop(int replica, const std::set<std::uint32_t>& servers = {5, 6, 7}) {
    subject->replica(replica).retire(subject->now());
    subject->replica(replica).part(subject->now(), servers);
    subject->read(replica);
    EXPECT_TRUE(subject->run_until([&] { return subject->replica(replica).can_stop(); }, 500ms));
    subject->kill(a(replica));
  }

  void start_cold_without_the_sponsor(int servers) {
    World& world = begin_without_a_zone();
    stop(first);
    for (const int replica : {leader, second}) world.kill(a(replica));
    for (int i = 0; i < 8; ++i) world.kill(s(i));
    world.heal();
    for (const int replica : {first, second}) world.start(a(replica));
    for (int i = 0; i < servers; ++i) world.start(s(i));
  }

  bool continues(int replica) {
    subject->start(a(replica));
    return subject->run_until([&] { return subject->replica(replica).continues_last_process(); }, 1s);
  }

  void expect_no_copy_believed_after(const std::function<void()>& run_a_process) {
    World& world = begin_without_a_zone();
    std::vector<Message> words;
    world.filter = [&](NodeId from, NodeId, const Message& message) {
      if (from == a(first) && message.has_orderly_stop()) words.push_back(message);
      return true;
    };
    stop(first);
    const DiskContents copy = world.disk(first);
    ASSERT_NO_FATAL_FAILURE(run_a_process());
    ASSERT_TRUE(writes(first));

    cut_off_the_zone();
    for (const bool replayed : {false, true}) {
      world.kill(a(first));
      world.disk(first) = copy;
      if (replayed) {
        for (const Message& word : words) world.replica(leader).receive(world.now(), a(first), word);
      }
      EXPECT_FALSE(continues(first));
    }
  }

  void run_on_another_disk_beside_the_zone() {
    World& world = begin_without_a_zone();
    const DiskContents other = world.disk(first);
    stop(first);
    const DiskContents own = world.disk(first);
    world.heal();
    for (const NodeId node : {a(leader), s(5), s(6), s(7)}) world.isolate(node);
    restart_on(first, other);
    ASSERT_TRUE(becomes_current(first, 5s));
    ASSERT_TRUE(writes(first));
    last_applied = world.replica(first).applied_index();

    world.kill(a(first));
    cut_off_the_zone();
    world.disk(first) = own;
  }

  Index last_applied = 0;
};

TEST_F(OrderlyStopTest, EachReplicaInTurnContinuesItsLastProcessAndStaysOutOfRaft) {
  World& world = begin_without_a_zone();
  for (const int replica : {first, leader, first}) {
    stop(replica);
    world.run_for(2min);
    EXPECT_TRUE(continues(replica));
    world.run_for(1s);
    EXPECT_EQ(world.replica(replica).status().phase, "recovering");
  }
  world.heal();
  EXPECT_TRUE(writes(first));
}

TEST_F(OrderlyStopTest, NotAfterACrashNorOnAnotherDiskNorMuchLater) {
  begin_without_a_zone().kill(a(first));
  EXPECT_FALSE(continues(first));

  const DiskContents old = begin_without_a_zone().disk(first);
  stop(first);
  subject->disk(first) = old;
  EXPECT_FALSE(continues(first));

  begin_without_a_zone();
  stop(first);
  subject->run_for(5min);
  EXPECT_FALSE(continues(first));
}

TEST_F(OrderlyStopTest, ACopyOfTheDiskIsNotBelievedOnceAProcessHasRun) {
  expect_no_copy_believed_after([&] {
    ASSERT_TRUE(continues(first));
    subject->heal();
  });
}

// With the zone back, that process needs no word.
TEST_F(OrderlyStopTest, NorOnceOneHasRunThatStartedAfterTheZoneCameBack) {
  expect_no_copy_believed_after([&] {
    subject->heal();
    subject->start(a(first));
    ASSERT_TRUE(subject->run_until([&] { return subject->replica(first).is_current(); }, 1s));
  });
}

// Else a copy of its disk could go back to the sponsor and that witness, which have heard of none of that.
TEST_F(OrderlyStopTest, TheNextProcessSavesNothingBehindItsSponsorsBackWhileTheWordLasts) {
  World& world = begin_without_a_zone();
  stop(first);
  world.heal();
  world.isolate(a(leader));
  world.isolate(s(7));
  world.start(a(first));
  EXPECT_FALSE(world.run_until([&] { return world.replica(first).is_current(); }, 5min));
  EXPECT_THAT(world.replica(first).status().problem, testing::HasSubstr("saw this replica stop"));
  EXPECT_TRUE(becomes_current(first, 20s));
  EXPECT_TRUE(writes(first));
}

TEST_F(OrderlyStopTest, ItsDiskIsNotBelievedIfTheMachineRemembersAProcessOnAnother) {
  ASSERT_NO_FATAL_FAILURE(run_on_another_disk_beside_the_zone());
  subject->start(a(first), /*trust_disk=*/false, last_applied);
  EXPECT_FALSE(continues(first));
}

// The sponsor's side hears just what it would if the replica had been off meanwhile.
TEST_F(OrderlyStopTest, KnownIssueItsDiskIsNotBelievedOnceAProcessHasRunOnAnotherBesideTheZone) {
  ASSERT_NO_FATAL_FAILURE(run_on_another_disk_beside_the_zone());
  World& world = *subject;
  const std::size_t saved = world.history().size();
  known_issue::fails("second-disk-outruns-sponsor", [&] { EXPECT_FALSE(continues(first)); });
  EXPECT_FALSE(writes(first));
  world.heal();
  ASSERT_TRUE(becomes_current(first, 5s));
  EXPECT_GE(world.history().size(), saved);
}

TEST_F(OrderlyStopTest, AColdStartWithEveryServerDoesNotWaitForTheSponsor) {
  start_cold_without_the_sponsor(/*servers=*/8);
  EXPECT_TRUE(becomes_current(first, 2s));
  EXPECT_TRUE(writes(first));
}

TEST_F(OrderlyStopTest, KnownIssueAColdStartThatLacksTheSponsorAndOneServerWaits) {
  start_cold_without_the_sponsor(/*servers=*/7);
  known_issue::fails("cold-start-waits-for-sponsor", [&] { EXPECT_TRUE(becomes_current(first, 2s)); });
  EXPECT_TRUE(becomes_current(first, 320s));
}

TEST_F(OrderlyStopTest, ACopyOfTheDiskIsNotBelievedOnceTheWordIsRevoked) {
  World& world = begin_without_a_zone();
  stop(first);
  const DiskContents copy = world.disk(first);
  world.heal();
  world.isolate(a(leader));
  world.start(a(first));
  ASSERT_TRUE(becomes_current(first, 2s));
  ASSERT_TRUE(writes(first));

  world.kill(a(first));
  world.disk(first) = copy;
  cut_off_the_zone();
  EXPECT_FALSE(continues(first));
}

// The sponsor has heard nothing, so all depends on a witness that remembers the fence.
TEST_F(OrderlyStopTest, NorByTheSponsorAloneOrWithWitnessesThatHaveRestarted) {
  for (const bool restarted : {false, true}) {
    World& world = begin_without_a_zone();
    stop(first);
    const DiskContents copy = world.disk(first);
    world.heal();
    world.isolate(a(leader));
    world.start(a(first));
    ASSERT_TRUE(writes(first));

    world.kill(a(first));
    world.disk(first) = copy;
    for (const int server : {5, 6, 7}) {
      world.kill(s(server));
      if (restarted) world.start(s(server));
    }
    cut_off_the_zone();
    EXPECT_FALSE(continues(first)) << "restarted: " << restarted;
  }
}

TEST_F(OrderlyStopTest, LeavesNoWordIfTheWitnessesWillDoOrNoServerRuns) {
  for (const std::set<std::uint32_t>& servers : {std::set<std::uint32_t>{}, {3, 4, 5, 6, 7}}) {
    World& world = begin_without_a_zone();
    stop(first, servers);
    EXPECT_EQ(world.disk(first).state.sponsor, std::nullopt);
  }
}

}  // namespace
}  // namespace tidegate::consensus
