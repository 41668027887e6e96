#include "lease/voter/reachability.h"

#include <gtest/gtest.h>

#include "support/known_issue.h"

namespace tidegate::lease {
namespace {

// A region of two servers, in which the replica with the next free number is joining.
class Joining : public testing::Test {
 protected:
  void begin(std::uint16_t replicas) {
    region.servers = {{server_id(0)}, {server_id(1)}};
    for (std::uint16_t index = 0; index < replicas; ++index) region.replicas.push_back({allocator_id(index)});
    region.next_replicas = region.replicas;
    region.next_replicas.push_back({allocator_id(replicas)});
  }

  void says(std::uint16_t replica, const std::vector<NodeId>& unreached) {
    reach.note(now, allocator_id(replica), Reachability::to_bits(unreached), {server_id(0), server_id(1)});
  }

  [[nodiscard]] bool may_vote() { return reach.allows_newcomer(now, allocator_id(0), region); }

  Instant now{1h};
  Region region;
  Reachability reach;
};

TEST_F(Joining, ASecondReplicaMustReachEveryServerThatTheFirstDoes) {
  begin(1);
  says(0, {});
  EXPECT_FALSE(may_vote());
  says(1, {server_id(1)});
  EXPECT_FALSE(may_vote());
  says(1, {});
  EXPECT_TRUE(may_vote());
}

TEST_F(Joining, AFourthMustReachAServerThatOneOfThreeMisses) {
  begin(3);
  for (const std::uint16_t replica : {0, 1, 2}) says(replica, {});
  EXPECT_TRUE(may_vote());
  for (const std::uint16_t replica : {2, 3}) says(replica, {server_id(1)});
  EXPECT_FALSE(may_vote());
  says(3, {server_id(0)});
  EXPECT_TRUE(may_vote());
}

TEST_F(Joining, ADeadServerHoldsNobodyUp) {
  begin(1);
  for (const std::uint16_t replica : {0, 1}) says(replica, {server_id(1)});
  EXPECT_TRUE(may_vote());
}

// It has then heard no server for a while, like the newcomer.
TEST_F(Joining, ALeaderThatWakesDoesNotTakeItsServersForDeadAtOnce) {
  begin(1);
  says(0, {});
  now += 1min;
  EXPECT_FALSE(may_vote());
  for (int second = 0; second <= 5; ++second, now += 1s) {
    for (const std::uint16_t replica : {0, 1}) says(replica, {server_id(1)});
    EXPECT_EQ(may_vote(), second == 5);
  }
}

TEST_F(Joining, AServerThatItWasSeenToMissIsWaitedForWhileItIsDown) {
  begin(1);
  for (int turn = 0; turn < 200; ++turn, now += 200ms) {
    says(0, turn < 10 ? std::vector<NodeId>{} : std::vector{server_id(1)});
    says(1, {server_id(1)});
    ASSERT_FALSE(may_vote()) << turn;
  }
  region.servers.pop_back();
  EXPECT_TRUE(may_vote());
}

TEST_F(Joining, TheNewcomerTellsARestartedLeaderOfAMissedServerThatIsDown) {
  begin(1);
  for (int step = 0; step < 4; ++step, now += 500ms) {
    says(0, {});
    says(1, {server_id(1)});
    ASSERT_FALSE(reach.allows_newcomer(now, allocator_id(1), region));
  }
  const std::string told = std::exchange(reach, {}).awaited_to_tell();
  reach.note_awaited(told, {server_id(0), server_id(1)});
  for (int step = 0; step < 18; ++step, now += 500ms) {
    for (const std::uint16_t replica : {0, 1}) says(replica, {server_id(1)});
    ASSERT_FALSE(may_vote());
  }
  EXPECT_EQ(reach.awaited_to_tell(), "") << "an echo could keep the wait alive";
  for (const std::uint16_t replica : {0, 1}) says(replica, {});
  EXPECT_TRUE(may_vote());
}

TEST_F(Joining, KnownIssueAMissedServerThatIsDownIsForgottenIfBothRestart) {
  begin(1);
  says(0, {});
  says(1, {server_id(1)});
  ASSERT_FALSE(may_vote());
  reach = {};
  bool voted = false;
  for (int second = 0; second < 9; ++second, now += 1s) {
    for (const std::uint16_t replica : {0, 1}) says(replica, {server_id(1)});
    voted = voted || may_vote();
  }
  known_issue::fails("new-allocator-misses-servers", [&] { EXPECT_FALSE(voted); });
}

TEST_F(Joining, ALeaderThatHasJustStartedWaitsToKnowWhatItReaches) {
  begin(1);
  says(1, {server_id(1)});
  EXPECT_FALSE(may_vote());
}

}  // namespace
}  // namespace tidegate::lease
