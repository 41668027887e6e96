#include <gmock/gmock.h>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeId kA0 = allocator_id(0);
constexpr NodeId kA1 = allocator_id(1);
constexpr NodeId kA2 = allocator_id(2);
constexpr ShardId kShards = 24;

TEST(Ballots, KeepTheHighestForEachShard) {
  Ballots ballots;
  ballots.raise(5, 0b0111);
  ballots.raise(7, 0b0010);
  ballots.raise(3, 0b1110);
  EXPECT_EQ(ballots.with(7), 0b0010);
  EXPECT_EQ(ballots.with(5), 0b0101);
  EXPECT_EQ(ballots.with(3), 0b1000);
  EXPECT_EQ(ballots.above(3), 0b0111);
  ballots.raise(7, 0b1000);
  EXPECT_THAT(std::vector(ballots.begin(), ballots.end()),
              ElementsAre(Ballots::Entry{7, 0b1010}, Ballots::Entry{5, 0b0101}));

  wire::Ballots message;
  ballots.write(message);
  message.add_ballots(9);  // It has no shards.
  Ballots copy;
  copy.merge(message);
  EXPECT_EQ(copy, ballots);
  EXPECT_EQ(list_of(0b1101110), "1-3, 5-6");
}

TEST(Lineup, SharesTheShardsEvenlyWithAllReplicasAndWithAnyOneAway) {
  for (std::size_t seats = 2; seats <= 7; ++seats) {
    for (std::size_t away = 0; away <= seats; ++away) {
      std::vector<std::size_t> present;
      for (std::size_t seat = 0; seat < seats; ++seat) {
        if (seat != away) present.push_back(seat);
      }
      std::map<std::size_t, double> owned;
      for (ShardId shard = 0; shard < kShards; ++shard) {
        const auto place = [&](std::size_t seat) { return place_in_line({{kShards}, shard}, seat, seats); };
        ++owned[std::ranges::min(present, {}, place)];
      }
      for (const std::size_t seat : present)
        EXPECT_NEAR(owned[seat], double{kShards} / present.size(), 1.3) << seats << " without " << away;
    }
  }
}

class Shards : public testing::Test {
 protected:
  explicit Shards(std::uint16_t replicas = 3)
      : fleet({.servers = 8, .replicas = replicas, .shards = kShards}) {
    fleet.run(4s);
  }

  [[nodiscard]] std::vector<std::size_t> counts() const {
    std::vector<std::size_t> counts;
    for (const ReplicaEntry& replica : fleet.region().replicas)
      counts.push_back(fleet.owned_shards(replica.id.index).count());
    return counts;
  }

  // As the last server sees them.
  [[nodiscard]] std::vector<Ballot> ballots(ShardSet shards = all_shards_of({kShards})) const {
    std::vector<Ballot> ballots;
    for_each_shard(shards,
                   [&](ShardId shard) { ballots.push_back(fleet.server(7).terms().owner(shard).ballot); });
    return ballots;
  }

  Duration until_owned(const std::vector<std::size_t>& wanted, Duration limit = 10s) {
    return fleet.run_until([&] { return counts() == wanted; }, limit);
  }

  void expect_no_lease_lost() const {
    for (std::uint16_t server = 0; server < 8; ++server) EXPECT_EQ(fleet.server(server).leases_won(), 1);
    EXPECT_EQ(fleet.count(LeaseState::kLeased), 8);
  }

  Fleet fleet;
};

TEST(ShardsAtTheStart, AreSpreadBeforeAnyServerHasALease) {
  Fleet fleet({.servers = 8, .shards = kShards});
  fleet.run_until([&] { return fleet.count(LeaseState::kLeased) > 0; });
  EXPECT_EQ(list_of(fleet.owned_shards(0)), "0-7");
  EXPECT_EQ(list_of(fleet.owned_shards(1)), "8-15");
  EXPECT_EQ(list_of(fleet.owned_shards(2)), "16-23");
}

TEST_F(Shards, OfADeadReplicaAreSharedOutAndTheOthersKeepTheirBallots) {
  const ShardSet others = fleet.owned_shards(0) | fleet.owned_shards(2);
  const std::vector<Ballot> before = ballots(others);
  fleet.kill(kA1);
  EXPECT_LT(until_owned({12, 0, 12}), kLeastPatience + 2ms);
  fleet.run(10s);
  EXPECT_THAT(counts(), ElementsAre(12, 0, 12));
  EXPECT_EQ(ballots(others), before);
  expect_no_lease_lost();
}

TEST_F(Shards, ReturnToAReplicaThatIsBackAndNoOthersMove) {
  const ShardSet others = fleet.owned_shards(1) | fleet.owned_shards(2);
  const std::vector<Ballot> before = ballots(others);
  fleet.kill(kA0);
  fleet.run(1s);
  fleet.start(kA0);
  const Duration took = until_owned({8, 8, 8});
  EXPECT_GT(took, 2s);
  EXPECT_LT(took, 4s);
  EXPECT_THAT(fleet.take_news(0), Each(HasSubstr("had more than its part")));
  fleet.run(1s);
  const std::vector<Ballot> after = ballots();
  fleet.run(60s);
  EXPECT_EQ(ballots(), after);
  EXPECT_EQ(ballots(others), before);
  expect_no_lease_lost();
}

TEST_F(Shards, OfAReplicaThatStopsAreSharedOutAtOnce) {
  fleet.leave(kA2);
  EXPECT_LT(until_owned({12, 12, 0}), 5ms);
  EXPECT_TRUE(fleet.replica(2).has_left());
}

// The others go on offering them until they next hear how it is.
TEST_F(Shards, OfAReplicaThatIsBeingRemovedAreNotTakenBack) {
  std::ignore = fleet.take_news(0);
  Region region = fleet.region();
  region.next_replicas = {region.replicas[1], region.replicas[2]};
  fleet.set_region(region);
  fleet.run(1s);
  EXPECT_THAT(counts(), ElementsAre(0, 12, 12));
  EXPECT_THAT(fleet.take_news(0), Each(HasSubstr("no longer owns")));
}

TEST_F(Shards, ReturnLaterEachTimeToAReplicaThatKeepsDying) {
  Duration last{};
  for (int round = 0; round < 3; ++round) {
    fleet.kill(kA1);
    fleet.run(200ms);
    fleet.start(kA1);
    const Duration took = until_owned({8, 8, 8}, 60s);
    EXPECT_GT(took, round == 0 ? 2s : last + 5s);
    EXPECT_LT(took, 60s);
    last = took;
  }
}

TEST_F(Shards, LeaveAReplicaOnASlowPathAndReturnWhenItIsMended) {
  fleet.set_delay_of(kA1, 30ms);
  EXPECT_LT(until_owned({12, 0, 12}), 1s);
  fleet.run(30s);
  EXPECT_THAT(counts(), ElementsAre(12, 0, 12));
  fleet.set_delay_of(kA1, 0s);
  EXPECT_LT(until_owned({8, 8, 8}), 8s);
  expect_no_lease_lost();
}

class ShardsInDebt : public Shards {
 protected:
  // Shard 0 is with a1, and is due to return to a0. All of a1's shards are in use, so it keeps none back.
  ShardsInDebt() {
    fleet.kill(kA0);
    fleet.run(1s);
    fleet.start(kA0);
    run_in_debt(3s);
  }

  void run_in_debt(Duration span) {
    for (; span > 0s; span -= 100ms) {
      fleet.need_token_debt(kA1, 1ms);
      fleet.need_token_debt(kA1, 100ms, 0b1);
      fleet.run(100ms);
    }
  }
};

TEST_F(ShardsInDebt, AreGivenNoticeAndMoveOnceTheyHavePaid) {
  EXPECT_TRUE(fleet.owner_lease(1, 0).is_moving);
  EXPECT_FALSE(fleet.owner_lease(1, 8).is_moving);
  EXPECT_THAT(counts(), ElementsAre(4, 12, 8));
  EXPECT_LT(until_owned({8, 8, 8}), 1s);
}

TEST_F(ShardsInDebt, MoveAllTheSameAfterAFewSeconds) {
  run_in_debt(5s);
  EXPECT_THAT(counts(), ElementsAre(4, 12, 8));
  run_in_debt(1s);
  EXPECT_THAT(counts(), ElementsAre(8, 8, 8));
}

TEST_F(ShardsInDebt, MoveThoughSomeServerIsOutOfTouchInEverySecond) {
  for (std::uint16_t second = 0; second < 7; ++second) {
    fleet.set_delay_of(server_id(second), 100ms);
    run_in_debt(300ms);
    fleet.set_delay_of(server_id(second), 0s);
    run_in_debt(700ms);
  }
  EXPECT_THAT(counts(), ElementsAre(8, 8, 8));
}

TEST_F(Shards, InUseStayWithAnOwnerThatHasNoMoreOfThemThanItsPartUntilTheyFallIdle) {
  fleet.kill(kA0);
  fleet.run(1s);
  fleet.start(kA0);
  const Ballot before = fleet.owner_lease(1, 0).ballot;
  for (int step = 0; step < 200; ++step) {
    fleet.need_token_debt(kA1, 1ms, 0b111'1111'0000'0001);
    fleet.run(100ms);
  }
  EXPECT_THAT(counts(), ElementsAre(7, 9, 8));
  EXPECT_EQ(fleet.owner_lease(1, 0).ballot, before);
  EXPECT_FALSE(fleet.owner_lease(1, 0).is_moving);
  EXPECT_LT(until_owned({8, 8, 8}), 2s);
}

TEST_F(Shards, OfAllOfAnOwnersBallotsWaitForEachOther) {
  for (const NodeId replica : {kA0, kA2}) {
    fleet.kill(replica);
    fleet.run(200ms);
    fleet.start(replica);
    fleet.run(500ms);
  }
  const ShardSet before = fleet.owned_shards(1);
  ASSERT_NE(fleet.owner_lease(1, 0).ballot, fleet.owner_lease(1, 23).ballot);
  ASSERT_TRUE(before[0] && before[23]);
  for (int step = 0; step < 50; ++step) {
    fleet.need_token_debt(kA1, 1ms);
    fleet.need_token_debt(kA1, 100ms, 0b1);
    fleet.run(100ms);
  }
  EXPECT_EQ(fleet.owned_shards(1), before);
  EXPECT_LT(until_owned({8, 8, 8}), 1s);
}

TEST_F(Shards, OfEveryBallotLeaveAReplicaOnASlowPathTogether) {
  for (const NodeId replica : {kA1, kA0}) {
    fleet.kill(replica);
    fleet.run(1s);
    fleet.start(replica);
    until_owned({8, 8, 8});
  }
  fleet.kill(kA2);
  fleet.run(1s);
  fleet.start(kA2);
  fleet.run(2s);
  fleet.set_delay_of(kA0, 30ms);
  fleet.run_until([&] { return counts()[0] < 12; });
  EXPECT_LT(fleet.run_until([&] { return counts()[0] == 0; }), 200ms);
}

TEST_F(Shards, StayWhereTheyAreIfAMoveWouldCostTheFloor) {
  fleet.network.delay = 15ms;
  fleet.kill(kA0);
  fleet.run(1s);
  fleet.start(kA0);
  const std::vector<Ballot> before = ballots();
  fleet.run(60s);
  EXPECT_EQ(ballots(), before);
  EXPECT_EQ(counts()[0], 0);
}

TEST_F(Shards, StayWhereTheyAreBetweenTwoReplicasThatAreCutFromEachOther) {
  const std::vector<Ballot> before = ballots();
  fleet.cut(kA0, kA1);
  fleet.run(20s);
  EXPECT_EQ(ballots(), before);
}

TEST_F(Shards, StayWhereTheyAreUnderLossAndDelayThatEveryPathShares) {
  const std::vector<Ballot> before = ballots();
  fleet.network = {.delay = 10ms, .jitter = 10ms, .loss = 0.05, .replay = 0.02};
  fleet.run(120s);
  EXPECT_EQ(ballots(), before);
}

TEST_F(Shards, OfAnOwnerOutOfAServersReachAreRelayedAndTheOthersAreNot) {
  fleet.cut(server_id(7), kA1);
  fleet.run(1s);
  const LeaseTerms& terms = fleet.server(7).terms();
  EXPECT_EQ(terms.owner(0).via, kA0);
  EXPECT_THAT(terms.owner(8).via, testing::AnyOf(kA0, kA2));
  EXPECT_EQ(terms.owner(16).via, kA2);
  expect_no_lease_lost();
}

TEST_F(Shards, GoToAReplicaThatJoins) {
  Region region = fleet.region();
  region.replicas.push_back({allocator_id(3)});
  fleet.set_region(region);
  fleet.start(allocator_id(3));
  EXPECT_LT(until_owned({6, 6, 6, 6}), 10s);
  expect_no_lease_lost();
}

TEST_F(Shards, WhosePoolsAreInUseAreNotHandedOnWithinASecond) {
  const auto join = [&](NodeId replica) {
    Region region = fleet.region();
    region.replicas.push_back({replica});
    fleet.set_region(region);
    fleet.start(replica);
  };
  join(allocator_id(3));
  until_owned({6, 6, 6, 6});
  const ShardSet inherited = fleet.owned_shards(3);
  fleet.need_token_debt(allocator_id(3), 1ms);
  join(allocator_id(4));
  fleet.run(1s);
  EXPECT_TRUE(covers(fleet.owned_shards(3), inherited));
  fleet.run(1s);
  EXPECT_TRUE(fleet.owned_shards(4).any());
}

TEST_F(Shards, GetTheLongestDebtAtOnceOnlyWhereARaiseIsSlow) {
  const auto limit_after_a_refusal = [&] {
    fleet.run(4s);
    fleet.need_token_debt(kA0, 2 * kShortestTokenDebt);
    fleet.run(100ms);
    return fleet.owner_lease(0).token_debt;
  };
  EXPECT_EQ(limit_after_a_refusal(), 3 * kShortestTokenDebt);
  fleet.network.delay = 15ms;
  EXPECT_EQ(limit_after_a_refusal(), kLongestTokenDebt);
}

class ShardsOfFive : public Shards {
 protected:
  ShardsOfFive() : Shards(5) {}
};

TEST_F(ShardsOfFive, AllHaveOwnersSoonAfterTwoReplicasDieAtOnce) {
  EXPECT_THAT(counts(), ElementsAre(5, 5, 5, 5, 4));
  fleet.kill(kA0);
  fleet.kill(kA1);
  const auto are_all_owned = [&] {
    return (fleet.owned_shards(2) | fleet.owned_shards(3) | fleet.owned_shards(4)).count() == kShards;
  };
  EXPECT_LT(fleet.run_until(are_all_owned), kLeastPatience + 35ms);
  fleet.run(10s);
  EXPECT_LE(std::ranges::max(counts()), 10);
  expect_no_lease_lost();
}

// One replica's promises, and the roll calls of made-up owners.
class Promising : public testing::Test, Outbox {
 protected:
  wire::RollCallReply call(Ballot ballot, ShardSet shards, Duration debt = 0s, const Ballots& own = {}) {
    wire::RollCall call;
    call.set_stamp(stamper_.stamp(now_ += 1ms));
    call.set_ballot(ballot);
    call.set_shards(shards.to_ullong());
    call.set_token_debt_us(to_wire(debt));
    wire::RollCallReply reply;
    promises_.on_roll_call(now_, call, own, reply);
    return reply;
  }

 private:
  void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}

  Instant now_{1s};
  Stamper stamper_{now_, 1};
  Roster roster_;
  Promises promises_{roster_, *this};
};

TEST_F(Promising, ConfirmsABallotOnlyForTheShardsThatHaveNoHigherOne) {
  Ballots own;
  own.raise(8, 0b100);
  EXPECT_EQ(call(9, 0b001).confirmed(), 0b001);
  EXPECT_EQ(call(7, 0b111, 0s, own).confirmed(), 0b010);
}

TEST_F(Promising, TellsACandidateTheLongestDebtOfItsShardsAndRemembersItForAll) {
  call(1, 0b001, 200ms);
  call(2, 0b110, 30ms);
  EXPECT_EQ(micros(call(3, 0b011).token_debt_us()), 200ms);
  EXPECT_EQ(micros(call(4, 0b010).token_debt_us()), 200ms);
  EXPECT_EQ(micros(call(5, 0b100).token_debt_us()), 30ms);
}

TEST(Proposer, CountsNoReplyThatLeavesOutOneOfItsShards) {
  struct : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}
  } outbox;
  const Instant now{1s};
  const Roster roster;
  const Quorum quorum(Fleet({}).region());
  const Stamper stamper(now, 1);
  const Proposer::Profile profile;
  Proposer proposer(now, {kA0, roster, quorum, profile, stamper, outbox}, kMaxNodeIndex, 0b11);
  const auto confirm = [&](ShardSet shards) {
    wire::RollCallReply reply;
    reply.set_echo(stamper.stamp(now));
    reply.set_ballot(kMaxNodeIndex);
    reply.set_confirmed(shards.to_ullong());
    for (const NodeId voter : {kA1, kA2}) proposer.on_reply(now, voter, reply);
    return proposer.owner_lease().ballot;
  };
  EXPECT_EQ(confirm(0b01), 0);
  proposer.drop(0b10);
  EXPECT_EQ(confirm(0b01), kMaxNodeIndex);
}

}  // namespace
}  // namespace tidegate::lease
