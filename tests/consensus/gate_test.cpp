#include "consensus/fixture.h"

namespace tidegate::consensus {
namespace {

using testing::HasSubstr;
using Message = wire::ConsensusMessage;

class GateTest : public WorldTest {
 protected:
  // Leaves `count` changes on the leader and the first follower only, and returns the latter's disk before
  // them.
  DiskContents write_without_second(int count) {
    DiskContents old = world_->disk(first_);
    world_->kill(a(second_));
    EXPECT_TRUE(writes(leader_, count));
    return old;
  }

  void kill_servers(int from, int to) {
    for (int i = from; i < to; ++i) world_->kill(s(i));
  }

  void start_servers(int from, int to) {
    for (int i = from; i < to; ++i) world_->start(s(i));
  }

  testing::AssertionResult stays_out_of_service() {
    const auto serves = [&] { return world_->leader() || world_->replica(first_).is_current(); };
    return world_->run_until(serves, 5s) ? testing::AssertionFailure() << world_->describe()
                                         : testing::AssertionSuccess();
  }
};

TEST_F(GateTest, AnOldOrEmptyDiskWaitsForTheOnlyOtherHolder) {
  for (const bool empty : {false, true}) {
    World& world = begin();
    const DiskContents old = write_without_second(50);
    world.kill(a(leader_));
    restart_on(first_, empty ? DiskContents{} : old);
    world.start(a(second_));
    EXPECT_TRUE(stays_out_of_service());
    EXPECT_THAT(world.replica(first_).status().problem, HasSubstr("others have seen entry"));

    world.start(a(leader_));
    EXPECT_TRUE(becomes_current(first_, 1s));
    EXPECT_EQ(world.machine(first_).commands().size(), 51);
  }
}

TEST_F(GateTest, AnOldOrEmptyDiskCatchesUpUnderALiveLeader) {
  for (const bool empty : {false, true}) {
    World& world = begin({.snapshot_after_bytes = 4000});
    const DiskContents old = world.disk(first_);
    ASSERT_TRUE(writes(leader_, 200));
    restart_on(first_, empty ? DiskContents{} : old);
    EXPECT_TRUE(becomes_current(first_, 500ms));
    EXPECT_EQ(world.machine(first_).commands().size(), 201);
  }
}

TEST_F(GateTest, KillTwoAndRestartOne) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    World& world = begin({.seed = seed});
    const DiskContents old = world.disk(first_);
    ASSERT_TRUE(writes(leader_, 5));
    const int survivor = seed % 2 == 0 ? leader_ : second_;
    world.kill(a(seed % 2 == 0 ? second_ : leader_));
    world.kill(a(first_));
    world.run_for(seed % 5 == 0 ? 10min : 2s);

    const std::array<DiskContents, 3> disks = {world.disk(first_), old, {}};
    restart_on(first_, disks[seed % 3]);
    EXPECT_TRUE(becomes_current(first_, 700ms)) << seed;
    EXPECT_TRUE(writes(survivor));
  }
}

TEST_F(GateTest, TwoReplicasRestartWithoutTheThird) {
  World& world = begin();
  write_without_second(5);
  world.kill(a(leader_));
  world.kill(a(first_));
  world.start(a(first_));
  world.start(a(second_));
  EXPECT_TRUE(becomes_current(second_, 1s));
  EXPECT_EQ(world.machine(second_).commands().size(), 6);
}

TEST_F(GateTest, AColdStartWaitsForEveryReplica) {
  World& world = begin();
  const DiskContents old = write_without_second(5);
  kill_servers(0, 5);
  world.kill(a(leader_));
  restart_on(first_, old);
  world.start(a(second_));
  start_servers(0, 5);
  EXPECT_TRUE(stays_out_of_service());
  EXPECT_THAT(world.replica(first_).status().problem, HasSubstr("waiting for " + to_string(a(leader_))));

  world.start(a(leader_));
  EXPECT_TRUE(becomes_current(first_, 1s));
  EXPECT_EQ(world.machine(first_).commands().size(), 6);
}

TEST_F(GateTest, TheOperatorCanVouchForAColdStartWithoutOneReplica) {
  World& world = begin();
  ASSERT_TRUE(writes(leader_, 5));
  kill_servers(0, 5);
  for (int i = 0; i < 3; ++i) world.kill(a(i));
  world.start(a(first_), true);
  world.start(a(second_), true);
  EXPECT_TRUE(becomes_current(first_, 1s));
  EXPECT_TRUE(writes(first_));
}

TEST_F(GateTest, WitnessesNoticeThatEveryDiskIsOld) {
  for (const int replicas : {1, 3}) {
    World& world = begin({.replicas = replicas});
    std::vector<DiskContents> old(replicas);
    for (int i = 0; i < replicas; ++i) old[i] = world.disk(i);
    ASSERT_TRUE(writes(leader_, 5));
    world.run_for(300ms);
    for (int i = 0; i < replicas; ++i) restart_on(i, old[i]);
    EXPECT_TRUE(stays_out_of_service());
  }
}

TEST_F(GateTest, WithoutServersAChangeNeedsEveryReplica) {
  World& world = begin({.servers = 0});
  EXPECT_TRUE(writes(first_));
  world.kill(a(second_));
  const World::Outcome outcome = world.submit(leader_);
  EXPECT_FALSE(world.succeeds(outcome));
  EXPECT_THAT(outcome->value().ToString(), HasSubstr("more than half of the servers are out of reach"));
  EXPECT_TRUE(world.succeeds(world.read(first_)));
  EXPECT_EQ(world.history().size(), 2);

  world.start(a(second_));
  EXPECT_TRUE(writes(first_));
}

TEST_F(GateTest, ChangesMadeWhileNoServerRanSurviveAnOldDisk) {
  World& world = begin();
  const DiskContents old = world.disk(first_);
  kill_servers(0, 5);
  ASSERT_TRUE(writes(leader_, 5));
  start_servers(0, 5);
  world.run_for(500ms);
  world.kill(a(leader_));
  restart_on(first_, old);
  EXPECT_TRUE(becomes_current(first_, 1s));
  EXPECT_EQ(world.machine(first_).commands().size(), 6);
}

TEST_F(GateTest, TheLastFewServersBecomeTheWitnesses) {
  World& world = begin({.servers = 96});
  const DiskContents old = world.disk(first_);
  kill_servers(0, 90);
  world.run_for(1200ms);
  world.kill(a(leader_));
  EXPECT_TRUE(writes(first_));
  restart_on(first_, old);
  EXPECT_TRUE(becomes_current(first_, 1s));
}

TEST_F(GateTest, RestartedServersWitnessAgainWhileAReplicaIsDown) {
  World& world = begin();
  world.kill(a(second_));
  kill_servers(0, 5);
  start_servers(0, 5);
  EXPECT_TRUE(writes(first_));
}

TEST_F(GateTest, AsksServersThroughAnotherReplica) {
  World& world = begin();
  world.kill(a(leader_));
  for (int i = 0; i < 5; ++i) world.cut(a(first_), s(i));
  restart_on(first_, {});
  EXPECT_TRUE(becomes_current(first_, 1s));
}

// The leader has committed with the follower that then forgets, and only afterwards reaches the witnesses.
TEST_F(GateTest, FencesOffALeaderThatCountsAForgottenAcknowledgement) {
  World& world = begin();
  const DiskContents old = world.disk(first_);
  world.kill(a(second_));
  world.run_for(200ms);
  for (int i = 0; i < 5; ++i) world.cut(a(leader_), s(i));
  const World::Outcome forgotten = world.submit(leader_);
  world.run_for(10ms);

  // Silent witnesses and a paused leader keep the old term alive until the others have passed the gate.
  world.pause(a(leader_), 400ms);
  restart_on(first_, old);
  world.start(a(second_));
  world.filter = [&](NodeId from, NodeId to, const Message& message) {
    const bool old_leader = from == a(leader_) || to == a(leader_);
    const bool between_replicas = from.role == to.role;
    return !(old_leader && between_replicas) && (old_leader || !message.has_claim());
  };
  world.run_for(390ms);
  world.heal();
  world.run_for(500ms);
  EXPECT_FALSE(forgotten->has_value());

  world.filter = nullptr;
  EXPECT_TRUE(writes(first_));
  EXPECT_TRUE(world.succeeds(forgotten));
}

TEST_F(GateTest, FiveReplicasSurviveTwoOldDisks) {
  World& world = begin({.replicas = 5});
  const std::array<DiskContents, 2> old = {world.disk(first_), world.disk(second_)};
  for (const int behind : {3, 4}) world.kill(a((leader_ + behind) % 5));
  ASSERT_TRUE(writes(leader_, 5));
  world.kill(a(leader_));
  restart_on(first_, old[0]);
  restart_on(second_, old[1]);
  for (const int behind : {3, 4}) world.start(a((leader_ + behind) % 5));
  EXPECT_TRUE(stays_out_of_service());
  world.start(a(leader_));
  EXPECT_TRUE(becomes_current(first_, 1s));
}

}  // namespace
}  // namespace tidegate::consensus
