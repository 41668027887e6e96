#include <algorithm>

#include "consensus/fixture.h"
#include "consensus/snapshots/backup.h"

namespace tidegate::consensus {
namespace {

using testing::HasSubstr;
using Message = wire::ConsensusMessage;
using ReplicaTest = WorldTest;

TEST_F(ReplicaTest, AnyReplicaWritesAndReads) {
  for (const int replicas : {1, 3, 5}) {
    World& world = begin({.replicas = replicas});
    for (int i = 0; i < replicas; ++i) {
      EXPECT_TRUE(writes(i));
      EXPECT_TRUE(world.succeeds(world.read((i + 1) % replicas)));
    }
    EXPECT_EQ(world.history().size(), 1 + replicas);
  }
}

TEST_F(ReplicaTest, WaitsForAnOrderToBootstrap) {
  World& world = begin();
  for (int i = 0; i < 3; ++i) world.kill(a(i));
  for (int i = 0; i < 3; ++i) restart_on(i, {});
  world.run_for(5s);
  EXPECT_EQ(world.leader(), std::nullopt);
  EXPECT_THAT(world.replica(0).status().problem, HasSubstr("the data directory is empty"));
}

TEST_F(ReplicaTest, EveryReplicaAppliesAChangeWithoutWaitingForABeat) {
  World& world = begin();
  ASSERT_TRUE(writes(leader));
  world.run_for(1ms);
  EXPECT_EQ(world.machine(first).commands(), world.history());
  EXPECT_EQ(world.machine(second).commands(), world.history());
}

TEST_F(ReplicaTest, HeavyCommandsKeepTheirOrderAcrossSnapshotsAndRestarts) {
  World& world = begin({.snapshot_after_bytes = 500});
  std::vector<World::Outcome> outcomes;
  for (int round = 0; round < 40; ++round) {
    for (int i = 0; i < 6; ++i)
      outcomes.push_back(
          world.submit(leader, absl::StrCat(i % 2 == 0 ? "#light " : "#heavy ", round, " ", i)));
    world.run_for(25ms);
    if (round % 10 == 3) world.kill(a(first));
    if (round % 10 == 7) world.start(a(first));
  }
  for (const World::Outcome& outcome : outcomes) EXPECT_TRUE(world.succeeds(outcome));
  world.run_for(3s);
  EXPECT_EQ(world.leader(), leader);
  EXPECT_GT(world.replica(leader).status().snapshot_index, 0);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(world.machine(i).commands(), world.history());
}

TEST_F(ReplicaTest, SharesSyncsAmongManyChanges) {
  World& world = begin({.disk_time = 5ms});
  std::vector<World::Outcome> outcomes;
  for (int millisecond = 0; millisecond < 500; ++millisecond) {
    for (int i = 0; i < 20; ++i) outcomes.push_back(world.submit(i % 3));
    world.run_for(1ms);
  }
  world.run_for(50ms);
  EXPECT_TRUE(
      std::ranges::all_of(outcomes, [](const auto& outcome) { return *outcome == absl::OkStatus(); }));
}

TEST_F(ReplicaTest, FailsOverQuickly) {
  std::vector<Duration> times;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    World& world = begin({.seed = seed});
    world.run_for(Duration(world.random()() % 20'000'000));
    world.kill(a(leader));
    const Instant killed_at = world.now();
    ASSERT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 2s));
    times.push_back(world.now() - killed_at);
    EXPECT_TRUE(writes(first));
  }
  std::ranges::sort(times);
  std::cout << "failover: median " << times[100] / 1ms << " ms, 99th percentile " << times[197] / 1ms
            << " ms, worst " << times.back() / 1ms << " ms\n";
  EXPECT_LT(times[100], 150ms);
  EXPECT_LT(times.back(), 500ms);
}

TEST_F(ReplicaTest, KeepsItsLeaderOverDistanceAndThroughShortStalls) {
  World& world = begin({.delay = 25ms, .jitter = 5ms, .loss = 0.01});
  const Term term = world.replica(leader).status().term;
  for (int i = 0; i < 300; ++i) {
    world.pause(a(i % 3), 50ms);
    world.submit(i % 3);
    world.run_for(200ms);
  }
  EXPECT_EQ(world.replica(leader).status().term, term);
}

TEST_F(ReplicaTest, ALeaderOnALossyLinkGivesWayButNotToALossyFollower) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    World& world = begin({.seed = seed});
    world.run_for(1s);
    int lossy = first;
    world.filter = [&](NodeId from, NodeId to, const Message&) {
      return (from != a(lossy) && to != a(lossy)) || world.random()() % 2 == 0;
    };
    world.run_for(2s);
    EXPECT_EQ(world.leader(), leader) << seed;
    lossy = leader;
    EXPECT_TRUE(world.run_until([&] { return world.leader().value_or(leader) != leader; }, 1500ms)) << seed;
  }
}

TEST_F(ReplicaTest, AFollowerThatReturnsDoesNotDeposeTheLeader) {
  World& world = begin();
  const Term term = world.replica(leader).status().term;
  world.isolate(a(first));
  world.run_for(3s);
  world.heal();
  EXPECT_TRUE(writes(first));
  restart_on(second, world.disk(second));
  EXPECT_TRUE(becomes_current(second, 100ms));
  EXPECT_EQ(world.replica(leader).status().term, term);
}

TEST_F(ReplicaTest, ElectsAndWritesWhenEveryDiskIsSlow) {
  World& world = begin();
  world.options().disk_time = 250ms;
  EXPECT_TRUE(writes(first, 3));
  EXPECT_EQ(world.leader(), leader);
  world.kill(a(leader));
  ASSERT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 20s));
  EXPECT_TRUE(writes(first));
}

TEST_F(ReplicaTest, ALoneCandidateWinsItsFirstVoteThoughDisksAreSlow) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    World& world = begin({.seed = seed});
    world.run_for(100ms);  // The only candidate must not lack an entry that is still on its way.
    world.options().disk_time = 290ms;
    world.filter = [&](NodeId from, NodeId, const Message& message) {
      return !message.has_vote() || from == a(first);
    };
    const auto term = world.replica(first).status().term;
    world.kill(a(leader));
    ASSERT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 20s)) << seed;
    EXPECT_EQ(world.replica(first).status().term, term + 1) << seed;
  }
}

// Each write takes from 290 to 580 ms, and one may be under way as the leader dies.
TEST_F(ReplicaTest, ReplacesALeaderWithinTwoSecondsAndOneTermOnSlowDisks) {
  for (const int replicas : {3, 5}) {
    Duration sum{};
    Duration worst{};
    for (std::uint64_t seed = 1; seed <= 100; ++seed) {
      World& world = begin({.seed = seed, .replicas = replicas});
      world.options().disk_time = 290ms;
      if (seed % 2 == 0) std::ignore = world.submit(first);
      world.run_for(seed * 3ms);
      const auto term = world.replica(first).status().term;
      world.kill(a(leader));
      const Instant killed_at = world.now();
      ASSERT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 2s)) << seed;
      sum += world.now() - killed_at;
      worst = std::max(worst, world.now() - killed_at);
      EXPECT_TRUE(writes(first)) << seed;
      EXPECT_EQ(world.replica(first).status().term, term + 1) << seed;
    }
    std::cout << replicas << " replicas: mean " << sum / 100ms << " ms, worst " << worst / 1ms << " ms\n";
  }
}

TEST_F(ReplicaTest, ACandidateWaitsForAVoterWhoseDiskIsSlowerThanItsOwn) {
  World& world = begin();
  const auto term = world.replica(first).status().term;
  world.set_disk_fault(second, World::DiskFault::kStuck);
  world.kill(a(leader));
  world.run_for(2s);
  world.set_disk_fault(second, World::DiskFault::kNone);
  ASSERT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 200ms));
  EXPECT_EQ(world.replica(first).status().term, term + 1);
}

TEST_F(ReplicaTest, ElectsSoonAfterASpellOfFailedVotes) {
  Duration worst{};
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    World& world = begin({.seed = seed});
    world.filter = [](NodeId, NodeId, const Message& message) {
      return !message.has_vote() || message.vote().pre_vote();
    };
    world.kill(a(leader));
    world.run_for(10s);
    world.filter = nullptr;
    const Instant healed_at = world.now();
    ASSERT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 10s));
    worst = std::max(worst, world.now() - healed_at);
  }
  std::cout << "worst: " << worst / 1ms << " ms\n";
  EXPECT_LT(worst, 500ms);
}

TEST_F(ReplicaTest, ElectsOverSlowLinks) {
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    World& world = begin({.seed = seed, .replicas = seed % 2 == 0 ? 3 : 5});
    world.options().delay = 300ms;
    world.kill(a(leader));
    ASSERT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 12s)) << seed;
  }
}

TEST_F(ReplicaTest, ALeaderWithABadDiskStepsDownAndRecovers) {
  for (const auto fault : {World::DiskFault::kStuck, World::DiskFault::kFull}) {
    World& world = begin();
    world.set_disk_fault(leader, fault);
    EXPECT_TRUE(writes(first));
    EXPECT_TRUE(world.run_until([&] { return world.leader().value_or(leader) != leader; }, 600ms));
    EXPECT_TRUE(writes(first));
    world.run_for(1s);
    EXPECT_THAT(world.replica(leader).status().problem, HasSubstr("the disk"));

    world.set_disk_fault(leader, World::DiskFault::kNone);
    world.run_for(500ms);
    EXPECT_EQ(world.replica(leader).status().problem, "");
    world.kill(a(first));
    EXPECT_TRUE(writes(leader));
  }
}

TEST_F(ReplicaTest, AcknowledgesNothingWhileMostDisksAreFull) {
  World& world = begin();
  world.set_disk_fault(leader, World::DiskFault::kFull);
  world.set_disk_fault(first, World::DiskFault::kFull);
  const World::Outcome outcome = world.submit(leader);
  EXPECT_FALSE(world.succeeds(outcome));
  EXPECT_THAT(outcome->value().ToString(), HasSubstr("the disk is full"));
  EXPECT_EQ(world.history().size(), 1);
}

TEST_F(ReplicaTest, HandsOverOnAPlannedStop) {
  World& world = begin();
  const World::Outcome in_flight = world.submit(first);
  world.replica(leader).retire(world.now());
  world.read(leader);
  ASSERT_TRUE(world.run_until([&] { return world.replica(leader).can_stop(); }, 20ms));
  world.kill(a(leader));
  EXPECT_TRUE(world.leader().has_value());
  EXPECT_TRUE(world.succeeds(in_flight));
}

TEST_F(ReplicaTest, PrefersASuccessorWhoseStateIsCurrent) {
  for (const bool planned : {false, true}) {
    for (const int offset : {1, 2}) {
      World& world = begin();
      const int loading = (leader + offset) % 3;
      world.filter = [&](NodeId, NodeId to, const Message& message) {
        return to != a(loading) || !message.has_read_answer();
      };
      restart_on(loading, world.disk(loading));
      world.run_for(200ms);
      if (planned) {
        world.replica(leader).retire(world.now());
        world.run_for(50ms);
      }
      world.kill(a(leader));
      world.run_for(200ms);
      EXPECT_EQ(world.leader(), 3 - leader - loading);
    }
  }
}

TEST_F(ReplicaTest, AppliesOnceWhatItForwardsManyTimes) {
  World& world = begin();
  int forwards = 0;
  world.filter = [&](NodeId, NodeId to, const Message& message) {
    forwards += static_cast<int>(message.has_forward());
    return to != a(first) || !message.has_append();
  };
  const World::Outcome outcome = world.submit(first);
  world.run_for(500ms);
  EXPECT_GT(forwards, 2);
  world.kill(a(leader));
  world.run_for(500ms);
  world.filter = nullptr;
  EXPECT_TRUE(world.succeeds(outcome));
  world.run_for(1s);
  EXPECT_EQ(world.history().size(), 2);
}

TEST_F(ReplicaTest, SendsTheNextLeaderWhatTheLastOneLost) {
  World& world = begin();
  world.kill(a(leader));
  EXPECT_TRUE(writes(first));
}

TEST_F(ReplicaTest, ACutOffLeaderServesNoRead) {
  World& world = begin();
  world.isolate(a(leader));
  const World::Outcome outcome = world.read(leader);
  EXPECT_TRUE(writes(first));
  EXPECT_FALSE(world.succeeds(outcome));
  EXPECT_THAT(outcome->value().ToString(), HasSubstr("no leader is in reach"));
}

TEST_F(ReplicaTest, TakesLargeCommandsUpToItsLimit) {
  World& world = begin();
  EXPECT_TRUE(writes(first, 3, std::string(kMaxCommandBytes - 8, '#')));
  const World::Outcome outcome = world.submit(first, std::string(kMaxCommandBytes, '#'));
  EXPECT_FALSE(world.succeeds(outcome));
  EXPECT_TRUE(absl::IsInvalidArgument(outcome->value()));
}

TEST_F(ReplicaTest, CompactsItsLogAndSendsASnapshotInChunks) {
  World& world = begin({.snapshot_after_bytes = 4000});
  world.kill(a(first));
  ASSERT_TRUE(writes(leader, 500, std::string(20, '#')));
  EXPECT_LT(world.disk(leader).entries.size(), 150);

  int chunks = 0;
  world.filter = [&](NodeId, NodeId, const Message& message) {
    return !message.has_snapshot_chunk() || ++chunks != 5;
  };
  world.start(a(first));
  ASSERT_TRUE(becomes_current(first, 1s));
  EXPECT_GT(chunks, 20);
  EXPECT_EQ(world.machine(first).commands(), world.history());
}

TEST_F(ReplicaTest, AMajorityHasAppliedAChangeByTheTimeThatItIsAcknowledged) {
  for (const int replicas : {3, 5}) {
    for (const bool through_follower : {false, true}) {
      World& world = begin({.replicas = replicas, .jitter = 5ms});
      world.kill(a(second));
      const int asked = through_follower ? first : leader;
      // Only the replica that was asked hears that the change is stable, until a heartbeat says so again.
      const std::uint64_t before = world.replica(leader).status().applied_index;
      const Instant deaf_until = world.now() + 80ms;
      world.filter = [&](NodeId, NodeId to, const Message& message) {
        const std::uint64_t stable =
            std::max(message.heartbeat().stable().index(), message.append().stable());
        return to == a(asked) || stable <= before || world.now() >= deaf_until;
      };
      ASSERT_TRUE(writes(asked));
      world.filter = nullptr;
      int knowing = 0;
      for (int i = 0; i < replicas; ++i) {
        if (i != second && world.machine(i).commands() == world.history()) ++knowing;
      }
      EXPECT_GT(2 * knowing, replicas) << world.describe();
    }
  }
}

TEST_F(ReplicaTest, AnIllPlacedLeaderMakesWayButSeldom) {
  World& world = begin();
  world.run_for(2s);
  ASSERT_EQ(world.leader(), leader);
  world.replica(second).set_well_placed(true);
  ASSERT_TRUE(world.run_until([&] { return world.leader() == second; }, 400ms));

  // As under a load that follows the lead.
  const std::uint64_t before = world.replica(first).status().leader_changes;
  for (Duration passed = 0s; passed < 9s; passed += 10ms) {
    for (int i = 0; i < 3; ++i) world.replica(i).set_well_placed(!world.replica(i).is_leader());
    world.run_for(10ms);
  }
  EXPECT_LE(world.replica(first).status().leader_changes - before, 2);
}

TEST_F(ReplicaTest, AReplicaThatStaysIllPlacedMakesWayEachTime) {
  World& world = begin();
  world.replica(second).set_well_placed(true);
  ASSERT_TRUE(world.run_until([&] { return world.leader() == second; }, 400ms));
  world.filter = [&](NodeId from, NodeId, const Message& message) {
    return from != a(first) || !message.has_vote();
  };
  world.pause(a(second), 1s);
  ASSERT_TRUE(world.run_until([&] { return world.replica(leader).is_leader(); }, 900ms));
  EXPECT_TRUE(world.run_until([&] { return !world.replica(leader).is_leader(); }, 2s));
}

TEST_F(ReplicaTest, ADeafLeaderIsReplacedAsSoonAsItStepsDown) {
  World& world = begin();
  world.run_for(1s);
  for (const int follower : {first, second}) world.cut(a(follower), a(leader));
  ASSERT_TRUE(world.run_until([&] { return !world.replica(leader).is_leader(); }, 1s));
  EXPECT_TRUE(world.run_until([&] { return world.leader().has_value(); }, 20ms));
}

TEST_F(ReplicaTest, ALeaderDoesNotMakeWayOnOldNewsOfAFollower) {
  World& world = begin();
  for (int i = 0; i < 3; ++i) world.replica(i).set_well_placed(true);
  world.run_for(2s);
  world.isolate(a(second));
  world.run_for(100ms);
  for (const int replica : {leader, first}) world.replica(replica).set_well_placed(false);
  EXPECT_FALSE(world.run_until([&] { return world.leader() != leader; }, 2s));
}

TEST_F(ReplicaTest, AnIllPlacedLeaderStepsDownIfItsHandOverIsLost) {
  World& world = begin();
  world.filter = [](NodeId, NodeId, const Message& message) { return !message.has_timeout_now(); };
  world.replica(first).set_well_placed(true);
  world.replica(second).set_well_placed(true);
  EXPECT_TRUE(world.run_until([&] { return world.leader().value_or(leader) != leader; }, 500ms));
  EXPECT_TRUE(writes(leader));
}

TEST_F(ReplicaTest, MakesAFreshBackupThatShowsAnyDamage) {
  World& world = begin();
  ASSERT_TRUE(writes(leader, 3));
  std::optional<absl::StatusOr<std::string>> backup;
  world.replica(first).backup(world.now(), [&](Instant, auto bytes) { backup = std::move(bytes); });
  world.read(first);
  ASSERT_TRUE(world.run_until([&] { return backup.has_value(); }, 1s));

  const std::string bytes = backup->value();
  EXPECT_EQ(open_backup(bytes).value(), absl::StrJoin(world.history(), "\n"));
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    std::string damaged = bytes;
    damaged[i] ^= 1;
    EXPECT_FALSE(open_backup(damaged).ok()) << i;
    EXPECT_FALSE(open_backup(bytes.substr(0, i)).ok()) << i;
  }
}

}  // namespace
}  // namespace tidegate::consensus
