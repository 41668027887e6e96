#include "lease/election/election.h"

#include <gmock/gmock.h>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeId kA0 = allocator_id(0);
constexpr NodeId kA1 = allocator_id(1);
constexpr NodeId kA2 = allocator_id(2);

// Eight servers. a0 is the owner.
class Succession : public testing::Test {
 protected:
  explicit Succession(std::uint16_t replicas = 3) : fleet({.servers = 8, .replicas = replicas}) {
    fleet.run(2s);
    first = fleet.owner_lease(0).ballot;
    EXPECT_THAT(fleet.take_news(0), ElementsAre(HasSubstr("there was no owner")));
  }

  // As the last server sees it.
  [[nodiscard]] Ballot ballot() const { return fleet.server(7).terms().owner(0).ballot; }

  Duration until_replaced() {
    const NodeId old = owner_of(ballot());
    return fleet.run_until([&] { return owner_of(ballot()) != old && fleet.server(7).terms().owner(0).via; });
  }

  void expect_no_lease_lost() const {
    for (std::uint16_t server = 0; server < 8; ++server) EXPECT_EQ(fleet.server(server).leases_won(), 1);
    EXPECT_EQ(fleet.count(LeaseState::kLeased), 8);
  }

  Fleet fleet;
  Ballot first = 0;
};

TEST_F(Succession, TheOwnerOutlastsEveryChangeOfLeader) {
  for (const std::optional<NodeId> leader :
       {std::optional(kA1), std::optional<NodeId>(), std::optional(kA2)}) {
    fleet.elect(leader);
    fleet.run(3s);
  }
  EXPECT_EQ(ballot(), first);
  expect_no_lease_lost();
}

TEST_F(Succession, ADeadOwnerIsReplacedWithoutALeader) {
  fleet.elect(std::nullopt);
  fleet.kill(kA0);
  EXPECT_LT(until_replaced(), kLeastPatience + 2ms);
  EXPECT_THAT(fleet.take_news(1), ElementsAre(HasSubstr("a0 had been out of touch for 75 ms")));
  fleet.start(kA0);
  const Ballot second = ballot();
  fleet.run(3s);
  EXPECT_EQ(ballot(), second);
  expect_no_lease_lost();
}

TEST_F(Succession, AnOwnerThatRestartsAtOnceIsNotTakenForOneThatStalled) {
  for (int round = 0; round < 5; ++round) {
    const NodeId owner = owner_of(ballot());
    fleet.kill(owner);
    EXPECT_LT(until_replaced(), kLeastPatience + 35ms);
    fleet.start(owner);
    fleet.run(2s);
  }
}

TEST_F(Succession, AnOwnerThatStopsHandsOverAtOnce) {
  fleet.leave(kA0);
  EXPECT_LT(until_replaced(), 5ms);
  EXPECT_TRUE(fleet.replica(0).has_left());
  EXPECT_THAT(fleet.take_news(0),
              ElementsAre("no longer owns the slices: a1 has a higher ballot (shards 0)"));
  EXPECT_THAT(fleet.take_news(1), ElementsAre(HasSubstr("a0 is stopping")));
}

TEST_F(Succession, AnOwnerThatIsBeingRemovedHandsOverAtOnceAndForGood) {
  Region region = fleet.region();
  region.next_replicas = {region.replicas[1], region.replicas[2]};
  fleet.set_region(region);
  EXPECT_LT(until_replaced(), 5ms);
  const Ballot second = ballot();
  fleet.run(3s);
  EXPECT_EQ(ballot(), second);
}

// a1 has promised it, and learns from a0's next roll call that a0 has not heard of it.
TEST_F(Succession, ABallotWhoseReplicaIsGoneUnseatsTheOwnerOnlyForAMoment) {
  for (const NodeId replica : {kA1, kA2}) fleet.mute(replica, kA0);
  for (std::uint16_t server = 0; server < 8; ++server) fleet.cut(server_id(server), kA0);
  fleet.mute(kA0, kA1);
  fleet.mute(kA0, kA2);
  until_replaced();
  const NodeId gone = owner_of(ballot());
  const Ballot phantom = ballot();
  fleet.kill(gone);
  fleet.run(kLeastPatience);
  ASSERT_TRUE(fleet.has_owner_lease(0));
  fleet.heal();
  EXPECT_LT(fleet.run_until([&] { return ballot() > phantom && fleet.server(7).terms().owner(0).via; }),
            kRollCallGap + 35ms);
}

TEST_F(Succession, AnOwnerOnASlowPathIsReplacedThoughMostServersAreOutOfReach) {
  for (std::uint16_t server = 0; server < 6; ++server) fleet.kill(server_id(server));
  fleet.run(1s);
  fleet.set_delay_of(kA0, 30ms);
  EXPECT_LT(until_replaced(), 1s);
  const Ballot second = ballot();
  fleet.run(10s);
  EXPECT_EQ(ballot(), second);
}

TEST_F(Succession, AnOwnerMakesWayForAMuchNearerReplicaOnly) {
  fleet.set_delay_of(kA0, 2ms);
  fleet.run(20s);
  EXPECT_EQ(ballot(), first);
  fleet.set_delay_of(kA0, 12ms);
  EXPECT_LT(until_replaced(), 1600ms);
}

TEST_F(Succession, ASmallGainWaitsUntilEveryServerWouldGreetQuickly) {
  fleet.set_delay_of(server_id(0), 35ms);
  fleet.set_delay_of(kA0, 6ms);
  fleet.run(5s);
  EXPECT_EQ(ballot(), first);
  fleet.set_delay_of(server_id(0), 0s);
  EXPECT_LT(until_replaced(), 1s);
}

TEST_F(Succession, AnOwnerThatGivesUpForLackOfChangesSaysSo) {
  for (const NodeId replica : {kA1, kA2}) fleet.set_version(replica, 2);
  for (std::uint16_t server = 0; server < 8; ++server) fleet.set_version(server_id(server), 2);
  fleet.run_until([&] { return !fleet.has_owner_lease(0); });
  EXPECT_LT(until_replaced(), 5ms);
}

TEST_F(Succession, AnOwnerOnALossyPathIsReplaced) {
  fleet.set_loss_of(kA0, 0.25);
  EXPECT_LT(until_replaced(), 2s);
}

TEST_F(Succession, AnOwnerWhoseConfigurationIsStuckIsReplaced) {
  for (const NodeId replica : {kA1, kA2}) fleet.set_version(replica, 2);
  for (std::uint16_t server = 0; server < 8; ++server) fleet.set_version(server_id(server), 2);
  EXPECT_LT(until_replaced(), kMaxConfigLag + 300ms);
  expect_no_lease_lost();
}

TEST_F(Succession, AReplicaThatLacksTheOwnersRosterDoesNotTakeOver) {
  Region region = fleet.region();
  region.servers.push_back({server_id(8)});
  ++region.roster_version;
  fleet.set_region_of(kA0, region);
  fleet.set_version(kA0, 2);
  fleet.run(2 * kRollCallGap);
  fleet.kill(kA0);
  fleet.run(500ms);
  EXPECT_EQ(ballot(), first);
  fleet.set_region_of(kA2, region);
  fleet.set_version(kA2, 2);
  EXPECT_LT(until_replaced(), kRollCallGap);
  EXPECT_EQ(owner_of(ballot()), kA2);
}

TEST_F(Succession, ReplicasThatAreBehindTheServersAndHaveNoLeaderOwnNothing) {
  fleet.elect(std::nullopt);
  fleet.set_version(server_id(0), 2);
  fleet.run(kSettleTime - kOwnerLeaseLength);
  for (std::uint16_t replica = 0; replica < 3; ++replica) EXPECT_FALSE(fleet.has_owner_lease(replica));
}

TEST_F(Succession, AStallOfTheWholeHostUnseatsNobody) {
  for (int round = 0; round < 50; ++round) {
    fleet.pause(kA0, 250ms);
    for (const NodeId replica : {kA1, kA2}) fleet.pause(replica, 230ms);
    fleet.run(15s + 3ms);
  }
  EXPECT_EQ(ballot(), first);
}

TEST_F(Succession, OwnersThatOftenStallAreGivenMoreTime) {
  int takeovers = 0;
  for (int round = 0; round < 100; ++round) {
    const Ballot before = ballot();
    fleet.pause(owner_of(before), 120ms);
    fleet.run(1s + 3ms);
    takeovers += ballot() == before ? 0 : 1;
  }
  EXPECT_LE(takeovers, 2);
  expect_no_lease_lost();
}

// The first stall unseats an owner, and makes the others patient enough to wait out each of the next one's.
TEST_F(Succession, AnOwnerThatAloneStallsOnceASecondIsReplacedForGood) {
  for (const Duration period : {1000ms, 1100ms, 1600ms}) {
    fleet.pause(owner_of(ballot()), 120ms);
    fleet.run(3s);
    const NodeId owner = owner_of(ballot());
    const auto stall = [&](int times) {
      for (int i = 0; i < times; ++i) {
        fleet.pause(owner, 130ms);
        fleet.run(period);
      }
    };
    stall(2);
    EXPECT_NE(owner_of(ballot()), owner) << period / 1ms;
    const Ballot third = ballot();
    stall(20);
    EXPECT_EQ(ballot(), third);
    fleet.run(300s);
  }
  expect_no_lease_lost();
}

// No stall outlasts the others' patience, but the pools stand still in each.
TEST_F(Succession, AnOwnerThatKeepsStallingBrieflyIsReplacedForGood) {
  using Stalls = std::pair<Duration, Duration>;
  for (const auto& [stall, period] : {Stalls{60ms, 300ms}, Stalls{55ms, 500ms}, Stalls{25ms, 103ms}}) {
    const NodeId owner = owner_of(ballot());
    const auto stall_for = [&](Duration span) {
      for (Duration passed = 0s; passed < span; passed += period) {
        fleet.pause(owner, stall);
        fleet.run(period);
      }
    };
    stall_for(stall * 5 < period ? 4s : 2s);
    EXPECT_NE(owner_of(ballot()), owner) << stall / 1ms;
    const Ballot second = ballot();
    stall_for(20s);
    EXPECT_EQ(ballot(), second);
    fleet.run(60s);
  }
  expect_no_lease_lost();
}

TEST_F(Succession, StallsThatEveryReplicaSharesUnseatNobody) {
  for (int round = 0; round < 100; ++round) {
    for (const NodeId replica : {kA0, kA1, kA2}) {
      fleet.pause(replica, 55ms);
      fleet.run(101ms);
    }
  }
  EXPECT_EQ(ballot(), first);
}

// a1 takes the office to be vacant, and asks for pre-votes without pause. Now and then the grades favour it.
TEST_F(Succession, AReplicaThatIsCutFromTheOwnerGainsNothingFromAMomentsLead) {
  fleet.cut(kA0, kA1);
  fleet.cut(kA0, server_id(0));
  fleet.run(2s);
  for (int round = 0; round < 10; ++round) {
    for (const std::uint16_t server : {1, 2}) fleet.mute(kA0, server_id(server));
    fleet.run(400ms);
    fleet.heal();
    fleet.cut(kA0, kA1);
    fleet.cut(kA0, server_id(0));
    fleet.run(2s);
  }
  EXPECT_EQ(ballot(), first);
}

TEST_F(Succession, AReplicaThatIsCutFromTheOwnerTakesOverOnALastingLead) {
  fleet.cut(kA0, kA1);
  fleet.set_delay_of(kA2, 12ms);
  fleet.set_delay_of(kA0, 12ms);
  EXPECT_LT(until_replaced(), 2s);
  EXPECT_EQ(owner_of(ballot()), kA1);
}

TEST_F(Succession, LossAndDelayThatEveryPathSharesUnseatNobody) {
  fleet.network = {.delay = 10ms, .jitter = 10ms, .loss = 0.05, .replay = 0.02};
  fleet.run(600s);
  EXPECT_EQ(ballot(), first);
}

// The ballots are known by hearsay alone, so the office seems vacant throughout.
TEST(Election, CountsNoSupportThatWasAskedForAgainstTheLastOwner) {
  struct : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& message) override {
      support.set_echo(message.lease().pre_vote().stamp());
      support.set_shards(1);
    }
    wire::Support support;  // For the latest pre-vote.
  } voters;
  Instant now{1'000'000'500ns};  // Stamps round it down.
  const Quorum quorum(Fleet({}).region());
  const Stamper stamper(now, 1);
  OwnerWatch watch(now, 1);
  const Lineup lineup(kA2, {1}, quorum);
  Election election(kA2, quorum, watch, lineup, stamper, voters);
  Ballots promised;
  const auto pre_vote_against = [&](NodeId owner) {
    now += kRollCallGap;
    promised.raise(kMaxNodeIndex + owner.index, 1);
    watch.set_ballots(now, promised, true);
    election.tick(now, {.eligible = true});
    return voters.support;
  };

  const wire::Support late = pre_vote_against(kA0);
  const wire::Support fresh = pre_vote_against(kA1);
  election.on_support(now, kA2, fresh);
  election.on_support(now, kA0, late);
  ASSERT_FALSE(election.take_win(now));
  election.on_support(now, kA0, fresh);
  EXPECT_TRUE(election.take_win(now));
}

class SuccessionOfFive : public Succession {
 protected:
  SuccessionOfFive() : Succession(5) {}
};

TEST_F(SuccessionOfFive, TwoReplicasThatAreCutFromTheOwnerUnseatNobody) {
  fleet.cut(kA0, kA1);
  fleet.cut(kA0, kA2);
  fleet.run(5s);
  EXPECT_EQ(ballot(), first);
}

TEST_F(SuccessionOfFive, TwoOwnersDieInARow) {
  fleet.elect(std::nullopt);
  for (int round = 0; round < 2; ++round) {
    fleet.kill(owner_of(ballot()));
    EXPECT_LT(until_replaced(), kLeastPatience + 35ms);
  }
  fleet.run(2s);
  expect_no_lease_lost();
}

}  // namespace
}  // namespace tidegate::lease
