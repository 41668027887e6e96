// What servers do while they can prove nothing.
#include "node/standing_policy.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

TEST_F(StandingPolicy, StopPassesNothing) {
  found_with(kStop);
  cut_everything();
  run(2s);
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);
  EXPECT_EQ(status().counters.outage_policy_time, 0s);
}

TEST_F(StandingPolicy, KnownIssueUnderStopSomeServerKeepsItsRoutes) {
  found_with(kStop);
  cut_everything();
  run(2s);
  const auto is_ready = [&](std::uint16_t i) { return s(i).server->status(now).ready; };
  known_issue::fails("stop-withdraws-every-route",
                     [&] { EXPECT_TRUE(is_ready(0) || is_ready(1) || is_ready(2)); });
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
