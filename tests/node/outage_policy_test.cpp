// What servers do while they can prove nothing. The region has three, so K is 0.
#include <gmock/gmock.h>

#include <set>

#include "node/small_region.h"
#include "packet/header.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

using enum OutagePolicy;

constexpr std::uint64_t kCap = 12 * kMbps;
constexpr std::uint32_t kMember = 0x0a000001;
constexpr std::uint32_t kInNoGroup = 0x0a000002;

class StandingPolicy : public SmallRegion {
 protected:
  void found_with(OutagePolicy policy) {
    found();
    ASSERT_TRUE(save(put("acme", "10.0.0.1", kCap)).ok());
    set_policy(policy);
  }

  void set_policy(OutagePolicy policy) {
    wire::Command command;
    command.set_outage_policy(static_cast<std::uint32_t>(policy));
    a(0).allocator->submit(now, command, [](Instant, const auto& result) { EXPECT_TRUE(result.ok()); });
    run(1s);
  }

  // s0 has had the policy withdrawn, and a2 has not. Those two then hear only each other.
  void leave_s0_with_a_replica_that_is_behind() {
    found_with(kEvenShares);
    isolate({allocator_id(2)});
    run(2s);
    set_policy(kStop);
    isolate({server_id(0), allocator_id(2)});
  }

  void isolate(const std::set<NodeId>& side) {
    filter = [side](NodeId from, NodeId to, const wire::Envelope&) {
      return side.contains(from) == side.contains(to);
    };
  }

  // As if they had been too large for its record, which then holds only their version.
  void drop_s0s_last_changes() {
    std::string& record = s(0).records["policy"];
    record = record.substr(0, record.find('\n'));
  }

  void restart_s0_beside_a2() {
    isolate({server_id(0), allocator_id(2)});
    start({server_id(0)});
    run(4s);
  }

  void cut_everything() {
    filter = [](NodeId, NodeId, const wire::Envelope&) { return false; };
  }

  // The bits that pass when s0 is offered kCap for so long.
  std::uint64_t offer(std::uint32_t to, Duration span = 1s) {
    constexpr std::uint32_t kBits = kCap / (1s / kStep);
    const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(to), kBits / 8};
    std::uint64_t bits = 0;
    for (const Instant end = now + span; now < end; run(kStep)) {
      std::vector<Decision> decisions(1);
      s(0).server->admit(now, {&packet, 1}, decisions);
      s(0).server->release(now, decisions);
      s(0).server->sent(now);
      for (const Decision& decision : decisions) bits += passes(decision.verdict) ? kBits : 0;
    }
    return bits;
  }

  void expect_even_share() {
    const std::uint64_t bits = offer(kMember);
    EXPECT_LE(bits, kCap / 3);
    EXPECT_GE(bits, kCap / 3 * 9 / 10);
  }

  ServerStatus status() { return s(0).server->status(now); }
};

TEST_F(StandingPolicy, StopPassesNothing) {
  found_with(kStop);
  cut_everything();
  run(2s);
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);
  EXPECT_EQ(status().counters.outage_policy_time, 0s);
}

TEST_F(StandingPolicy, PassUncappedLosesNoneOfThatAndPassesNothingElse) {
  found_with(kPassUncapped);
  cut_everything();
  EXPECT_EQ(offer(kInNoGroup, 5s), 5 * kCap);
  EXPECT_EQ(offer(kMember), 0);
  EXPECT_TRUE(status().ready);
  EXPECT_EQ(status().policy_in_use, kPassUncapped);
  EXPECT_NEAR(to_seconds(status().counters.outage_policy_time), 5.1, 0.2);
}

TEST_F(StandingPolicy, EvenSharesFollowTheLeaseWithoutAGapAndEndWithTheNext) {
  found_with(kEvenShares);
  offer(kMember);
  cut_everything();
  for (int tenth = 0; tenth < 30; ++tenth) {
    offer(kMember, 100ms);
    ASSERT_TRUE(status().ready) << tenth;
  }
  expect_even_share();
  EXPECT_GE(offer(kInNoGroup), kCap);
  EXPECT_EQ(status().policy_in_use, kEvenShares);

  filter = nullptr;
  offer(kMember, 3s);
  EXPECT_EQ(status().policy_in_use, kStop);
  const Duration used = status().counters.outage_policy_time;
  EXPECT_GE(offer(kMember), kCap * 9 / 10);
  EXPECT_EQ(status().counters.outage_policy_time, used);
}

// Such flows have no slices, so nothing of theirs passes from the last token until the policy begins.
TEST_F(StandingPolicy, KnownIssueEvenSharesFollowTheTokensOfThinFlowsWithoutAGap) {
  found_with(kEvenShares);
  const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(kMember), 9000};
  const Instant start = now;
  Instant passed_at = now;
  Duration longest_gap{};
  for (; now < start + 4s; run(kStep)) {
    if (now == start + 2s) cut_everything();
    for (std::uint16_t i = 0; i < 3; ++i) {
      std::vector<Decision> decisions((now - start) % 10ms == 0ms ? 1 : 0);
      s(i).server->admit(now, {&packet, decisions.size()}, decisions);
      s(i).server->release(now, decisions);
      s(i).server->sent(now);
      if (std::ranges::any_of(decisions, passes, &Decision::verdict)) passed_at = now;
    }
    longest_gap = std::max(longest_gap, now - passed_at);
  }
  EXPECT_LE(longest_gap / 1ms, 800);
  known_issue::fails("pooled-flows-stop", [&] { EXPECT_LE(longest_gap / 1ms, 100); });
}

TEST_F(StandingPolicy, ABlockedCapStaysBlocked) {
  found_with(kEvenShares);
  wire::Command block = batch({put("acme", "10.0.0.1", kBlocked.bits_per_second)});
  block.set_rules(kPresentRules);
  a(0).allocator->submit(now, block, [](Instant, const auto& result) { EXPECT_EQ(result->message(), ""); });
  run(1s);
  cut_everything();
  EXPECT_EQ(offer(kMember, 3s), 0);
  EXPECT_EQ(status().policy_in_use, kEvenShares);
}

TEST_F(StandingPolicy, ReadinessNeverLapsesAsAnOutageBeginsOrEnds) {
  found_with(kPassUncapped);
  const auto lapses = [this] {
    Duration unready{};
    for (const Instant end = now + 3s; now < end; run(kStep)) unready += status().ready ? 0s : kStep;
    return unready / 1us;
  };
  cut_everything();
  EXPECT_EQ(lapses(), 0);
  filter = nullptr;
  EXPECT_EQ(lapses(), 0);

  kill({allocator_id(0), allocator_id(1), server_id(2)});
  EXPECT_EQ(lapses(), 0);
  start({allocator_id(0), allocator_id(1)});
  EXPECT_EQ(lapses(), 0);
}

TEST_F(StandingPolicy, AServerThatHearsOnlyOneReplicaOfASoundRegionIsNotReady) {
  found_with(kPassUncapped);
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    return (from != server_id(0) && to != server_id(0)) || from == allocator_id(0) || to == allocator_id(0);
  };
  run(1s);
  for (const Instant end = now + 3s; now < end; run(kStep)) ASSERT_FALSE(status().ready);
}

TEST_F(StandingPolicy, IsNotUsedForARestartAPauseOrAnOutageWithProof) {
  found_with(kEvenShares);
  start({server_id(0)});
  run(3s);
  s(0).frozen = true;
  run(3s);
  s(0).frozen = false;
  run(2s);
  kill(allocators);
  run(3s);
  EXPECT_EQ(status().lease_state, LeaseState::kHeadless);
  EXPECT_EQ(status().counters.outage_policy_time, 0s);
}

TEST_F(StandingPolicy, SurvivesRestartsOfTheRegionAndOfAServerInTheOutage) {
  snapshot_after_bytes = 1;
  found_with(kEvenShares);
  start(all);
  run(3s);
  kill({allocator_id(0), allocator_id(1), allocator_id(2), server_id(2)});
  run(2s);
  start({server_id(0)});
  run(4s);
  expect_even_share();
  EXPECT_TRUE(status().ready);
}

TEST_F(StandingPolicy, ThatWasWithdrawnDoesNotComeBackWithAnOlderTable) {
  leave_s0_with_a_replica_that_is_behind();
  drop_s0s_last_changes();
  start({server_id(0)});
  run(4s);
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);
}

TEST_F(StandingPolicy, NorIfTheServersRecordIsWhole) {
  leave_s0_with_a_replica_that_is_behind();
  restart_s0_beside_a2();
  EXPECT_EQ(offer(kMember), 0);
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);
}

TEST_F(StandingPolicy, NorIfTheServerHasLostItsDisk) {
  leave_s0_with_a_replica_that_is_behind();
  s(0).records.clear();
  for (int restart = 0; restart < 2; ++restart) {
    start({server_id(0)});
    run(4s);
    EXPECT_EQ(offer(kMember), 0);
  }
}

TEST_F(StandingPolicy, NorIfTheServerWasDownForAsLongAsItStood) {
  found_with(kStop);
  kill({server_id(0)});
  set_policy(kEvenShares);
  isolate({allocator_id(2)});
  run(2s);
  set_policy(kStop);
  start({server_id(0)});
  run(2s);
  restart_s0_beside_a2();
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
}

// Its disk and all that it reaches are as they would be if it had been off since the image was taken.
TEST_F(StandingPolicy, KnownIssueNorIfItsDiskIsFromWhenThePolicyStood) {
  found_with(kEvenShares);
  const auto image = s(0).records;
  isolate({allocator_id(2)});
  run(2s);
  set_policy(kStop);
  s(0).records = image;
  restart_s0_beside_a2();
  const std::uint64_t bits = offer(kMember);
  EXPECT_LE(bits, kCap / 3);
  known_issue::fails("withdrawn-policy-comes-back", [&] { EXPECT_EQ(bits, 0); });
}

TEST_F(StandingPolicy, NorOnAnEmptyDiskBesideAPeerThatMissedTheWithdrawal) {
  found_with(kEvenShares);
  isolate({server_id(1)});
  run(2s);
  set_policy(kStop);
  isolate({server_id(0), server_id(1)});
  s(0).records.clear();
  start({server_id(0)});
  run(4s);
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
}

TEST_F(StandingPolicy, NorOnAnOldDiskUnlessTheMachineHasRebooted) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  const auto image = s(0).records;
  isolate({allocator_id(2)});
  run(2s);
  s(0).is_full = true;
  set_policy(kStop);
  s(0).is_full = false;
  for (int restart = 0; restart < 2; ++restart) {
    s(0).records = image;
    restart_s0_beside_a2();
    EXPECT_EQ(offer(kMember), 0);
  }
}

TEST_F(StandingPolicy, IsFollowedOnAnEmptyOrBrokenDiskByTheMachinesMemory) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  kill({allocator_id(0), allocator_id(1), allocator_id(2), server_id(2)});
  for (const bool is_broken : {false, true}) {
    s(0).records.clear();
    s(0).is_full = is_broken;
    start({server_id(0)});
    run(4s);
    expect_even_share();
  }
}

TEST_F(StandingPolicy, IsFollowedOnItsOwnDiskByAReplicasTableThatLacksNothing) {
  found_with(kEvenShares);
  kill(all);
  start({allocator_id(2), server_id(0)});
  run(4s);
  expect_even_share();
}

TEST_F(StandingPolicy, UndoesNoChangeThatAServerHadAppliedBeforeItsRestart) {
  found_with(kEvenShares);
  isolate({allocator_id(2)});
  run(2s);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(200ms);
  drop_s0s_last_changes();
  restart_s0_beside_a2();
  ASSERT_LT(status().applied_version, a(0).allocator->applied_version());
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);

  s(0).server->set_override(now, {OverrideMode::kEvenShares, 1h});
  run(1s);
  expect_even_share();
}

// The replica's disk has the change, but does not say that it is stable.
TEST_F(StandingPolicy, IsFollowedAfterALossOfPowerJustAfterAChange) {
  found_with(kEvenShares);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(5ms);
  kill(all);
  for (int restart = 0; restart < 2; ++restart) {
    start({allocator_id(2), server_id(0)});
    run(4s);
    ASSERT_EQ(a(2).allocator->config().find("new"), nullptr);
    EXPECT_NEAR(offer(kInNoGroup), kCap / 3.0, kCap / 30.0);
    EXPECT_TRUE(status().ready);
  }
}

class PowerCutAfterALargeChange : public StandingPolicy {
 protected:
  void play(int groups) {
    found_with(kEvenShares);
    std::vector<wire::GroupChange> changes;
    for (int i = 1; i < groups; ++i)
      changes.push_back(put(fmt::format("new{}", i), fmt::format("10.1.{}.{}", i % 256, 1 + i / 256), kCap));
    a(0).allocator->submit(now, batch(changes),
                           [](Instant, const auto& result) { EXPECT_EQ(result->code(), 0); });
    run(20ms);
    kill(all);
    start({allocator_id(2), server_id(0)});
    run(4s);
    EXPECT_EQ(a(2).allocator->config().find("new1"), nullptr);
  }
};

TEST_F(PowerCutAfterALargeChange, EndsNoPolicy) {
  play(250);
  expect_even_share();
  EXPECT_NEAR(offer(0x0a010101), kCap / 3.0, kCap / 30.0);
}

TEST_F(PowerCutAfterALargeChange, KnownIssueNorIfTheDiskHasRoomOnlyForTheVersion) {
  s(0).room = 4000;
  play(250);
  EXPECT_LE(offer(0x0a010101), kCap / 3);
  known_issue::fails("power-cut-under-writes-ends-the-policy", [&] { EXPECT_GT(offer(kMember), 0); });
  start({allocator_id(0), allocator_id(1)});
  run(3s);
  EXPECT_EQ(status().lease_state, LeaseState::kLeased);
}

TEST_F(StandingPolicy, TakesNoChangeFromTheRecordOfAnotherRegion) {
  found_with(kEvenShares);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(200ms);
  const std::string record = s(0).records["policy"];
  kill(all);
  for (int server = 0; server < 3; ++server) s(server).records.clear();
  found_with(kEvenShares);
  isolate({server_id(0), allocator_id(2)});
  run(2s);  // Or a2 could still call its table current.
  s(0).records["policy"] = record;
  restart_s0_beside_a2();
  EXPECT_EQ(status().applied_version, a(2).allocator->applied_version());
}

// The next process finds a sound record from when the policy stood.
TEST_F(StandingPolicy, KnownIssueStaysWithdrawnOnADiskThatFailedMeanwhile) {
  found_with(kEvenShares);
  isolate({allocator_id(2)});
  run(2s);
  s(0).is_full = true;
  set_policy(kStop);
  s(0).is_full = false;
  restart_s0_beside_a2();
  const std::uint64_t bits = offer(kMember);
  EXPECT_LE(bits, kCap / 3);
  known_issue::fails("mended-disk-follows-withdrawn-policy", [&] { EXPECT_EQ(bits, 0); });
}

// The peer that comes first in the roster is as far behind as the replica.
TEST_F(StandingPolicy, IsFollowedByANewerTableThatOnlyOnePeerHas) {
  found_with(kEvenShares);
  isolate({allocator_id(2), server_id(1)});
  run(2s);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(200ms);
  drop_s0s_last_changes();
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    const auto [one, other] = std::minmax(from.index, to.index);
    if (from.role == to.role) return from.role == Role::kServer ? one == 0 : other < 2;
    return (from.role == Role::kServer ? from : to) == server_id(2)
               ? from != allocator_id(2) && to != allocator_id(2)
               : from == allocator_id(2) || to == allocator_id(2);
  };
  start({server_id(0)});
  run(4s);
  EXPECT_EQ(status().applied_version, a(0).allocator->applied_version());
  EXPECT_NEAR(offer(kInNoGroup), kCap / 3.0, kCap / 30.0);
}

class RemovedWhileCutOff : public StandingPolicy {
 protected:
  void SetUp() override {
    found_with(kEvenShares);
    isolate({server_id(0)});
    wire::Command command;
    command.mutable_server()->set_step(wire::ServerChange::MARK_STOPPED);
    a(0).allocator->submit(now, command, [](Instant, const auto&) {});
    run(6s);
    ASSERT_EQ(a(0).allocator->region().servers.size(), 2);
    ASSERT_TRUE(status().ready);
  }

  void expect_stopped() {
    EXPECT_EQ(offer(kMember), 0);
    EXPECT_EQ(offer(kInNoGroup), 0);
    EXPECT_FALSE(status().ready);
  }
};

TEST_F(RemovedWhileCutOff, AServerStopsOnceItReachesAReplicaAndIsNamedWhileItRuns) {
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    return from.role == Role::kAllocator || to.role == Role::kAllocator;
  };
  run(1s);
  expect_stopped();
  EXPECT_THAT(a(1).allocator->problems(now), testing::ElementsAre(testing::EndsWith(": s0")));
  EXPECT_THAT(a(1).allocator->introduced(),
              testing::Contains(ReplicaEntry{server_id(0), small_region().servers[0].address}));
  kill({server_id(0)});
  run(3s);
  EXPECT_THAT(a(1).allocator->problems(now), testing::IsEmpty());
}

TEST_F(RemovedWhileCutOff, OrOnlyAPeer) {
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    return from.role == to.role || (from != server_id(0) && to != server_id(0));
  };
  run(1s);
  expect_stopped();
}

// A server that has restarted with a new file has the addresses of its roster, and those that it is told.
TEST_F(RemovedWhileCutOff, OrOnlyPeersThatHaveRestarted) {
  start({server_id(1), server_id(2)});
  run(3s);
  filter = [this](NodeId from, NodeId to, const wire::Envelope&) {
    if (from != server_id(0) && to != server_id(0)) return true;
    if (from.role != to.role) return false;
    const ServerNode& sender = *hosts.at(from).server;
    return std::ranges::count(sender.region().servers, to, &RosterEntry::id) > 0 ||
           std::ranges::count(sender.introduced(), to, &ReplicaEntry::id) > 0;
  };
  run(2s);
  expect_stopped();
}

TEST_F(StandingPolicy, OfARegionThatIsCreatedAnewHoldsThoughTheOldOneWithdrewItLater) {
  found_with(kEvenShares);
  set_policy(kStop);
  kill(all);
  found_with(kEvenShares);
  cut_everything();
  run(2s);
  expect_even_share();
}

TEST_F(StandingPolicy, AServerWhosePeersHearTheAllocatorsForwardsButIsNotReady) {
  found_with(kEvenShares);
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    return from.role == to.role || (from != server_id(0) && to != server_id(0));
  };
  run(2s);
  expect_even_share();
  for (const Instant end = now + 3s; now < end; run(kStep)) ASSERT_FALSE(status().ready);
}

}  // namespace
}  // namespace tidegate::test
