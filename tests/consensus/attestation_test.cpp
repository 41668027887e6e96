// What a replica without a majority can learn from the witnesses about saved changes.
#include "consensus/gate_fixture.h"
#include "wire/config.pb.h"

namespace tidegate::consensus {
namespace {

using Message = wire::ConsensusMessage;

TEST_F(GateTest, AReportOfEventsInFlightKeepsNoReplicaFromAttestingButAChangeBeforeItDoes) {
  wire::Command report;
  report.set_observations("");
  for (const bool with_change : {false, true}) {
    World& world = begin();
    world.run_for(100ms);
    world.kill(a(second));
    world.filter = [](NodeId, NodeId, const Message& message) { return !message.has_claim(); };
    const Index before = world.replica(first).status().last_index;
    if (with_change) std::ignore = world.submit(leader);
    world.run_for(50ms);
    std::ignore = world.submit(leader, report.SerializeAsString());
    world.run_for(50ms);
    world.kill(a(leader));
    ASSERT_EQ(world.replica(first).status().last_index, before + (with_change ? 2 : 1));
    EXPECT_EQ(world.replica(first).poll_witnesses(world.now()).unapplied, with_change ? before + 1 : 0);
  }
}

TEST_F(GateTest, ALoneReplicaAppliesWhatHalfOfTheWitnessesKnowOfAndNoLess) {
  for (const int knowing : {2, 3}) {
    World& world = begin();
    world.run_for(100ms);
    world.kill(a(second));
    const Index before = world.replica(first).applied_index();
    world.filter = [&](NodeId from, NodeId to, const Message& message) {
      if (message.has_claim()) return to.index < knowing;
      return !message.has_testimony() || from.role != Role::kServer || to != a(leader);
    };
    std::ignore = world.submit(leader);
    world.run_for(100ms);
    world.kill(a(leader));
    for (int poll = 0; poll < 3; ++poll) {
      std::ignore = world.replica(first).poll_witnesses(world.now());
      world.run_for(200ms);
    }
    EXPECT_EQ(world.replica(first).applied_index() > before, knowing == 3);
    EXPECT_EQ(world.replica(first).poll_witnesses(world.now()).acknowledged > 0, knowing == 2);
  }
}

TEST_F(GateTest, BeforeItsGateAReplicaRulesOutNoChangeThatIsSavedByAForgottenAcknowledgement) {
  World& world = begin({.attests = true});
  world.run_for(1s);
  const DiskContents old = world.disk(first);
  bool second_is_late = true;
  world.filter = [&](NodeId from, NodeId to, const Message& message) {
    if (message.has_claim() || message.has_detour()) return false;
    if (second_is_late) return to != a(second) || !message.has_append();
    return from != a(first) || to.role == Role::kServer;
  };
  const std::size_t before = world.history().size();
  world.submit(leader);
  world.run_for(10ms);
  restart_on(first, old);
  world.cut(a(leader), a(first));
  world.run_for(10ms);
  second_is_late = false;
  world.run_for(500ms);
  ASSERT_GT(world.history().size(), before);
  EXPECT_GT(world.replica(first).poll_witnesses(world.now()).as_of, kLongAgo);
}

// A change that every replica has synced needs no witness, so they let the old disk pass its gate.
TEST_F(GateTest, AnOldDiskDoesNotAttestWhileAnotherHasTheLongerLog) {
  World& world = begin({.attests = true});
  world.run_for(1s);
  const DiskContents old = world.disk(first);
  // The gate passes, and no leader is elected.
  world.filter = [](NodeId, NodeId, const wire::ConsensusMessage& message) {
    return !message.has_claim() && !message.has_vote() && !message.has_catch_up_answer();
  };
  ASSERT_TRUE(writes(leader));
  world.kill(a(leader));
  restart_on(first, old);
  world.run_for(2s);
  ASSERT_EQ(world.replica(first).status().phase, "candidate");
  EXPECT_EQ(world.replica(first).poll_witnesses(world.now()).as_of, kLongAgo);
}

}  // namespace
}  // namespace tidegate::consensus
