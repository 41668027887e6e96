// A replica that restarts, perhaps on an old or empty disk, serves only once it has ruled out a lost change.
#include "consensus/gate_fixture.h"

namespace tidegate::consensus {
namespace {

using testing::HasSubstr;
using Message = wire::ConsensusMessage;

TEST_F(GateTest, AnOldOrEmptyDiskWaitsForTheOnlyOtherHolder) {
  for (const bool empty : {false, true}) {
    World& world = begin();
    const DiskContents old = write_without_second(50);
    world.kill(a(leader));
    restart_on(first, empty ? DiskContents{} : old);
    world.start(a(second));
    EXPECT_TRUE(stays_out_of_service());
    EXPECT_THAT(world.replica(first).status().problem, HasSubstr("others have seen entry"));

    world.start(a(leader));
    EXPECT_TRUE(becomes_current(first, 1s));
    EXPECT_EQ(world.machine(first).commands().size(), 51);
  }
}

TEST_F(GateTest, AnOldOrEmptyDiskCatchesUpUnderALiveLeader) {
  for (const bool empty : {false, true}) {
    World& world = begin({.snapshot_after_bytes = 4000});
    const DiskContents old = world.disk(first);
    ASSERT_TRUE(writes(leader, 200));
    restart_on(first, empty ? DiskContents{} : old);
    EXPECT_TRUE(becomes_current(first, 500ms));
    EXPECT_EQ(world.machine(first).commands().size(), 201);
  }
}

TEST_F(GateTest, KillTwoAndRestartOne) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    World& world = begin({.seed = seed});
    const DiskContents old = world.disk(first);
    ASSERT_TRUE(writes(leader, 5));
    const int survivor = seed % 2 == 0 ? leader : second;
    world.kill(a(seed % 2 == 0 ? second : leader));
    world.kill(a(first));
    world.run_for(seed % 5 == 0 ? 10min : 2s);

    const std::array<DiskContents, 3> disks = {world.disk(first), old, {}};
    restart_on(first, disks[seed % 3]);
    EXPECT_TRUE(becomes_current(first, 700ms)) << seed;
    EXPECT_TRUE(writes(survivor));
  }
}

TEST_F(GateTest, TwoReplicasRestartWithoutTheThird) {
  World& world = begin();
  write_without_second(5);
  world.kill(a(leader));
  world.kill(a(first));
  world.start(a(first));
  world.start(a(second));
  EXPECT_TRUE(becomes_current(second, 1s));
  EXPECT_EQ(world.machine(second).commands().size(), 6);
}

TEST_F(GateTest, AColdStartOfWipedServersWaitsForEveryReplica) {
  World& world = begin();
  const DiskContents old = write_without_second(5);
  kill_servers(0, 5);
  for (int i = 0; i < 5; ++i) world.server_disk(i).clear();
  world.kill(a(leader));
  restart_on(first, old);
  world.start(a(second));
  start_servers(0, 5);
  EXPECT_TRUE(stays_out_of_service());
  EXPECT_THAT(world.replica(first).status().problem, HasSubstr("waiting for " + to_string(a(leader))));

  world.start(a(leader));
  EXPECT_TRUE(becomes_current(first, 1s));
  EXPECT_EQ(world.machine(first).commands().size(), 6);
}

TEST_F(GateTest, TheOperatorCanVouchForAColdStartWithoutOneReplica) {
  World& world = begin();
  ASSERT_TRUE(writes(leader, 5));
  kill_servers(0, 5);
  for (int i = 0; i < 3; ++i) world.kill(a(i));
  world.start(a(first), true);
  world.start(a(second), true);
  EXPECT_TRUE(becomes_current(first, 1s));
  EXPECT_TRUE(writes(first));
}

TEST_F(GateTest, TheOperatorsWordKeepsTheNewestLogThoughItsReplicaStartsLast) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    World& world = begin({.seed = seed, .latecomers_wait = 5s});
    const std::vector<DiskContents> old{world.disk(first), world.disk(second)};
    ASSERT_TRUE(writes(leader, 3));
    const std::vector<std::string> saved = world.machine(leader).commands();
    for (int i = 0; i < 3; ++i) world.kill(a(i));
    if (seed % 2 == 0) kill_servers(0, 5);
    world.disk(first) = old[0];
    world.disk(second) = old[1];
    for (const int replica : {first, second, leader}) {
      world.run_for(3s);
      world.start(a(replica), /*trust_disk=*/replica != leader || seed % 3 != 0);
    }
    ASSERT_TRUE(becomes_current(first, 4s));
    EXPECT_EQ(world.machine(first).commands(), saved);
  }
}

// The newest disk does not say that its last change is stable, so nobody copies that.
TEST_F(GateTest, TheOperatorsWordKeepsALatecomersLogThoughAnotherReplicaIsLost) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    World& world = begin({.seed = seed, .replicas = 5, .latecomers_wait = 5s});
    std::map<int, DiskContents> old;
    for (int step = 1; step <= 3; ++step) old[(leader + step) % 5] = world.disk((leader + step) % 5);
    ASSERT_TRUE(writes(leader, 3));
    const std::vector<std::string> saved = world.machine(leader).commands();
    for (int i = 0; i < 5; ++i) world.kill(a(i));
    kill_servers(0, 5);
    for (const auto& [replica, disk] : old) {
      world.disk(replica) = disk;
      world.start(a(replica), /*trust_disk=*/true);
    }
    world.run_for(1200ms * static_cast<int>(seed));
    world.start(a(leader), /*trust_disk=*/true);
    ASSERT_TRUE(becomes_current(old.begin()->first, 8s));
    EXPECT_EQ(world.machine(old.begin()->first).commands(), saved);
  }
}

TEST_F(GateTest, TheOperatorsWordNamesAMissingReplicaAndThenGoesOnWithoutIt) {
  World& world = begin({.latecomers_wait = 5s});
  for (int i = 0; i < 3; ++i) world.kill(a(i));
  for (const int replica : {first, second}) world.start(a(replica), /*trust_disk=*/true);
  world.run_for(4s);
  EXPECT_THAT(world.replica(first).status().problem, HasSubstr("they start: " + to_string(a(leader))));
  EXPECT_TRUE(becomes_current(first, 2s));
}

TEST_F(GateTest, AReplicaThatHoldsWhatTheOperatorGaveUpStopsAndSaysSo) {
  for (const std::size_t snapshot_after_bytes : {2'000, 1'000'000}) {
    World& world = begin({.snapshot_after_bytes = snapshot_after_bytes});
    const DiskContents old = write_without_second(100);
    world.run_for(300ms);
    world.kill(a(leader));
    world.kill(a(first));
    world.disk(first) = old;
    world.start(a(first), true);
    world.start(a(second), true);
    ASSERT_TRUE(becomes_current(first, 1s));

    world.start(a(leader));
    world.run_for(1s);
    EXPECT_THAT(world.replica(leader).failure().ToString(),
                HasSubstr("contradicts changes that this replica saved"));
    EXPECT_FALSE(world.replica(leader).is_current());
    subject.reset();  // Its checks would report the loss.
  }
}

TEST_F(GateTest, WitnessesNoticeThatEveryDiskIsOld) {
  for (const int replicas : {1, 3}) {
    World& world = begin({.replicas = replicas});
    std::vector<DiskContents> old(replicas);
    for (int i = 0; i < replicas; ++i) old[i] = world.disk(i);
    ASSERT_TRUE(writes(leader, 5));
    world.run_for(300ms);
    for (int i = 0; i < replicas; ++i) restart_on(i, old[i]);
    EXPECT_TRUE(stays_out_of_service());
  }
}

// Whoever replaces disks one at a time goes on to the next when this replica is ready.
TEST_F(GateTest, AnOldDiskIsNotCurrentUntilItHasAllThatItMayHaveForgotten) {
  World& world = begin();
  world.run_for(1s);
  world.set_disk_fault(second, World::DiskFault::kFull);
  const Index stable = world.replica(leader).applied_index();
  // It is committed on this replica's word, and the witnesses could make it stable at any time.
  world.filter = [](NodeId, NodeId, const Message& message) { return !message.has_claim(); };
  world.submit(leader);
  world.run_for(50ms);
  DiskContents old = world.disk(first);
  old.entries.pop_back();
  // The leader is not to notice the loss, which would end its term.
  world.filter = [&](NodeId, NodeId to, const Message& message) {
    return !message.has_claim() && (to != a(first) || !message.has_append()) &&
           !message.heartbeat_ack().lost_entries();
  };
  restart_on(first, old);
  world.run_for(500ms);
  ASSERT_EQ(world.replica(first).applied_index(), stable);
  EXPECT_FALSE(world.replica(first).is_current());
  world.filter = nullptr;
  EXPECT_TRUE(becomes_current(first, 2s));
}

TEST_F(GateTest, AReplicaIsNotSavedUntilItsNewDiskHasTheLogNorWhileThatIsStuck) {
  World& world = begin();
  ASSERT_TRUE(writes(leader, 3));
  world.set_disk_fault(first, World::DiskFault::kStuck);
  restart_on(first, {});
  const auto is_saved = [&] { return world.replica(first).status().is_saved; };
  EXPECT_FALSE(world.run_until(is_saved, 2s));
  world.set_disk_fault(first, World::DiskFault::kNone);
  EXPECT_TRUE(world.run_until(is_saved, 2s));

  world.set_disk_fault(first, World::DiskFault::kStuck);
  ASSERT_TRUE(writes(leader));
  EXPECT_TRUE(is_saved());
  world.run_for(4s);
  EXPECT_FALSE(is_saved());
}

TEST_F(GateTest, ChangesMadeWhileNoServerRanSurviveAnOldDisk) {
  World& world = begin();
  const DiskContents old = world.disk(first);
  kill_servers(0, 5);
  ASSERT_TRUE(writes(leader, 5));
  start_servers(0, 5);
  world.run_for(500ms);
  world.kill(a(leader));
  restart_on(first, old);
  EXPECT_TRUE(becomes_current(first, 1s));
  EXPECT_EQ(world.machine(first).commands().size(), 6);
}

TEST_F(GateTest, AsksServersThroughAnotherReplica) {
  World& world = begin();
  world.kill(a(leader));
  for (int i = 0; i < 5; ++i) world.cut(a(first), s(i));
  restart_on(first, {});
  EXPECT_TRUE(becomes_current(first, 1s));
}

// The leader has committed with the follower that then forgets, and only afterwards reaches the witnesses.
TEST_F(GateTest, FencesOffALeaderThatCountsAForgottenAcknowledgement) {
  World& world = begin();
  const DiskContents old = world.disk(first);
  world.kill(a(second));
  world.run_for(200ms);
  for (int i = 0; i < 5; ++i) world.cut(a(leader), s(i));
  const World::Outcome forgotten = world.submit(leader);
  world.run_for(10ms);

  // Silent witnesses and a paused leader keep the old term alive until the others have passed the gate.
  world.pause(a(leader), 400ms);
  restart_on(first, old);
  world.start(a(second));
  world.filter = [&](NodeId from, NodeId to, const Message& message) {
    const bool old_leader = from == a(leader) || to == a(leader);
    const bool between_replicas = from.role == to.role;
    return !(old_leader && between_replicas) && (old_leader || !message.has_claim());
  };
  world.run_for(390ms);
  world.heal();
  world.run_for(500ms);
  EXPECT_FALSE(forgotten->has_value());

  world.filter = nullptr;
  EXPECT_TRUE(writes(first));
  EXPECT_TRUE(world.succeeds(forgotten));
}

TEST_F(GateTest, FencesReplicasBeforeWitnesses) {
  World& world = begin();
  bool witness_fenced = false;
  world.filter = [&](NodeId, NodeId to, const Message& message) {
    witness_fenced |= to.role == Role::kServer && message.gate_ask().fence() != 0;
    return true;
  };
  world.set_disk_fault(second, World::DiskFault::kStuck);
  world.kill(a(leader));
  restart_on(first, {});
  world.run_for(2s);
  EXPECT_FALSE(witness_fenced);
  world.set_disk_fault(second, World::DiskFault::kNone);
  EXPECT_TRUE(becomes_current(first, 1s));
  EXPECT_TRUE(witness_fenced);
}

TEST_F(GateTest, DoesNotVoteInATermWhoseVoteItMayHaveForgotten) {
  World& world = begin();
  const Term term = world.replica(leader).status().term;
  bool granted = false;
  world.filter = [&](NodeId, NodeId, const Message& message) {
    granted |= message.vote_result().granted() && message.vote_result().term() == term;
    return true;
  };
  Message request;
  request.mutable_vote()->set_term(term);
  request.mutable_vote()->mutable_last()->set_term(term);
  request.mutable_vote()->mutable_last()->set_index(1000);
  request.mutable_vote()->set_disrupt_leader(true);
  restart_on(first, {});
  ASSERT_TRUE(world.run_until([&] { return world.replica(first).status().phase == "follower"; }, 1s));
  world.replica(first).receive(world.now(), a(second), request);
  world.run_for(50ms);
  EXPECT_FALSE(granted);
}

TEST_F(GateTest, FiveReplicasSurviveTwoOldDisks) {
  World& world = begin({.replicas = 5});
  const std::array<DiskContents, 2> old = {world.disk(first), world.disk(second)};
  for (const int behind : {3, 4}) world.kill(a((leader + behind) % 5));
  ASSERT_TRUE(writes(leader, 5));
  world.kill(a(leader));
  restart_on(first, old[0]);
  restart_on(second, old[1]);
  for (const int behind : {3, 4}) world.start(a((leader + behind) % 5));
  EXPECT_TRUE(stays_out_of_service());
  world.start(a(leader));
  EXPECT_TRUE(becomes_current(first, 1s));
}

// Its terms have 19 digits, and libraft prints two of them and three indexes into 64 bytes at each start.
TEST_F(GateTest, ReplicasStartLongAfterARecovery) {
  World& world = begin({.servers = 0, .snapshot_after_bytes = 40'000});
  for (const int replica : {leader, first, second}) world.kill(a(replica));
  for (const int replica : {leader, first, second}) world.start(a(replica), /*trust_disk=*/true);
  ASSERT_TRUE(becomes_current(first, 5s));
  ASSERT_TRUE(writes(first, 12'000));
  for (const int replica : {leader, first, second}) world.kill(a(replica));
  for (const int replica : {leader, first, second}) world.start(a(replica));
  ASSERT_TRUE(becomes_current(first, 5s));
  EXPECT_TRUE(writes(first));
}

}  // namespace
}  // namespace tidegate::consensus
