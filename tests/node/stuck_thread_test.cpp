#include <gmock/gmock.h>

#include <set>

#include "node/small_region.h"
#include "packet/header.h"
#include "session/service.h"

namespace tidegate::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Its one slice thread never runs.
class StuckThread : public SmallRegion, public SliceHost {
  [[nodiscard]] SliceThreadId thread_count() const override { return 1; }
  [[nodiscard]] Outbox& outbox(SliceThreadId /*thread*/) override { return a(0); }
  void wake_thread(SliceThreadId /*thread*/) override {}
  [[nodiscard]] Duration time_used(SliceThreadId /*thread*/) const override { return {}; }
  void flush_node() override {}
};

TEST_F(StuckThread, CostsItsAllocatorItsShardsForGood) {
  start(allocators, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
  a(0).allocator->slices().use_threads(*this);
  start(servers);
  for (const Duration span : {3s, 10s}) {
    run(span);
    EXPECT_TRUE(a(0).allocator->serving(now));
    EXPECT_EQ(a(1).allocator->owned_shards(now) | a(2).allocator->owned_shards(now), all_shards_of({}));
    for (const NodeId id : servers) EXPECT_TRUE(hosts.at(id).server->status(now).ready);
  }
}

// Each allocator has one slice thread, which the test can stop.
class SliceThreadFaults : public SmallRegion {
 protected:
  struct Thread final : SliceHost {
    explicit Thread(Host& own) : host(own) {}
    [[nodiscard]] SliceThreadId thread_count() const override { return 1; }
    [[nodiscard]] Outbox& outbox(SliceThreadId /*thread*/) override { return host; }
    void wake_thread(SliceThreadId /*thread*/) override {}
    [[nodiscard]] Duration time_used(SliceThreadId /*thread*/) const override { return {}; }
    void flush_node() override {}

    Host& host;
    bool is_stopped = false;
  };

  SliceThreadFaults() {
    filter = [this](NodeId from, NodeId to, const wire::Envelope& message) {
      const bool is_unread =
          message.has_slice() && to.role == Role::kAllocator &&
          (threads.at(to.index).is_stopped || from == unheard || to == unheard || !hears_any);
      return !is_unread && !cuts.contains({from, to}) && !cuts.contains({to, from});
    };
    start(allocators, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
    for (Thread& thread : threads) thread.host.allocator->slices().use_threads(thread);
    start(servers);
    play(6s);
  }

  void play(Duration span) {
    for (const Instant end = now + span; now < end; run(kStep)) {
      for (const Thread& thread : threads) {
        SliceThread& work = thread.host.allocator->slices().thread(kReceivingThread);
        if (thread.is_stopped || now < work.next_deadline()) continue;
        while (work.receive_handed(now) != nullptr) continue;
        work.tick(now);
      }
    }
  }

  // Offers twice a cap of 400 Mbps, and returns the part of it that passed in the last second.
  double flood(int index, Duration span) {
    constexpr std::uint32_t kLength = 5000;
    constexpr Duration kAtCap = 100us;
    const std::vector packets(2 * kStep / kAtCap,
                              PacketHeader{Address::ipv4(0xc0000201), Address::ipv4(0x0a000001), kLength});
    ServerNode& server = *s(index).server;
    std::ptrdiff_t passed = 0;
    for (const Instant end = now + span; now < end; play(kStep)) {
      std::vector<Decision> decisions(packets.size());
      server.admit(now, packets, decisions);
      for (const NodeId id : servers) {
        std::vector<Decision> earlier;
        hosts.at(id).server->release(now, id.index == index ? decisions : earlier);
        hosts.at(id).server->sent(now);
      }
      if (now >= end - 1s) passed += std::ranges::count_if(decisions, passes, &Decision::verdict);
    }
    return to_seconds(passed * kAtCap);
  }

  void lose_slice_messages(const std::function<bool(NodeId from, NodeId to)>& is_lost) {
    filter = [=, rest = filter](NodeId from, NodeId to, const wire::Envelope& message) {
      return !(message.has_slice() && is_lost(from, to)) && rest(from, to, message);
    };
  }

  void stall(int replica, Duration stopped, Duration running) {
    threads.at(replica).is_stopped = true;
    play(stopped);
    threads.at(replica).is_stopped = false;
    play(running);
  }

  std::size_t shards_of(int replica) { return a(replica).allocator->owned_shards(now).count(); }

  std::uint64_t leases_won(int server) { return s(server).server->status(now).counters.leases_won; }

  bool are_all_served() {
    ShardSet served;
    for (const Thread& thread : threads) {
      AllocatorNode& node = *thread.host.allocator;
      if (!thread.is_stopped && node.slices().allocating()) served |= node.owned_shards(now);
    }
    return served == all_shards_of({});
  }

  std::array<Thread, 3> threads{Thread(a(0)), Thread(a(1)), Thread(a(2))};
  std::set<std::pair<NodeId, NodeId>> cuts;
  std::optional<NodeId> unheard;  // Its slice messages are lost.
  bool hears_any = true;
};

TEST_F(SliceThreadFaults, AStuckRelayIsLeftForAnother) {
  cuts = {{servers[1], allocators[1]}, {servers[2], allocators[2]}};
  play(2s);
  ASSERT_GT(shards_of(0), 0);
  threads[0].is_stopped = true;
  play(400ms);
  EXPECT_TRUE(are_all_served());
}

TEST_F(SliceThreadFaults, AThreadThatKeepsStallingLosesItsShards) {
  for (const auto& [replica, stopped, running] :
       {std::tuple(0, 100ms, 100ms), {1, 30ms, 70ms}, {2, 150ms, 350ms}}) {
    ASSERT_GT(shards_of(replica), 0);
    for (const Duration span : {2s, 3s}) {
      for (const Instant end = now + span; now < end;) stall(replica, stopped, running);
      EXPECT_EQ(shards_of(replica), 0) << replica;
    }
    play(6s);
  }
}

TEST_F(SliceThreadFaults, AStuckOwnerIsReplacedHoweverManyWereBeforeIt) {
  for (int round = 0; round < 20; ++round) {
    const int stuck = std::ranges::max({0, 1, 2}, {}, [this](int replica) { return shards_of(replica); });
    threads.at(stuck).is_stopped = true;
    play(400ms);
    ASSERT_TRUE(are_all_served()) << round;
    stall(stuck, 0s, 1s);
  }
}

TEST_F(SliceThreadFaults, EveryAllocatorNamesAStuckThreadThoughItHasNoShard) {
  stall(0, 400ms, 500ms);
  ASSERT_EQ(shards_of(0), 0);
  threads[0].is_stopped = true;
  play(3s);
  for (const Thread& thread : threads)
    EXPECT_THAT(thread.host.allocator->problems(now), ElementsAre(HasSubstr("a0 has a stuck slice thread")));
  stall(0, 0s, 1s);
  for (const Thread& thread : threads) EXPECT_THAT(thread.host.allocator->problems(now), ElementsAre());
}

TEST_F(SliceThreadFaults, AThreadThatSharedItsAllocatorsPauseIsNotCalledStuck) {
  threads[0].is_stopped = a(0).frozen = true;
  play(3s);
  a(0).frozen = false;
  play(10ms);
  EXPECT_THAT(a(0).allocator->problems(now), ElementsAre());
}

TEST_F(SliceThreadFaults, EveryAllocatorNamesAnOwnerThatCannotOpen) {
  hears_any = false;
  threads[0].is_stopped = true;
  play(3s);
  for (const Thread& thread : threads)
    EXPECT_THAT(thread.host.allocator->problems(now), Contains(HasSubstr("a1 cannot open its shards")));
}

TEST_F(SliceThreadFaults, AServerWhoseSliceMessagesAreLostLosesOneLeaseAndKeepsNoShardClosed) {
  unheard = servers[0];
  threads[0].is_stopped = true;
  for (const Duration span : {1600ms, 5000ms}) {
    play(span);
    EXPECT_TRUE(are_all_served());
  }
  EXPECT_THAT((std::array{leases_won(0), leases_won(1), leases_won(2)}), ElementsAre(2, 1, 1));
  EXPECT_FALSE(s(0).server->ready(now));
  unheard.reset();
  play(1s);
  EXPECT_TRUE(s(0).server->ready(now));
}

TEST_F(SliceThreadFaults, NorDoesItKeepItsSliceWhenTheTrafficMoves) {
  a(0).allocator->submit(now, batch({put("acme", "10.0.0.1", 400 * kMbps)}), [](Instant, const auto&) {});
  ASSERT_GT(flood(0, 3s), 0.9);
  unheard = servers[0];
  EXPECT_GT(flood(1, 3s), 0.9);
  EXPECT_THAT((std::array{leases_won(0), leases_won(1), leases_won(2)}), ElementsAre(2, 1, 1));
}

TEST_F(SliceThreadFaults, AnOwnerThatGetsNoSliceMessagesLosesItsShardsAndCostsNoLease) {
  unheard = allocators[1];
  threads[0].is_stopped = true;
  play(2s);
  EXPECT_EQ(shards_of(1), 0);
  EXPECT_TRUE(are_all_served());
  play(60s);
  int served = 0;
  for (int tenth = 0; tenth < 600; ++tenth, play(100ms)) served += are_all_served() ? 1 : 0;
  EXPECT_GT(served, 570);
  EXPECT_THAT((std::array{leases_won(0), leases_won(1), leases_won(2)}), ElementsAre(1, 1, 1));
}

TEST_F(SliceThreadFaults, NorDoTwoSuchOwnersPassTheShardsBetweenThem) {
  lose_slice_messages([this](NodeId, NodeId to) { return to == allocators[0] || to == allocators[1]; });
  stall(2, 400ms, 6s);
  for (int tenth = 0; tenth < 80; ++tenth, play(100ms)) ASSERT_EQ(shards_of(2), 24) << tenth;
}

TEST_F(SliceThreadFaults, AServerWhoseSliceMessagesMissOneOwnerStaysReady) {
  lose_slice_messages([this](NodeId from, NodeId to) { return from == servers[0] && to == allocators[1]; });
  stall(0, 400ms, 6s);
  EXPECT_TRUE(s(1).server->ready(now) && s(2).server->ready(now));
  EXPECT_TRUE(s(0).server->ready(now));
}

TEST_F(SliceThreadFaults, ServersThatEachMissAnotherOwnerFillACapAndGoBackOnceThatIsMended) {
  a(0).allocator->submit(now, batch({put("acme", "10.0.0.1", 400 * kMbps)}), [](Instant, const auto&) {});
  bool is_mended = false;
  int detoured = 0;
  filter = [&](NodeId from, NodeId to, const wire::Envelope& message) {
    if (!message.has_slice()) return true;
    detoured += from.role == to.role ? 1 : 0;
    return is_mended || from.index != to.index;
  };
  for (int server = 0; server < 3; ++server) EXPECT_GT(flood(server, 4s), 0.9) << server;
  for (int server = 0; server < 3; ++server) EXPECT_TRUE(s(server).server->ready(now)) << server;
  is_mended = true;
  play(500ms);
  EXPECT_GT(std::exchange(detoured, 0), 0);
  for (int server = 0; server < 3; ++server) EXPECT_GT(flood(server, 2s), 0.9) << server;
  EXPECT_EQ(detoured, 0);
}

TEST_F(SliceThreadFaults, AllocatorsThatWereAllDeafStillRelieveOneThatIsDeafAgain) {
  a(0).allocator->submit(now, batch({put("acme", "10.0.0.1", 400 * kMbps)}), [](Instant, const auto&) {});
  for (int round = 0; round < 3; ++round) {
    hears_any = false;
    stall(round, 400ms, 5s);
    hears_any = true;
    unheard = std::ranges::max(allocators, {}, [this](NodeId replica) { return shards_of(replica.index); });
    EXPECT_GT(flood(round, 4s), 0.9) << round;
    EXPECT_EQ(shards_of(unheard->index), 0) << round;
  }
}

}  // namespace
}  // namespace tidegate::test
