// Witnesses that speak from their disks.
#include "consensus/fixture.h"
#include "support/known_issue.h"

namespace tidegate::consensus {
namespace {

using testing::HasSubstr;
using enum World::DiskFault;

class PowerCut : public WorldTest {
 protected:
  [[nodiscard]] int servers() const { return subject->options().servers; }

  void kill_everything() {
    for (int i = 0; i < servers(); ++i) subject->kill(s(i));
    for (int i = 0; i < subject->options().replicas; ++i) subject->kill(a(i));
  }

  // Both followers, and the first servers.
  void start_without_leader(int count) {
    for (int i = 0; i < count; ++i) subject->start(s(i));
    subject->start(a(first));
    subject->start(a(second));
  }

  bool serves() {
    return subject->run_until(
        [&] { return subject->replica(first).is_current() || subject->replica(second).is_current(); }, 2s);
  }

  // The worst case. A change reaches two replicas and the fewest witnesses that will do. One of those
  // replicas stays down and the other forgets it. Of its witnesses, `old` forget it too, and the rest stay
  // down.
  bool loses_a_change(int count, int old) {
    World& world = begin({.servers = count});
    world.run_for(300ms);
    const DiskContents old_log = world.disk(first);
    const int unaware = count / 2;
    std::vector<std::string> old_records(count);
    for (int i = 0; i < count; ++i) old_records[i] = world.server_disk(i);
    for (int i = 0; i < unaware; ++i) world.kill(s(i));
    world.kill(a(second));
    EXPECT_TRUE(writes(leader));

    kill_everything();
    world.disk(first) = old_log;
    for (int i = unaware; i < unaware + old; ++i) world.server_disk(i) = old_records[i];
    start_without_leader(unaware + old);
    return serves() && world.machine(first).commands().size() < world.history().size();
  }
};

TEST_F(PowerCut, TwoReplicasAndTheServersStartColdWithoutTheThird) {
  for (const int count : {1, 2, 3, 4, 5, 12, 96, 128}) {
    World& world = begin({.servers = count});
    world.kill(a(leader));
    ASSERT_TRUE(writes(first, 5));
    kill_everything();
    start_without_leader(servers());
    EXPECT_TRUE(becomes_current(first, 1s)) << count;
    EXPECT_EQ(world.machine(first).commands().size(), 6);
    EXPECT_TRUE(writes(second));
  }
}

TEST_F(PowerCut, OneMoreReplicaAndAnyNumberOfServersRestart) {
  for (int restarted = 0; restarted <= 8; ++restarted) {
    World& world = begin({.servers = 8});
    world.kill(a(second));
    ASSERT_TRUE(writes(leader, 5));
    world.kill(a(first));
    for (int i = 0; i < restarted; ++i) world.kill(s(i));
    world.run_for(3s);
    for (int i = 0; i < restarted; ++i) world.start(s(i));
    world.start(a(first));
    EXPECT_TRUE(becomes_current(first, 1s)) << restarted;
    EXPECT_TRUE(writes(first));
  }
}

TEST_F(PowerCut, Of96ServersItTakes73) {
  World& world = begin({.servers = 96});
  world.run_for(300ms);
  kill_everything();
  start_without_leader(72);
  EXPECT_FALSE(serves());
  EXPECT_THAT(world.replica(first).status().problem, HasSubstr("three quarters"));
  world.start(s(72));
  EXPECT_TRUE(serves());
}

TEST_F(PowerCut, AFleetThatStopsOneServerAtATimeStartsWithoutTheLast) {
  for (const bool replica_is_down : {false, true}) {
    World& world = begin({.servers = 8});
    if (replica_is_down) world.kill(a(second));
    for (int i = 0; i < 8; ++i) {
      world.stop_server(s(i));
      world.run_for(2s);
    }
    kill_everything();
    for (int i = 0; i < 7; ++i) world.start(s(i));
    world.start(a(leader));
    world.start(a(first));
    EXPECT_TRUE(becomes_current(first, 1s));
    EXPECT_TRUE(writes(first));
  }
}

TEST_F(PowerCut, KnownIssueAFleetThatCrashesInTwoStepsNeedsTheLastServer) {
  World& world = begin({.servers = 8});
  for (int i = 0; i < 7; ++i) world.kill(s(i));
  world.run_for(2s);
  kill_everything();
  start_without_leader(7);
  known_issue::fails("cold-start-after-crashes", [&] { EXPECT_TRUE(serves()); });
  world.start(s(7));
  EXPECT_TRUE(serves());
}

// The nodes that start have the same disks as above, so to serve there would be to lose this change.
TEST_F(PowerCut, TheLastServerMayHaveWitnessedAChangeThatTheOthersLack) {
  World& world = begin({.servers = 8});
  for (int i = 0; i < 7; ++i) world.kill(s(i));
  world.run_for(2s);
  const DiskContents old_log = world.disk(first);
  world.kill(a(second));
  ASSERT_TRUE(writes(leader));
  kill_everything();
  world.disk(first) = old_log;
  start_without_leader(7);
  EXPECT_FALSE(serves());
  world.start(s(7));
  EXPECT_FALSE(serves());
  world.start(a(leader));
  ASSERT_TRUE(becomes_current(first, 5s));
  EXPECT_EQ(world.machine(first).commands().size(), world.history().size());
}

TEST_F(PowerCut, ServersThatStayStoppedCeaseToBeWitnesses) {
  World& world = begin({.servers = 8});
  for (int i = 0; i < 7; ++i) world.stop_server(s(i));
  world.run_for(10min + 2s);
  world.kill(a(second));
  EXPECT_TRUE(writes(leader));
}

TEST_F(PowerCut, ServersThatCrashAfterARollingRestartCeaseToBeWitnesses) {
  World& world = begin({.servers = 8});
  for (int i = 0; i < 8; ++i) {
    world.stop_server(s(i));
    world.start(s(i));
    world.run_for(2s);
  }
  for (int i = 0; i < 7; ++i) world.kill(s(i));
  world.run_for(2s);
  world.kill(a(second));
  EXPECT_TRUE(writes(leader));
}

TEST_F(PowerCut, AReplicaNamesTheWitnessesThatItWaitsFor) {
  World& world = begin({.servers = 8});
  world.run_for(300ms);
  kill_everything();
  start_without_leader(6);
  EXPECT_FALSE(serves());
  EXPECT_THAT(world.replica(first).status().problem, HasSubstr("no word from s6 s7"));
}

TEST_F(PowerCut, AnOldOrEmptyReplicaStillWaitsForTheOnlyOtherHolder) {
  for (const bool empty : {false, true}) {
    World& world = begin();
    const DiskContents old = world.disk(first);
    world.kill(a(second));
    ASSERT_TRUE(writes(leader, 5));
    kill_everything();
    world.disk(first) = empty ? DiskContents{} : old;
    start_without_leader(5);
    EXPECT_FALSE(serves());
    EXPECT_FALSE(world.leader());
    EXPECT_THAT(world.replica(first).status().problem, HasSubstr("others have seen entry"));

    world.start(a(leader));
    EXPECT_TRUE(becomes_current(first, 1s));
    EXPECT_EQ(world.machine(first).commands().size(), 6);
  }
}

TEST_F(PowerCut, AnEmptyReplicaCatchesUpFromTheOneThatHoldsEverything) {
  World& world = begin();
  world.kill(a(leader));
  ASSERT_TRUE(writes(first, 5));
  kill_everything();
  world.disk(first) = {};
  start_without_leader(5);
  EXPECT_TRUE(becomes_current(first, 1s));
  EXPECT_EQ(world.machine(first).commands().size(), 6);
}

TEST_F(PowerCut, AQuarterOfTheWitnessesMayBeOnOldDisksAndNoMore) {
  for (const auto& [count, tolerated] :
       {std::pair{2, 0}, {3, 1}, {4, 1}, {6, 1}, {7, 2}, {12, 3}, {96, 24}}) {
    EXPECT_FALSE(loses_a_change(count, tolerated)) << count;
    EXPECT_TRUE(loses_a_change(count, tolerated + 1)) << count;
    subject.reset();  // Its checks would report the loss.
  }
}

// Each wiped server is fenced, and hears a leader's claim, before it restarts again.
TEST_F(PowerCut, AWipedWitnessLeavesNothingToTestifyFrom) {
  World& world = begin();
  world.filter = [](NodeId, NodeId, const wire::ConsensusMessage& message) {
    return message.claim().informs() == 0;
  };
  for (int i = 0; i < 2; ++i) {
    world.kill(s(i));
    world.server_disk(i).clear();
    world.start(s(i));
  }
  world.run_for(300ms);
  world.kill(a(leader));
  restart_on(first, world.disk(first));
  ASSERT_TRUE(becomes_current(first, 1s));
  EXPECT_EQ(world.server_disk(0), "");

  kill_everything();
  start_without_leader(5);
  EXPECT_FALSE(serves());
}

TEST_F(PowerCut, AMarkCountsOnlyOnceItIsSynced) {
  for (const World::DiskFault fault : {kStuck, kFull}) {
    World& world = begin();
    world.kill(a(second));
    for (int i = 0; i < 3; ++i) world.set_server_disk_fault(i, fault);
    const World::Outcome outcome = world.submit(leader);
    world.run_for(2s);
    EXPECT_FALSE(outcome->has_value());
    world.set_server_disk_fault(0, kNone);
    EXPECT_TRUE(world.succeeds(outcome));
  }
}

TEST_F(PowerCut, AFenceCountsOnlyOnceItIsSynced) {
  for (const World::DiskFault fault : {kStuck, kFull}) {
    World& world = begin();
    world.run_for(300ms);
    for (int i = 0; i < 3; ++i) world.set_server_disk_fault(i, fault);
    world.kill(a(leader));
    restart_on(first, world.disk(first));
    EXPECT_FALSE(world.run_until([&] { return world.replica(first).is_current(); }, 5s));
    for (int i = 0; i < 3; ++i) world.set_server_disk_fault(i, kNone);
    EXPECT_TRUE(becomes_current(first, 1s));
  }
}

TEST_F(PowerCut, ServersWithBrokenDisksStopBeingWitnesses) {
  for (const World::DiskFault fault : {kStuck, kFull}) {
    World& world = begin();
    for (int i = 0; i < 3; ++i) world.set_server_disk_fault(i, fault);
    ASSERT_TRUE(writes(leader));
    world.run_for(4s);
    EXPECT_EQ(world.replica(leader).status().witnesses, 2);
    world.kill(a(second));
    EXPECT_TRUE(writes(leader));
  }
}

// As after a restore into a region that was founded anew.
TEST_F(PowerCut, MarksFromAnEarlierRegionHoldNothingUp) {
  wire::WitnessRecord foreign;
  foreign.set_term(900'000);
  set_position(foreign.mutable_position(), {900'000, 5'000});
  subject = std::make_unique<World>(WorldOptions{});
  for (int i = 0; i < servers(); ++i) {
    subject->kill(s(i));
    subject->server_disk(i) = foreign.SerializeAsString();
    subject->start(s(i));
  }
  ASSERT_GE(subject->settle(), 0);
  first = 1;
  second = 2;
  kill_everything();
  start_without_leader(5);
  EXPECT_TRUE(becomes_current(first, 1s));
}

}  // namespace
}  // namespace tidegate::consensus
