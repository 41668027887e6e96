// What servers do while they can prove nothing. The region has three, so K is 0.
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
    filter = [](NodeId from, NodeId to, const wire::Envelope&) {
      return from != allocator_id(2) && to != allocator_id(2);
    };
    run(2s);
    set_policy(kStop);
    filter = [](NodeId from, NodeId to, const wire::Envelope&) {
      const auto is_apart = [](NodeId node) { return node == server_id(0) || node == allocator_id(2); };
      return is_apart(from) == is_apart(to);
    };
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
  start({server_id(0)});
  run(4s);
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);
}

TEST_F(StandingPolicy, KnownIssueNorIfTheServerHasLostItsDisk) {
  leave_s0_with_a_replica_that_is_behind();
  s(0).records.clear();
  start({server_id(0)});
  run(4s);
  known_issue::fails("withdrawn-policy-comes-back", [&] { EXPECT_EQ(offer(kMember), 0); });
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
