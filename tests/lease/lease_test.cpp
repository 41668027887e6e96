#include <gtest/gtest.h>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

constexpr NodeId kA0 = allocator_id(0);
constexpr NodeId kA1 = allocator_id(1);
constexpr NodeId kA2 = allocator_id(2);
constexpr NodeId kS0 = server_id(0);

class Lease : public testing::Test {
 protected:
  Lease() { fleet.run(2s); }

  Duration until_s0_is(LeaseState lease_state) {
    return fleet.run_until([&] { return fleet.lease_state(0) == lease_state; });
  }

  Fleet fleet{{}};
};

TEST_F(Lease, ARestartedServerWaitsASecondAndGetsANewIdentity) {
  const std::uint64_t before = fleet.server(0).terms().lease;
  fleet.start(kS0);
  const Duration wait = until_s0_is(LeaseState::kLeased);
  EXPECT_GE(wait, 1s);
  EXPECT_LT(wait, 1s + kHeartbeatGap);
  EXPECT_NE(fleet.server(0).terms().lease, before);
}

TEST_F(Lease, ALeaseThatRanOutDuringAPauseDoesNotResume) {
  const std::uint64_t before = fleet.server(0).terms().lease;
  fleet.pause(kS0, kLeaseLength + 10ms);
  fleet.run(kLeaseLength + 10ms);
  EXPECT_LT(until_s0_is(LeaseState::kLeased), 2 * kHurriedGap);
  EXPECT_NE(fleet.server(0).terms().lease, before);
}

// It runs for just long enough to send a heartbeat, and reads the answers in its next turn.
TEST_F(Lease, OutlastsTurnsThatAreOverHalfItsLengthApart) {
  for (int turn = 0; turn < 20; ++turn) {
    const Duration wait = turn == 0 ? 2 * kHeartbeatGap : kLeaseLength * 5 / 8;
    fleet.pause(kS0, wait);
    fleet.run(wait + fleet.network.delay);
  }
  fleet.run(kLeaseLength);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kLeased);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(Lease, DoesNotGoOnOnceItsServerMayHavePledged) {
  for (const Duration wait : {100ms, 250ms, 370ms}) {
    fleet.pause(kS0, wait);
    fleet.run(wait + fleet.network.delay);
  }
  fleet.run(1s);
  EXPECT_GT(fleet.server(0).leases_won(), 1);
}

TEST_F(Lease, SurvivesFivePercentLossAndASlowPathWithOneReplicaDead) {
  fleet.network = {.delay = 25ms, .loss = 0.05};
  fleet.kill(kA2);
  const Ballot ballot = fleet.owner_lease(0).ballot;
  fleet.run_until([&] { return !fleet.is_vouched(0); }, 1200s);
  EXPECT_TRUE(fleet.is_vouched(0));
  EXPECT_EQ(fleet.owner_lease(0).ballot, ballot);
  for (std::uint16_t server = 0; server < 4; ++server) EXPECT_EQ(fleet.server(server).leases_won(), 1);
}

TEST_F(Lease, SilenceIsProvedAsSoonAsTheLeaseHasEnded) {
  for (std::uint16_t server = 0; server < 4; ++server) {
    fleet.kill(server_id(server));
    fleet.run_until([&] { return fleet.proved_silent(0, server).has_value(); });
    EXPECT_LT(fleet.proved_silent(0, server).value_or(1h), 4ms);
  }
}

TEST_F(Lease, AServerThatSendsButCannotHearFallsSilent) {
  for (const NodeId replica : {kA0, kA1, kA2}) fleet.mute(replica, kS0);
  EXPECT_LT(fleet.run_until([&] { return fleet.proved_silent(0, 0).has_value(); }),
            kEchoLife + kLeaseLength + 5ms);
}

TEST_F(Lease, AServerThatReachesOnlyTheOwnerFallsSilent) {
  fleet.kill(kA2);
  fleet.cut(kS0, kA1);
  EXPECT_LT(fleet.run_until([&] { return fleet.proved_silent(0, 0).has_value(); }),
            kEchoLife + kLeaseLength + 5ms);
}

TEST_F(Lease, AServerWaivesTheHeartbeatsThatWonItNothing) {
  fleet.kill(kA2);
  fleet.cut(kS0, kA1);
  for (const NodeId replica : {kA0, kA1}) fleet.mute(replica, server_id(1));
  for (std::uint16_t server = 0; server < 2; ++server) {
    fleet.run_until([&] { return fleet.proved_silent(0, server).has_value(); });
    EXPECT_LT(fleet.proved_silent(0, server).value_or(1h), kHeartbeatGap + kRollCallGap + 5ms);
  }
}

TEST_F(Lease, AnswersFromAReplicaThatIsNotServingDoNotKeepAServerAsking) {
  fleet.cut(kS0, kA1);
  const auto is_silent = [&] { return fleet.proved_silent(0, 0).has_value(); };
  Duration took{};
  while (!is_silent() && took < 10s) {
    fleet.start(kA2);
    fleet.hold_back(kA2);
    took += fleet.run_until(is_silent, kLongestStartWait - 10ms);
  }
  EXPECT_LT(took, kEchoLife + kLeaseLength + 5ms);
}

TEST_F(Lease, AReplicaThatCannotCatchUpCountsHeartbeatsAfterItsWait) {
  fleet.cut(kS0, kA0);
  fleet.start(kA2);
  fleet.hold_back(kA2);
  const Duration lost = until_s0_is(LeaseState::kGrace);
  EXPECT_GT(lost + until_s0_is(LeaseState::kLeased), kLongestStartWait);
  fleet.run(5s);
  EXPECT_EQ(fleet.server(0).leases_won(), 2);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kLeased);
  EXPECT_EQ(fleet.server(0).terms().owner(0).via, kA1);
}

TEST_F(Lease, AServerThatReliesOnSuchAReplicaMustStillHaveTheOwnersConfiguration) {
  fleet.cut(kS0, kA0);
  fleet.hold_back(kA2);
  fleet.run(2s);
  fleet.set_version(kA0, 2);
  EXPECT_LT(until_s0_is(LeaseState::kGrace), kMaxConfigLag + kLeaseLength + kRollCallGap);
  fleet.set_version(kS0, 2);
  EXPECT_LT(until_s0_is(LeaseState::kLeased), kHeartbeatGap);
}

TEST_F(Lease, ARestartedReplicaCountsForNothingUntilItHasItsRestartBound) {
  fleet.kill(kA0);
  fleet.start(kA2);
  fleet.hold_back(kA2);
  fleet.set_restart_bound(kA2, 2);
  fleet.run(3s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 0);
  fleet.set_version(kA1, 2);
  fleet.set_version(kS0, 2);
  fleet.run(3s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 0);
  EXPECT_FALSE(fleet.has_owner_lease(1));
  fleet.set_version(kA2, 2);
  EXPECT_LT(until_s0_is(LeaseState::kLeased), kLeaseLength);
}

// As a server left over from an earlier region would, with the same key.
TEST_F(Lease, AServerThatClaimsANewerRosterGetsNoLeaseFromCurrentReplicas) {
  const Region region = fleet.region();
  Region other = region;
  other.servers.push_back({server_id(4), "elsewhere"});
  fleet.set_region(other);
  fleet.start(server_id(4));
  fleet.set_version(server_id(4), 1000);
  fleet.set_region_of_replicas(region);
  fleet.run(3s);
  EXPECT_EQ(fleet.lease_state(4), LeaseState::kStarting);
  std::vector<ReplicaEntry> introduced;
  fleet.replica(0).introductions().append_to(introduced);
  EXPECT_TRUE(introduced.empty());
}

TEST_F(Lease, AServerOnAPathTooSlowForALastingLeaseStopsAsking) {
  fleet.network.delay = kEchoLife / 2 - kHurriedGap / 2;
  fleet.run(2s);
  const std::uint64_t won = fleet.server(0).leases_won();
  fleet.run(5s);
  EXPECT_EQ(fleet.server(0).leases_won(), won);
  EXPECT_NE(fleet.lease_state(0), LeaseState::kLeased);
}

TEST_F(Lease, ALeaseThatHasLastedSurvivesASlowSpell) {
  fleet.network.delay = kMaxRoundTrip / 2 + 10ms;
  fleet.run(5s);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kLeased);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(Lease, SurvivesAStallOfAQuarterSecondAtAnyMoment) {
  for (int round = 0; round < 100; ++round) {
    fleet.pause(kS0, 250ms);
    fleet.run(1001ms);
    for (const NodeId replica : {kA0, kA1, kA2}) fleet.pause(replica, 250ms);
    fleet.run(1s);
  }
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(Lease, AServerOnAVeryLossyPathStopsAskingUntilItHeals) {
  fleet.set_loss_of(kS0, 0.6);
  fleet.run(60s);
  EXPECT_LT(fleet.server(0).leases_won(), 5);
  fleet.set_loss_of(kS0, 0);
  EXPECT_LT(until_s0_is(LeaseState::kLeased), 5 * kHeartbeatGap);
}

TEST(LeaseOnALossyPath, AServerThatCannotGreetTheOwnerFallsSilent) {
  int slow = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Fleet fleet({.seed = seed});
    fleet.run(4s);
    fleet.set_loss_of(kS0, 0.5);
    fleet.run(200ms);
    fleet.set_greeted(kS0, false);
    const Duration wait = fleet.run_until([&] { return fleet.proved_silent(0, 0).has_value(); });
    slow += wait > kMaxAdrift + kLeaseLength + kHeartbeatGap ? 1 : 0;
  }
  // Now and then, a lossy path answers four heartbeats of five.
  EXPECT_LE(slow, 10);
}

TEST_F(Lease, AServerOnAGoodPathKeepsItsLeaseWhileTheOwnerIsSlowToHearItsGreeting) {
  fleet.network = {.delay = 25ms, .loss = 0.02};
  fleet.set_greeted(kS0, false);
  fleet.run(20s);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kLeased);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(Lease, AReplicaKnowsWhetherItIsNearMostServers) {
  const auto is_near = [&] { return fleet.replica(0).is_near_most_servers(fleet.clock_of(kA0)); };
  fleet.mute(kS0, kA0);
  fleet.run(1s);
  EXPECT_TRUE(is_near());
  fleet.mute(server_id(1), kA0);
  fleet.run(1s);
  EXPECT_FALSE(is_near());
  fleet.heal();
  fleet.run(1s);
  EXPECT_TRUE(is_near());
  fleet.network.delay = kQuickRoundTrip;
  fleet.run(1s);
  EXPECT_FALSE(is_near());
}

TEST_F(Lease, ReachingOneReplicaAfterAnotherKeepsNoLease) {
  for (int turn = 0; turn * 100ms < kLeaseLength; ++turn) {
    fleet.heal();
    fleet.cut(kS0, turn % 2 == 0 ? kA0 : kA1);
    fleet.cut(kS0, kA2);
    fleet.run(100ms);
  }
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kGrace);
}

TEST_F(Lease, AServerWhoseConfigurationLagsLosesItsLeaseUntilItCatchesUp) {
  for (const NodeId replica : {kA0, kA1, kA2}) fleet.set_version(replica, 2);
  const Duration lag = until_s0_is(LeaseState::kGrace);
  EXPECT_GT(lag, kMaxConfigLag);
  EXPECT_LT(lag, kMaxConfigLag + kLeaseLength + kHeartbeatGap);
  fleet.run(5s);
  EXPECT_NE(fleet.lease_state(0), LeaseState::kLeased);
  fleet.set_version(kS0, 2);
  EXPECT_LT(until_s0_is(LeaseState::kLeased), kHeartbeatGap);
}

TEST_F(Lease, JoiningAndLeavingServersGetNone) {
  Region region = fleet.region();
  region.servers[0].state = ServerState::kLeaving;
  region.servers.push_back({server_id(4), "", ServerState::kJoining});
  ++region.roster_version;
  fleet.set_region(region);
  fleet.start(server_id(4));
  fleet.run(3s);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kStopped);
  EXPECT_EQ(fleet.lease_state(4), LeaseState::kStarting);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 3);
}

TEST_F(Lease, ANewReplicaCountsOnlyOnceItsChangeHasFinished) {
  Region region = fleet.region();
  region.next_replicas = region.replicas;
  region.next_replicas.push_back({allocator_id(3)});
  fleet.set_region(region);
  fleet.start(allocator_id(3));
  fleet.kill(kA1);
  fleet.kill(kA2);
  fleet.run(1s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 0);

  fleet.start(kA1);
  fleet.kill(allocator_id(3));
  fleet.run(1s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 4);

  region.replicas = std::exchange(region.next_replicas, {});
  fleet.set_region(region);
  fleet.run(1s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 0);
  EXPECT_FALSE(fleet.has_owner_lease(0));

  fleet.start(allocator_id(3));
  fleet.run(1s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 4);
  EXPECT_TRUE(fleet.has_owner_lease(owner_of(fleet.server(0).terms().owner(0).ballot).index));
}

TEST_F(Lease, AChangeOfOwnerCostsNoLeaseAndReachesServersAtOnce) {
  fleet.kill(kA0);
  fleet.run_until([&] { return fleet.has_owner_lease(1); });
  EXPECT_LT(fleet.run_until([&] { return fleet.server(0).terms().owner(0).via == kA1; }), 1ms);
  EXPECT_EQ(fleet.server(0).terms().owner(0).ballot, fleet.owner_lease(1).ballot);
  fleet.run(2s);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(Lease, NorDoesASuccessorThatTakes400MsToBeChosen) {
  fleet.kill(kA0);
  fleet.cut(kA1, kA2);
  fleet.run(400ms);
  ASSERT_FALSE(fleet.has_owner_lease(1) || fleet.has_owner_lease(2));
  fleet.heal();
  fleet.run(2s);
  EXPECT_TRUE(fleet.has_owner_lease(1) || fleet.has_owner_lease(2));
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 4);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(Lease, AReplicaThatOnlyThinksThatItLeadsUnseatsNobody) {
  const Ballot ballot = fleet.owner_lease(0).ballot;
  fleet.hint(kA2, kA2);
  fleet.run(2s);
  EXPECT_EQ(fleet.owner_lease(0).ballot, ballot);
  EXPECT_FALSE(fleet.has_owner_lease(2));
}

TEST_F(Lease, ALapsedOwnerLeaseBringsAHigherBallotAndANewRosterDoesNot) {
  const Ballot first = fleet.owner_lease(0).ballot;
  for (const NodeId replica : {kA1, kA2}) fleet.pause(replica, kOwnerLeaseLength);
  fleet.run(kOwnerLeaseLength + kRollCallGap);
  const Ballot second = fleet.owner_lease(0).ballot;
  EXPECT_GT(second, first);

  Region region = fleet.region();
  ++region.roster_version;
  fleet.set_region(region);
  fleet.run(10ms);
  EXPECT_EQ(fleet.owner_lease(0).ballot, second);
}

TEST_F(Lease, RestartedReplicasLearnTheHighestBallotFromTheServers) {
  Ballot before = fleet.owner_lease(0).ballot;
  for (int round = 0; round < 3; ++round) {
    for (const NodeId replica : {kA1, kA2}) fleet.pause(replica, kOwnerLeaseLength);
    fleet.run(1s);
    ASSERT_GT(fleet.owner_lease(0).ballot, std::exchange(before, fleet.owner_lease(0).ballot));
  }
  for (const NodeId replica : {kA0, kA1, kA2}) fleet.start(replica);
  // They open at nearly the same instant, so their clocks' drift decides which one wins.
  const auto first_ballot = [&] {
    return std::max({fleet.owner_lease(0).ballot, fleet.owner_lease(1).ballot, fleet.owner_lease(2).ballot});
  };
  EXPECT_GE(fleet.run_until([&] { return first_ballot() != 0; }), kOwnerLeaseLength);
  EXPECT_GT(first_ballot(), before);
}

TEST_F(Lease, SlicesGoThroughARelayThatTalksWithBothEnds) {
  fleet.mute(kS0, kA0);
  fleet.mute(kA1, kA0);
  fleet.run(3 * kLately);
  EXPECT_EQ(fleet.server(0).terms().owner(0).via, kA2);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
  fleet.heal();
  fleet.run(2 * kHeartbeatGap);
  EXPECT_EQ(fleet.server(0).terms().owner(0).via, kA0);
}

TEST_F(Lease, AServerThatIsCutFromANewOwnerHearsOfItAtOnce) {
  fleet.cut(kS0, kA1);
  fleet.run(1s);
  fleet.kill(kA0);
  fleet.run_until([&] { return fleet.has_owner_lease(1); });
  const LeaseTerms& terms = fleet.server(0).terms();
  EXPECT_LT(fleet.run_until([&] { return owner_of(terms.owner(0).ballot) == kA1 && terms.owner(0).via; }),
            1ms);
}

TEST(LeaseAtScale, NineHundredDeadServersAreProvedSilentInSingleDatagrams) {
  Fleet fleet({.servers = 1000, .tolerated_dead = 50});
  fleet.run(1300ms);
  ASSERT_EQ(fleet.count(LeaseState::kLeased), 1000);
  for (std::uint16_t server = 100; server < 1000; ++server) fleet.kill(server_id(server));
  fleet.run(kLeaseLength + 5ms);
  for (std::uint16_t server = 100; server < 1000; ++server) ASSERT_TRUE(fleet.proved_silent(0, server));
  EXPECT_LT(fleet.largest_message, 1300);
}

}  // namespace
}  // namespace tidegate::lease
