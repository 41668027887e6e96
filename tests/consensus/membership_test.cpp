#include "consensus/fixture.h"
#include "support/known_issue.h"

namespace tidegate::consensus {
namespace {

class MembershipTest : public WorldTest {
 protected:
  // Changes to the replicas in `digits` through `via`, with writes going on.
  testing::AssertionResult changes_to(const std::string& digits, int via) {
    std::vector<NodeId> next;
    for (const char digit : digits) next.push_back(a(digit - '0'));
    if (const absl::Status status = subject->replica(via).check_replica_change(next); !status.ok()) {
      return testing::AssertionFailure() << status;
    }
    testing::AssertionResult result = writes(via, 1, "next " + digits);
    for (int i = 0; result && i < 100 && !subject->machine(via).region().next_replicas.empty(); ++i) {
      result = writes(via);
      subject->run_for(20ms);
    }
    subject->run_for(200ms);
    if (result && voters(via) != digits) return testing::AssertionFailure() << subject->describe();
    return result;
  }

  std::string voters(int replica) {
    std::string digits;
    for (const MemberStatus& member : subject->replica(replica).status().members) {
      digits += std::to_string(member.id.index) + (member.voter ? "" : "?");
    }
    return digits;
  }

  static std::string without(std::string digits, int replica) {
    std::erase(digits, '0' + replica);
    return digits;
  }
};

TEST_F(MembershipTest, ReplacesADeadReplicaByRemovingItFirst) {
  World& world = begin({.snapshot_after_bytes = 4000});
  world.kill(a(second));
  ASSERT_TRUE(writes(leader, 100));
  world.run_for(300ms);
  EXPECT_THAT(world.replica(first).check_replica_change({a(0), a(1), a(2), a(3)}).ToString(),
              testing::HasSubstr("remove a dead replica first"));
  EXPECT_TRUE(changes_to(without("012", second), first));
  world.start(a(3));
  EXPECT_TRUE(changes_to(without("0123", second), first));

  world.kill(a(leader));
  EXPECT_TRUE(writes(3));
}

TEST_F(MembershipTest, RemovesTheLeaderAndTellsIt) {
  World& world = begin();
  world.start(a(3));
  ASSERT_TRUE(changes_to("0123", first));
  ASSERT_TRUE(changes_to(without("0123", leader), first));
  EXPECT_EQ(world.machine(leader).region().replicas.size(), 3);
  EXPECT_NE(world.leader(), leader);
}

TEST_F(MembershipTest, GrowsFromOneAndShrinksBack) {
  World& world = begin({.replicas = 1});
  world.start(a(1));
  world.start(a(2));
  for (const char* digits : {"01", "012"}) ASSERT_TRUE(changes_to(digits, 0));
  for (const char* digits : {"12", "2"}) ASSERT_TRUE(changes_to(digits, 2));
  world.kill(a(0));
  world.kill(a(1));
  restart_on(2, world.disk(2));
  EXPECT_TRUE(writes(2));
}

TEST_F(MembershipTest, AWipedReplicaFindsPeersThatItWasNeverToldOf) {
  World& world = begin();
  world.start(a(3));
  world.start(a(4));
  for (const char* digits : {"0123", "023", "0234", "034"}) ASSERT_TRUE(changes_to(digits, 0));
  world.kill(a(1));
  world.kill(a(2));
  restart_on(0, {});
  EXPECT_TRUE(becomes_current(0, 1s));
  EXPECT_TRUE(writes(0));
  EXPECT_THAT(world.replica(0).introduced(), testing::IsEmpty());
}

// The leaver can never be elected, so the others must not wait for a candidate with its log.
TEST_F(MembershipTest, ALeaverWithTheLongestLogHoldsNobodyUp) {
  World& world = begin({.servers = 0});
  world.filter = [&](NodeId, NodeId to, const wire::ConsensusMessage& message) {
    return to != a(first) || !message.has_append() || voters(leader) == "012";
  };
  ASSERT_TRUE(writes(leader, 1, "next " + without("012", second)));
  ASSERT_TRUE(world.run_until([&] { return voters(second) != "012"; }, 1s));
  restart_on(leader, {});
  world.filter = nullptr;
  EXPECT_TRUE(becomes_current(leader, 2s));
}

TEST_F(MembershipTest, ANewcomerThatNeverComesGetsNoVote) {
  World& world = begin();
  ASSERT_TRUE(writes(first, 1, "next 0123"));
  world.run_for(2s);
  EXPECT_EQ(voters(first), "0123?");
  EXPECT_FALSE(world.replica(first).check_replica_change({a(0), a(1)}).ok());
  EXPECT_TRUE(changes_to("012", first));
}

// The leaver would have the longer log, and may not campaign.
TEST_F(MembershipTest, ShrinkingToOneSurvivesTheLeadersCrashBeforeItsOwnSync) {
  World& world = begin({.replicas = 2});
  std::optional<DiskContents> disk;  // The leader's, when the list without the follower leaves.
  world.filter = [&](NodeId, NodeId, const wire::ConsensusMessage& message) {
    for (const auto& entry : message.append().entries()) {
      if (!disk && entry.kind() == static_cast<std::uint32_t>(EntryKind::kMembers)) disk = world.disk(leader);
    }
    return true;
  };
  world.submit(leader, "next " + std::to_string(leader));
  ASSERT_TRUE(world.run_until([&] { return disk.has_value(); }, 2s));
  world.filter = nullptr;
  restart_on(leader, disk.value_or(DiskContents{}));
  EXPECT_TRUE(writes(leader));
}

TEST_F(MembershipTest, AVoterWhoseAdditionWasCalledOffIsStillReachedAfterARestart) {
  World& world = begin({.servers = 0, .snapshot_after_bytes = 1000});
  world.start(a(3));
  // The call-off overtakes the command that would finish the change.
  world.submit(leader, "next 0123");
  ASSERT_TRUE(world.run_until([&] { return voters(leader) == "0123"; }, 2s));
  world.submit(leader, "next 012");
  ASSERT_TRUE(world.run_until(
      [&] { return std::ranges::count(world.machine(leader).commands(), "next 012") > 0; }, 1s));
  for (int i = 0; i < 4; ++i) world.isolate(a(i));
  world.run_for(1s);
  ASSERT_EQ(voters(leader), "0123");

  world.heal();
  for (int i = 0; i < 4; ++i) restart_on(i, world.disk(i));
  world.run_for(2s);
  EXPECT_TRUE(writes(leader));
  EXPECT_EQ(voters(leader), "012");
}

TEST_F(MembershipTest, KnownIssueASecondVoterIsNeededUntilItsCallOffHasEnded) {
  World& world = begin({.replicas = 1});
  world.start(a(1));
  world.submit(0, "next 01");
  ASSERT_TRUE(world.run_until([&] { return voters(0) == "01"; }, 5s));
  world.submit(0, "next 0");
  ASSERT_TRUE(
      world.run_until([&] { return std::ranges::count(world.machine(0).commands(), "next 0") > 0; }, 1s));
  world.kill(a(1));
  restart_on(0, world.disk(0));
  known_issue::fails("replica-change-wedges", [&] { EXPECT_TRUE(becomes_current(0, 10s)); });

  world.start(a(1));
  world.run_for(3s);
  EXPECT_TRUE(writes(0));
  EXPECT_EQ(voters(0), "0");
}

// Changes are saved without it, though the region lists it as before.
TEST_F(MembershipTest, OneWhoseRemovalWasCalledOffAttestsToNothingUntilItVotesAgain) {
  World& world = begin({.replicas = 4, .attests = true});
  // It never counts as healthy again.
  world.filter = [&](NodeId from, NodeId, const wire::ConsensusMessage& message) {
    return from != a(first) || !message.has_heartbeat_ack();
  };
  world.run_for(200ms);
  world.submit(leader, "next " + without("0123", first));
  ASSERT_TRUE(world.run_until([&] { return voters(leader).ends_with('?'); }, 2s));
  ASSERT_TRUE(writes(leader, 1, "next 0123"));
  world.run_for(1s);
  ASSERT_TRUE(voters(first).ends_with('?')) << world.describe();
  ASSERT_EQ(world.machine(first).region().replicas.size(), 4);
  EXPECT_EQ(world.replica(first).poll_witnesses(world.now()).as_of, kLongAgo);
}

// A new leader counts nobody as healthy until it has heard that they hold its first entry.
TEST_F(MembershipTest, ASafeStepIsNotRefusedForAnElection) {
  World& world = begin();
  world.kill(a(leader));
  for (int ms = 0; ms < 1500; ++ms) {
    world.run_for(1ms);
    for (const int asked : {first, second}) {
      const absl::Status status = world.replica(asked).check_replica_change({a(first), a(second)});
      ASSERT_TRUE(status.ok() || (ms < 1000 && absl::IsUnavailable(status))) << ms << " ms: " << status;
    }
  }
}

TEST_F(MembershipTest, RefusesAStepThatWouldLoseTheMajority) {
  World& world = begin();
  world.kill(a(second));
  world.run_for(300ms);
  for (const int asked : {leader, first}) {
    const Replica& replica = world.replica(asked);
    EXPECT_THAT(replica.check_replica_change({a(leader), a(second)}).ToString(),
                testing::HasSubstr("only 1 of the 2"));
    EXPECT_TRUE(absl::IsInvalidArgument(replica.check_replica_change({a(leader), a(first), a(3)})));
    EXPECT_TRUE(absl::IsInvalidArgument(replica.check_replica_change({})));
  }
}

}  // namespace
}  // namespace tidegate::consensus
