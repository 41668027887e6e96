// Servers that restart in an outage, and whose first table is out of date by the time that it is whole.
#include <fmt/format.h>

#include "node/small_region.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

// The servers reach one replica, which sends them chunks and nothing else, and is a version ahead of them.
class DoubtedTable : public SmallRegion {
 protected:
  void SetUp() override {
    Region region = small_region();
    region.tolerated_dead = 1;
    start(allocators, {.bootstrap = bootstrap_of(region, unix_ms())});
    start(servers);
    run(3s);
    for (std::size_t i = 0; i < 2; ++i)  // For more than one chunk.
      ASSERT_TRUE(save(put_scattered(fmt::format("big{}", i), 30'000, i + 1)).ok());
    run(1s);
    filter = [](NodeId from, NodeId to, const wire::Envelope&) { return from.role == to.role; };
    run(2s);
  }

  void restart_slowly(const std::vector<NodeId>& restarted) {
    for (const NodeId id : restarted) hosts.at(id).recalled = version_of(2);  // So their records count.
    start(restarted);
    filter = [this](NodeId from, NodeId to, const wire::Envelope& message) {
      if (from == server_id(0) && message.lease().pledge().hold_us() > 0) ++pledges;
      if (from.role == to.role) return from.role == Role::kAllocator || !message.has_feed();
      if (from != allocator_id(0) && to != allocator_id(0)) return false;
      if (!message.has_feed() || to.role == Role::kAllocator) return true;
      const wire::FeedMessage& feed = message.feed();
      return feed.has_chunk() && (!is_slow || feed.chunk().next() != 0);
    };
    run(1s);
    ASSERT_TRUE(save(put("other", "10.0.0.9")).ok());
    run(1s);
    is_slow = false;
    for (const Instant end = now + 3s; now < end && version_of(0) == 0;) run(kStep);
    ASSERT_EQ(version_of(0) + 1, a(0).allocator->applied_version());
  }

  std::uint64_t version_of(int server) { return s(server).server->status(now).applied_version; }
  LeaseState state_of(int server) { return s(server).server->status(now).lease_state; }

  bool is_slow = true;
  int pledges = 0;
};

// They would lift any cap whose switch to shadow it holds, though the replica may have the undoing.
TEST_F(DoubtedTable, IsPledgedForOnlyOnceTheReplicaIsGoneThoughThePeersNeedIt) {
  restart_slowly({server_id(0), server_id(1)});
  run(10s);
  EXPECT_EQ(state_of(0), LeaseState::kStarting);
  EXPECT_EQ(pledges, 0);
  kill({allocator_id(0)});
  run(2s);
  for (int server = 0; server < 3; ++server) EXPECT_EQ(state_of(server), LeaseState::kHeadless) << server;
}

// They would have to take its version, which may hold a switch to shadow that was undone.
TEST_F(DoubtedTable, IsNotPledgedForWhileThePeersDoWithout) {
  restart_slowly({server_id(0)});
  run(1500ms);
  EXPECT_EQ(state_of(2), LeaseState::kHeadless);
  EXPECT_EQ(pledges, 0);
}

TEST_F(DoubtedTable, KnownIssueGivesNoEvenShareWhileTheReplicaIsHeardAndDeliversNothing) {
  restart_slowly({server_id(0)});
  run(2500ms);
  known_issue::fails("catch-up-replays-lifted-cap", [&] { EXPECT_EQ(state_of(0), LeaseState::kHeadless); });
}

// Its peers go by the same version meanwhile.
TEST_F(DoubtedTable, KnownIssueGivesNoEvenShareWhileChangesComeAndTheNewestNeverDoes) {
  restart_slowly({server_id(0)});
  wire::Envelope repeat;
  repeat.mutable_feed()->mutable_deltas()->add_deltas();
  for (int i = 0; i < 10; ++i) {
    s(0).server->receive(now, allocator_id(0), repeat);
    run(1s);
  }
  ASSERT_EQ(state_of(2), LeaseState::kHeadless);
  known_issue::fails("catch-up-replays-lifted-cap", [&] { EXPECT_EQ(state_of(0), LeaseState::kHeadless); });
}

TEST_F(DoubtedTable, KnownIssueNorThenHaveThePeersThatNeedItsPledge) {
  restart_slowly({server_id(0), server_id(1)});
  wire::Envelope repeat;
  repeat.mutable_feed()->mutable_deltas()->add_deltas();
  for (int i = 0; i < 10; ++i) {
    for (const int server : {0, 1}) s(server).server->receive(now, allocator_id(0), repeat);
    run(1s);
  }
  known_issue::fails("catch-up-replays-lifted-cap", [&] { EXPECT_EQ(state_of(2), LeaseState::kHeadless); });
}

}  // namespace
}  // namespace tidegate::test
