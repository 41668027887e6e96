// Shards on several threads, which the test runs in turn, or leaves standing.
#include <array>

#include "session/session_story.h"

namespace tidegate {
namespace {

class ShardThreads : public SessionStory, private SliceHost {
 protected:
  static constexpr SliceThreadId kThreads = 3;
  static constexpr ShardId kShard = 1;  // That of kCap.

  ShardThreads() : SessionStory({.count = 4}) {
    service.use_threads(*this);
    on_bundle = [this](NodeId to, wire::SliceBundle& bundle) {
      if (to.role == Role::kServer) return;
      for (const wire::SliceMessage& message : bundle.messages()) knocks += message.has_knock() ? 1 : 0;
      if (!stuck[kReceivingThread])
        service.thread(kReceivingThread)
            .receive(now, server_id(static_cast<std::uint16_t>(bundle.server())), bundle);
      bundle.clear_messages();
    };
    servers[0].packet = 10'000;
    run(1s);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      pass(kStep);
      for (SliceThreadId id = 0; id < kThreads; ++id) {
        used.at(id) += from_seconds(to_seconds(kStep) * busy.at(id));
        if (stuck.at(id) || service.thread(id).next_deadline() > now) continue;
        while (service.thread(id).receive_handed(now) != nullptr) continue;
        service.thread(id).tick(now);
      }
    }
  }

  std::array<bool, kThreads> stuck{};
  std::array<double, kThreads> busy{};
  std::array<Duration, kThreads> used{};
  int knocks = 0;
  int flushes = 0;

 private:
  [[nodiscard]] SliceThreadId thread_count() const override { return kThreads; }
  [[nodiscard]] Outbox& outbox(SliceThreadId /*thread*/) override { return *this; }
  void wake_thread(SliceThreadId /*thread*/) override {}
  [[nodiscard]] Duration time_used(SliceThreadId thread) const override { return used.at(thread); }
  void flush_node() override { ++flushes; }
};

TEST_F(ShardThreads, AShardMovesWithItsSessions) {
  ASSERT_GT(slice(0), 0.9);
  knocks = 0;
  std::swap(servers[0].packet, servers[1].packet);
  for (SliceThreadId step = 0; step < 2000; ++step) {
    service.move(now, kShard, step % kThreads);
    run(kStep);
  }
  EXPECT_GT(slice(1), 0.9);
  EXPECT_EQ(knocks, 0);
  EXPECT_LE(highest_sum, to_fraction(kLedgerLimit));
}

TEST_F(ShardThreads, ABusyShardGetsAThreadToItselfWhileItIsBusy) {
  const auto shares_a_thread = [&] {
    return service.load(now, kShard).thread == service.load(now, 0).thread;
  };
  ASSERT_TRUE(shares_a_thread());
  busy[0] = 0.9;
  for (int round = 0; round < 20; ++round) {
    std::swap(servers[0].packet, servers[1].packet);
    run(20ms);
  }
  EXPECT_FALSE(shares_a_thread());
  busy[0] = 0;
  run(5s);
  EXPECT_TRUE(shares_a_thread());
}

TEST_F(ShardThreads, AStuckThreadShowsInTheLagOfItsShardsAlone) {
  service.move(now, kShard, 1);
  run(5ms);
  stuck[1] = true;
  run(500ms);
  EXPECT_GE(service.load(now, kShard).lag, 499ms);
  EXPECT_EQ(service.load(now, 0).lag, 0ms);
  stuck[1] = false;
  run(kStep);
  EXPECT_EQ(service.load(now, kShard).lag, 0ms);
}

TEST_F(ShardThreads, AStuckReceivingThreadShowsInTheLagOfEveryShard) {
  const auto run_spread = [&](Duration span) {
    for (const Instant end = now + span; now < end; run(kStep)) {
      for (ShardId shard = 0; shard < service.shards().count; ++shard)
        service.move(now, shard, 1 + shard % 2);
    }
  };
  busy[kReceivingThread] = 1;  // So the shards do not gather on it.
  run_spread(2s);
  EXPECT_LE(service.load(now, kShard).lag, kStep);
  stuck[kReceivingThread] = true;
  run(500ms);
  ASSERT_NE(service.load(now, kShard).thread, kReceivingThread);
  EXPECT_GE(service.load(now, kShard).lag, 450ms);
}

TEST_F(ShardThreads, AStuckThreadIsHandedOnlyItsFirstMomentsOfFrames) {
  service.move(now, kShard, 1);
  run(5ms);
  stuck[1] = true;
  std::swap(servers[0].packet, servers[1].packet);
  const Instant start = now;
  run(2s);
  Instant newest = kLongAgo;
  while (const wire::SliceBundle* const part = service.thread(1).receive_handed(now))
    newest = instant_of(part->stamp(), now);
  EXPECT_GT(newest, start);
  EXPECT_LT(newest, start + 300ms);
}

// Otherwise the node would hold a ballot under which nobody divides the caps.
TEST_F(ShardThreads, AnOwnerOutlivesAStallInWhichItsLeaseWasRenewed) {
  stuck[0] = true;
  run(2 * kLeaseLength);
  stuck[0] = false;
  std::swap(servers[0].packet, servers[1].packet);
  run(2s);
  EXPECT_TRUE(service.allocating());
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(ShardThreads, AnOwnerStopsAtTheEndOfItsLeaseThoughTheNodeSaysNothing) {
  owner_lease.shards.reset();
  run(kLeaseLength);
  std::swap(servers[0].packet, servers[1].packet);
  const std::uint64_t before = service.stats().slice_entries;
  run(1s);
  EXPECT_EQ(service.stats().slice_entries, before);
  EXPECT_LT(slice(1), 0.3);
}

TEST_F(ShardThreads, LimitsArriveInOrderThroughMoves) {
  GroupLimits limits = kLimits;
  for (SliceThreadId step = 1; step <= 30; ++step) {
    limits.caps[0].bits_per_second += 1'000'000;
    service.set_limits(now, 1, limits);
    service.move(now, kShard, step % kThreads);
    if (step % 4 == 0) run(kStep);
  }
  run(kStep);
  ASSERT_NE(service.account(kCap), nullptr);
  EXPECT_EQ(service.account(kCap)->rate(), limits.caps[0]);
}

TEST_F(ShardThreads, AnOwnerThatCannotFollowTheRosterSaysSoUntilTheNextBallot) {
  add_server(ServerState::kActive);
  run(kStep);
  EXPECT_EQ(service.abandoned(), all_shards_of(service.shards()));
  new_owner();
  run(1s);
  EXPECT_TRUE(service.abandoned().none());
  EXPECT_TRUE(service.allocating());
}

TEST_F(ShardThreads, RemindersLeaveBeforeAShardHearsOfASilence) {
  ASSERT_EQ(flushes, 0);
  prove_lapsed(0);
  run(kStep);
  EXPECT_EQ(flushes, 1);
}

}  // namespace
}  // namespace tidegate
