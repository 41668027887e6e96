#include "lease/voter/promises.h"

#include <gtest/gtest.h>

namespace tidegate::lease {
namespace {

class BallotsOfAReplica : public testing::Test, public Outbox {
 protected:
  void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}

  void call(Ballot ballot, std::uint64_t shards) {
    wire::RollCall call;
    call.set_ballot(ballot);
    call.set_shards(shards);
    wire::RollCallReply reply;
    promises.on_roll_call(Instant{100s}, call, {}, reply);
  }

  Roster roster;
  Promises promises{roster, *this};
};

TEST_F(BallotsOfAReplica, EachShardHasItsOwnPredecessor) {
  call(10, 0b11);
  EXPECT_EQ(promises.confirmed_before(10, 0), 0);
  call(20, 0b01);
  call(30, 0b11);
  call(30, 0b11);
  EXPECT_EQ(promises.confirmed_before(30, 0), 20);
  EXPECT_EQ(promises.confirmed_before(30, 1), 10);
}

TEST_F(BallotsOfAReplica, OnlyAConfirmedBallotThatStillHoldsHasOne) {
  call(10, 1);
  call(20, 1);
  EXPECT_EQ(promises.confirmed_before(10, 0), std::nullopt);
  wire::Ballots heard;
  heard.add_ballots(30);
  heard.add_shards(1);
  promises.learn(heard);
  EXPECT_EQ(promises.confirmed_before(20, 0), std::nullopt);
  EXPECT_EQ(promises.confirmed_before(30, 0), std::nullopt);
}

}  // namespace
}  // namespace tidegate::lease
