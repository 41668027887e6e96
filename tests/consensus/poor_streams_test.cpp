// Paths on which datagrams pass, while streams are slow or stuck.
#include "consensus/fixture.h"

namespace tidegate::consensus {
namespace {

using Message = wire::ConsensusMessage;

class PoorStreams : public WorldTest {
 protected:
  // The first follower misses ten megabytes, and returns on a path that carries them in 25 s.
  void expect_catching_up_at_the_paths_rate(std::size_t snapshot_after_bytes, std::size_t command_bytes) {
    constexpr std::size_t kMissed = 10'000'000;
    World& world = begin({.snapshot_after_bytes = snapshot_after_bytes});
    world.kill(a(first));
    ASSERT_TRUE(writes(leader, static_cast<int>(kMissed / command_bytes), std::string(command_bytes, '#')));
    world.run_for(1s);
    world.options().delay = 20ms;
    world.options().stream_rate = 400'000;
    std::size_t bytes = 0;
    world.filter = [&](NodeId, NodeId to, const Message& message) {
      if (to == a(first) && is_streamed(message)) bytes += message.ByteSizeLong();
      return true;
    };
    world.start(a(first));
    EXPECT_TRUE(becomes_current(first, 30s));
    EXPECT_LT(bytes, kMissed * 11 / 10);
    world.filter = nullptr;
  }
};

TEST_F(PoorStreams, ASnapshotTakesTheTimeThatThePathNeeds) {
  expect_catching_up_at_the_paths_rate(1'000'000, 500'000);
}

TEST_F(PoorStreams, SoDoesALog) {
  expect_catching_up_at_the_paths_rate(100'000'000, 500'000);
  expect_catching_up_at_the_paths_rate(100'000'000, 20'000);
}

TEST_F(PoorStreams, ASnapshotGoesOnWhereItWasAfterTheSenderHasForgottenIt) {
  World& world = begin({.snapshot_after_bytes = 4000});
  world.kill(a(first));
  ASSERT_TRUE(writes(leader, 500, std::string(20, '#')));
  int chunks = 0;
  int from_the_start = 0;
  Instant silent_until = kNever;
  world.filter = [&](NodeId, NodeId, const Message& message) {
    if (message.has_catch_up_ask()) return false;  // So the leader is the only source.
    if (!message.snapshot_chunk().data().empty()) {
      from_the_start += message.snapshot_chunk().offset() == 0 ? 1 : 0;
      if (++chunks == 8) silent_until = world.now() + 3s;
    }
    return !message.has_snapshot_pull() || chunks < 8 || world.now() >= silent_until;
  };
  world.start(a(first));
  EXPECT_TRUE(becomes_current(first, 4s));
  EXPECT_EQ(from_the_start, 1);
}

// A firewall drops every stream, and a wrong MTU those with large messages.
TEST_F(PoorStreams, ALeaderWhoseAppendsDoNotArriveIsReplaced) {
  for (const int replicas : {3, 5}) {
    for (const std::size_t longest : {0, 1500}) {
      World& world = begin({.replicas = replicas});
      world.filter = [&](NodeId from, NodeId to, const Message& message) {
        return (from != a(leader) && to != a(leader)) || !is_streamed(message) ||
               message.ByteSizeLong() <= longest;
      };
      world.submit(leader, std::string(20'000, '#'));
      world.run_for(1500ms);
      EXPECT_NE(world.leader().value_or(leader), leader);
      EXPECT_TRUE(writes(first, 1, std::string(20'000, '#')));

      world.run_for(5s);
      EXPECT_TRUE(writes(second));
      for (const MemberStatus& member : world.replica(first).status().members)
        EXPECT_EQ(member.healthy, member.id != a(leader)) << to_string(member.id);
      world.filter = nullptr;
    }
  }
}

// The starved are no majority, but neither are the leader and the one follower that it can feed.
TEST_F(PoorStreams, OnlyTheFirstWriteWaitsWhileALeaderOfFiveFeedsOneFollower) {
  World& world = begin({.replicas = 5});
  const auto is_cut = [&](NodeId one, NodeId other) {
    return one == a(leader) && (other == a((leader + 1) % 5) || other == a((leader + 2) % 5));
  };
  world.filter = [&](NodeId from, NodeId to, const Message& message) {
    return !is_streamed(message) || !(is_cut(from, to) || is_cut(to, from));
  };
  world.kill(a((leader + 3) % 5));
  int slow = 0;
  for (const Instant end = world.now() + 150s; world.now() < end; world.run_for(1s)) {
    const Instant start = world.now();
    slow += !writes(leader) || world.now() > start + 500ms ? 1 : 0;
  }
  world.filter = nullptr;
  EXPECT_LE(slow, 1);
}

TEST_F(PoorStreams, ALeaderOfFiveSavesChangesIfOneFollowerIsDownAndTwoAreStarved) {
  for (const int missed : {0, 5}) {
    for (int down = 1; down < 5; ++down) {
      SCOPED_TRACE(testing::Message() << missed << " writes missed, follower " << down << " down");
      World& world = begin({.replicas = 5});
      const auto follower = [&](int turn) { return (leader + 1 + (down - 1 + turn) % 4) % 5; };
      const auto is_cut = [&](NodeId one, NodeId other) {
        return one == a(leader) && (other == a(follower(1)) || other == a(follower(2)));
      };
      world.filter = [&](NodeId from, NodeId to, const Message& message) {
        return !is_streamed(message) || !(is_cut(from, to) || is_cut(to, from));
      };
      EXPECT_TRUE(writes(leader, missed));
      world.run_for(3s);
      EXPECT_EQ(world.leader(), leader);

      world.kill(a(follower(0)));
      if (missed > 0) {  // Followers that are behind are given longer.
        world.submit(leader);
        world.run_for(5s);
      }
      for (const int replica : {leader, follower(1), follower(2), follower(3)})
        EXPECT_TRUE(writes(replica, 1, std::string(20'000, '#')));
      world.run_for(70s);
      EXPECT_TRUE(writes(leader));
      world.filter = nullptr;
    }
  }
}

// The two missed ten megabytes, which the path through the fourth replica carries in 25 s for each.
TEST_F(PoorStreams, ALeaderOfFiveFeedsStarvedFollowersThatAreFarBehindAtTheRateOfTheDetour) {
  for (const std::size_t snapshot_after_bytes : {1'000'000, 100'000'000}) {
    for (const int rate : {0, 400'000}) {
      SCOPED_TRACE(testing::Message() << "snapshot after " << snapshot_after_bytes << ", rate " << rate);
      World& world = begin({.replicas = 5, .snapshot_after_bytes = snapshot_after_bytes});
      const auto is_cut = [&](NodeId one, NodeId other) {
        return one == a(leader) && (other == a(first) || other == a(second));
      };
      std::size_t bytes = 0;
      world.filter = [&](NodeId from, NodeId to, const Message& message) {
        if (!is_streamed(message)) return true;
        if (is_cut(from, to) || is_cut(to, from)) return false;
        if (to == a(first)) bytes += message.ByteSizeLong();
        return true;
      };
      ASSERT_TRUE(writes(leader, 20, std::string(500'000, '#')));
      world.run_for(1s);
      world.options().stream_rate = rate;
      world.kill(a((leader + 3) % 5));
      world.submit(leader);
      world.run_for(rate == 0 ? 8s : 70s);
      EXPECT_TRUE(writes(leader));
      EXPECT_LT(bytes, 12'000'000);
      world.filter = nullptr;
    }
  }
}

TEST_F(PoorStreams, ALeaderOfFiveStaysIfOneFollowerIsDownAndTwoAreCatchingUp) {
  for (const std::size_t snapshot_after_bytes : {1'000'000, 100'000'000}) {
    World& world = begin({.replicas = 5, .snapshot_after_bytes = snapshot_after_bytes});
    const Term term = world.replica(leader).status().term;
    for (const int follower : {first, second}) world.kill(a(follower));
    ASSERT_TRUE(writes(leader, 20, std::string(500'000, '#')));
    world.run_for(1s);
    world.options().stream_rate = 400'000;
    for (const int follower : {first, second}) world.start(a(follower));
    world.run_for(1s);
    world.kill(a((leader + 3) % 5));
    std::size_t bytes = 0;
    world.filter = [&](NodeId, NodeId to, const Message& message) {
      if (to == a(first) && is_streamed(message)) bytes += message.ByteSizeLong();
      return true;
    };
    world.submit(leader);
    EXPECT_TRUE(becomes_current(first, 30s));
    EXPECT_LT(bytes, 11'000'000);
    world.filter = nullptr;
    EXPECT_TRUE(writes(leader));
    EXPECT_EQ(world.replica(leader).status().term, term);
  }
}

// As behind a wrong MTU between two zones, with the third one down.
TEST_F(PoorStreams, ALeaderOfFiveStillAnswersReadsIfNobodyCanFeedTheStarved) {
  World& world = begin({.replicas = 5});
  const auto is_beyond = [&](NodeId node) { return node == a(first) || node == a(second); };
  world.filter = [&](NodeId from, NodeId to, const Message& message) {
    return !is_streamed(message) || is_beyond(from) == is_beyond(to);
  };
  world.kill(a((leader + 3) % 5));
  world.submit(leader, std::string(20'000, '#'));
  for (int i = 0; i < 20; ++i) {
    world.run_for(400ms);
    ASSERT_TRUE(world.succeeds(world.read(leader))) << i;
  }
  world.filter = nullptr;
}

TEST_F(PoorStreams, ALeaderStaysIfItsAppendsWaitForDisksOrAreMerelySlow) {
  World& world = begin();
  const Term term = world.replica(leader).status().term;
  for (const int follower : {first, second}) world.set_disk_fault(follower, World::DiskFault::kStuck);
  world.submit(leader);
  world.run_for(5s);
  for (const int follower : {first, second}) world.set_disk_fault(follower, World::DiskFault::kNone);

  world.options().stream_rate = 400'000;
  EXPECT_TRUE(writes(leader, 3, std::string(1'000'000, '#')));
  EXPECT_EQ(world.replica(leader).status().term, term);
}

}  // namespace
}  // namespace tidegate::consensus
