// Real threads and sockets. It also runs under the thread sanitizer.
#include "daemon/slice_threads.h"

#include <sys/resource.h>

#include <filesystem>
#include <random>
#include <set>
#include <thread>

#include "net/clock.h"
#include "session/session_story.h"

namespace tidegate {
namespace {

class RealSliceThreads : public SessionStory {
 protected:
  static constexpr std::uint32_t kCores = 3;
  static constexpr SliceThreadId kThreads = slice_threads_for(kCores);
  static constexpr ShardId kShards = 6;

  RealSliceThreads() : SessionStory({.count = kShards}) {
    trunk = open(allocator_id(0), [this](Instant, NodeId, const wire::Envelope&) { ++at_trunk; });
    for (std::size_t i = 0; i < servers.size(); ++i) {
      const NodeId id = server_id(static_cast<std::uint16_t>(i));
      ends.push_back(open(id, [this, i](Instant time, NodeId, const wire::Envelope& message) {
        servers[i].agent.receive(time, message.slice());
      }));
      ends.back()->set_address(allocator_id(0), trunk->address());
      trunk->set_address(id, ends.back()->address());
    }
    threads = SliceThreads::start(*trunk, service, kCores).value();
  }

  // A port that is free for TCP may be taken for UDP, so this tries until both are.
  std::unique_ptr<Transport> open(NodeId self, const Transport::Receiver& receiver) {
    for (int attempt = 0;; ++attempt) {
      auto opened = Transport::open(loop, {self, Endpoint::loopback(0), key_of('k')}, receiver);
      if (opened.ok() || attempt == 100) return std::move(opened).value();
    }
  }

  static Keyring key_of(char letter) { return Keyring::parse(std::string(32, letter)).value(); }

  void send(NodeId to, const wire::Envelope& message) override {
    ends[message.slice().server()]->send(to, message);
  }

  // Meanwhile it does all that the node's thread may do to the shards.
  bool run_until(const std::function<bool()>& done) {
    std::vector<Stranded> stranded;
    for (const Instant end = local_now() + 60s; local_now() < end;) {
      loop.run_once(local_now() + kStep);
      for (const auto& transport : ends) transport->deliver_waiting();
      trunk->deliver_waiting();
      now = local_now();
      if (now >= owner_lease.until) new_owner();
      service.move(now, random() % kShards, random() % kThreads);
      service.set_limits(now, 2 + random() % 1000, {.caps = kLimits.caps, .serial = random()});
      used_threads.insert(service.load(now, service.shards().shard_of(kCap)).thread);
      service.collect_stranded(stranded);
      for (ShardId each = 0; each < service.shards().count; ++each)
        std::ignore = service.take_needed_token_debt(each);
      std::ignore = threads->counters();
      pass(kStep);
      for (const auto& transport : ends) transport->flush();
      trunk->flush();
      if (done()) return true;
    }
    return false;
  }

  [[nodiscard]] bool moves_the_cap_to(std::size_t server) {
    for (std::size_t i = 0; i < servers.size(); ++i) servers[i].packet = i == server ? 40'000 : 0;
    return run_until([&] { return slice(server) > 0.5; });
  }

  EventLoop loop;
  std::unique_ptr<Transport> trunk;
  std::vector<std::unique_ptr<Transport>> ends;
  std::unique_ptr<SliceThreads> threads;
  std::mt19937 random{1};  // NOLINT(cert-msc51-cpp)
  std::set<SliceThreadId> used_threads;
  int at_trunk = 0;
};

TEST_F(RealSliceThreads, ShareACapWhileShardsMoveAndOwnersChange) {
  for (std::size_t round = 0; round < 12; ++round) {
    if (round % 4 == 3) new_owner();
    ASSERT_TRUE(moves_the_cap_to(round % servers.size())) << round;
  }
  EXPECT_TRUE(run_until([&] { return used_threads.size() == kThreads; }));
  EXPECT_LE(highest_sum, to_fraction(kLedgerLimit));
  EXPECT_EQ(at_trunk, 0);
}

TEST_F(RealSliceThreads, GoAheadOfServers) {
  bool may_raise = false;
  std::jthread([&] { may_raise = setpriority(PRIO_PROCESS, 0, -10) == 0; }).join();
  if (!may_raise) GTEST_SKIP() << "it takes privileges";
  const auto is_raised = [](const std::filesystem::directory_entry& task) {
    return getpriority(PRIO_PROCESS, std::stoi(task.path().filename())) <= -10;
  };
  EXPECT_TRUE(run_until([&] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/task"), is_raised) >=
           kThreads;
  }));
}

TEST_F(RealSliceThreads, FollowTheTrunksKeysAndAddresses) {
  ASSERT_TRUE(moves_the_cap_to(0));
  ends[1] = open(server_id(1), [this](Instant time, NodeId, const wire::Envelope& message) {
    servers[1].agent.receive(time, message.slice());
  });
  ends[1]->set_address(allocator_id(0), trunk->address());
  trunk->set_address(server_id(1), ends[1]->address());
  trunk->set_keys(key_of('n'));
  for (const auto& transport : ends) transport->set_keys(key_of('n'));
  EXPECT_TRUE(moves_the_cap_to(1));
}

TEST_F(RealSliceThreads, RefuseAnotherRegionsMessages) {
  trunk->set_stamper([](wire::Envelope& stamp) { stamp.set_region(1); });
  trunk->flush();
  for (const auto& transport : ends)
    transport->set_stamper([](wire::Envelope& stamp) { stamp.set_region(2); });
  ASSERT_TRUE(run_until([&] { return threads->counters().messages_received > 20; }));
  EXPECT_EQ(threads->counters().messages_sent, 0);
  for (const auto& transport : ends)
    transport->set_stamper([](wire::Envelope& stamp) { stamp.set_region(1); });
  EXPECT_TRUE(moves_the_cap_to(0));
}

}  // namespace
}  // namespace tidegate
