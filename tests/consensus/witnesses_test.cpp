// When a change counts as saved, and which servers must witness it.
#include "consensus/gate_fixture.h"

namespace tidegate::consensus {
namespace {

using testing::HasSubstr;
using Message = wire::ConsensusMessage;

TEST_F(GateTest, WithoutServersAChangeNeedsEveryReplica) {
  World& world = begin({.servers = 0});
  EXPECT_TRUE(writes(first));
  world.kill(a(second));
  const World::Outcome outcome = world.submit(leader);
  EXPECT_FALSE(world.succeeds(outcome));
  EXPECT_THAT(outcome->value().ToString(), HasSubstr("more than half of the servers are out of reach"));
  EXPECT_TRUE(world.succeeds(world.read(first)));
  EXPECT_EQ(world.history().size(), 2);

  world.start(a(second));
  EXPECT_TRUE(writes(first));
}

// Else that replica, as the only survivor, would attest that there is no such change.
TEST_F(GateTest, AChangeIsAcknowledgedOnceEveryReplicaKnowsItToBeStableOrTheWitnessesKnowOfIt) {
  for (const int servers : {0, 5}) {
    World& world = begin({.servers = servers});
    world.run_for(100ms);
    const Index before = world.replica(leader).applied_index();
    world.filter = [&](NodeId, NodeId to, const Message& message) {
      const Index stable = std::max(message.heartbeat().stable().index(), message.append().stable());
      return to != a(second) || stable <= before;
    };
    EXPECT_EQ(world.succeeds(world.submit(leader)), servers > 0);
    EXPECT_GT(world.replica(first).applied_index(), before);
    EXPECT_EQ(world.replica(second).applied_index(), before);
  }
}

TEST_F(GateTest, OnSlowDisksAChangeWaitsForTheWitnessesUntilTheyAreGone) {
  World& world = begin();
  world.options().disk_time = 200ms;
  ASSERT_TRUE(writes(leader, 3));
  world.options().disk_time = 1ms;
  world.run_for(1s);
  kill_servers(0, 5);
  const World::Outcome outcome = world.submit(leader);
  world.run_for(400ms);
  EXPECT_FALSE(outcome->has_value());
  EXPECT_TRUE(world.succeeds(outcome));
}

// Or a rare change could come just when no entry says that it needs the witnesses.
TEST_F(GateTest, DisksCountAsSlowUntilAWriteIsQuick) {
  World& world = begin();
  world.options().disk_time = 200ms;
  ASSERT_TRUE(writes(leader, 3));
  world.run_for(5s);
  const Index idle = world.replica(leader).applied_index();
  world.run_for(70s);
  EXPECT_EQ(world.replica(leader).applied_index(), idle);

  world.options().disk_time = 1ms;
  ASSERT_TRUE(writes(leader));
  world.run_for(1s);
  kill_servers(0, 5);
  const World::Outcome outcome = world.submit(leader);
  world.run_for(100ms);
  EXPECT_TRUE(outcome->has_value());
}

TEST_F(GateTest, AStaleLeaderTakesNoCommandForOneThatWasAppliedElsewhere) {
  World& world = begin();
  world.run_for(1s);
  world.kill(a(second));
  world.filter = [](NodeId, NodeId, const Message& message) { return !message.has_claim(); };
  world.submit(leader, "#inherited");
  world.run_for(50ms);
  // A later term inherits the command, and commits it, but cannot make it stable.
  world.cut(a(leader), a(first));
  world.run_for(300ms);
  world.heal();
  world.run_for(1s);
  const int stale = world.leader().value_or(-1);
  ASSERT_GE(stale, 0);
  const Index before = world.replica(stale).applied_index();
  world.isolate(a(stale));
  world.run_for(1ms);
  world.replica(stale).note_applied_elsewhere(world.now());
  world.run_for(100ms);
  EXPECT_EQ(world.replica(stale).applied_index(), before);
  world.heal();
  world.run_for(100ms);
  EXPECT_GT(world.replica(stale).applied_index(), before) << "a round of heartbeats has confirmed it";
}

TEST_F(GateTest, NoReadShowsWhatALaterOneAtTheLeaderLacks) {
  World& world = begin({.replicas = 5, .attests = true});
  world.run_for(100ms);
  world.kill(a(second));
  // One follower learns from the witnesses that the change is stable, and the leader from nobody.
  world.filter = [&](NodeId from, NodeId to, const Message& message) {
    if (message.has_testimony()) return to == a(first);
    return from != a(first) || !message.has_heartbeat_ack();
  };
  const Index before = world.replica(leader).applied_index();
  world.submit(leader);
  world.run_for(400ms);
  ASSERT_GT(world.replica(first).applied_index(), before);
  const World::Outcome early = world.read(first);
  world.run_for(50ms);
  ASSERT_TRUE(world.succeeds(world.read(leader)));
  ASSERT_EQ(world.replica(leader).applied_index(), before);
  EXPECT_FALSE(early->has_value());
  world.filter = nullptr;
  EXPECT_TRUE(world.succeeds(early));
}

TEST_F(GateTest, TheLastFewServersBecomeTheWitnesses) {
  World& world = begin({.servers = 96});
  const DiskContents old = world.disk(first);
  kill_servers(0, 90);
  world.run_for(1200ms);
  world.kill(a(leader));
  EXPECT_TRUE(writes(first));
  restart_on(first, old);
  EXPECT_TRUE(becomes_current(first, 1s));
}

TEST_F(GateTest, RestartedServersWitnessAgainWhileAReplicaIsDown) {
  World& world = begin();
  world.kill(a(second));
  kill_servers(0, 5);
  start_servers(0, 5);
  EXPECT_TRUE(writes(first));
}

// A gate that knows only the old witnesses would not hear of what the new ones alone had seen.
TEST_F(GateTest, NewWitnessesCountOnlyOnceTheOldKnowOfThem) {
  World& world = begin({.servers = 10});
  kill_servers(3, 10);
  ASSERT_EQ(world.settle(), leader);
  world.run_for(100ms);
  world.kill(a(second));
  for (int i = 0; i < 3; ++i) world.cut(a(leader), s(i));
  start_servers(3, 10);
  world.run_for(500ms);
  EXPECT_FALSE(writes(leader));
  world.heal();
  EXPECT_TRUE(writes(leader));
}

}  // namespace
}  // namespace tidegate::consensus
