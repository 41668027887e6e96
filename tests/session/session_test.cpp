// What passes between the owner and the servers' agents.
#include "session/session_story.h"

namespace tidegate {
namespace {

// Server 0 is offered twice the cap, and has come to hold nearly all of it.
class BusySession : public SessionStory {
 protected:
  void SetUp() override {
    servers[0].packet = 10'000;
    pass(2s);
    ASSERT_GT(slice(0), 0.9);
  }
  void TearDown() override { EXPECT_LE(highest_sum, to_fraction(kLedgerLimit) + 1e-9); }

  void move_traffic_to(std::size_t index) { servers[index].packet = std::exchange(servers[0].packet, 0); }

  // Server 0's traffic stops with a packet that leaves late. Returns when it has left.
  Instant run_up_debt(Duration lateness) {
    servers[0].packet = 0;
    pass(kStep);
    GateTable& gates = servers[0].policer.gates();
    Flight flight;
    EXPECT_TRUE(flight.try_spend(now, gates.ladder(), std::array{&gates.open(now, kCap).allowance}, {}, 1));
    flight.land(now + lateness);
    return now + lateness;
  }
};

// The owner has kept back only the lower rate for a server that it has already lost.
TEST_F(SessionStory, TheAloneRateRisesOnlyOnceTheOwnerHasTheRoster) {
  pass(1s);
  const Share before = alone_share(region);
  region.max_servers = 4;
  ++region.roster_version;
  for (Server& server : servers) server.agent.set_region(now, region);
  pass(100ms);
  EXPECT_EQ(servers[0].policer.gates().ladder().alone, before);
  EXPECT_TRUE(service.set_region(now, region));
  pass(100ms);
  EXPECT_EQ(servers[0].policer.gates().ladder().alone, alone_share(region));
  new_owner();
  pass(100ms);
  EXPECT_EQ(servers[0].policer.gates().ladder().alone, alone_share(region));
}

TEST_F(SessionStory, ServersAreWelcomedWithTheDefaultSlice) {
  EXPECT_FALSE(servers[0].agent.ready(now));
  pass(10ms);
  EXPECT_TRUE(servers[0].agent.ready(now));
  EXPECT_EQ(slice(0), to_fraction(default_slice(region)));
}

TEST_F(SessionStory, AServerWithAnotherRosterGetsNothing) {
  ++region.roster_version;
  servers[0].agent.set_region(now, region);
  pass(100ms);
  EXPECT_FALSE(servers[0].agent.greeted());
}

TEST_F(BusySession, TheSliceFollowsTheTraffic) {
  move_traffic_to(1);
  pass(200ms);
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(BusySession, ACutSliceMovesOnlyOnceItsDebtIsPaid) {
  const Instant paid = run_up_debt(250ms);
  servers[1].packet = 10'000;
  pass(paid - now - 1ms);
  EXPECT_EQ(slice(0), 0);
  EXPECT_LT(slice(1), 0.1);
  pass(200ms);
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(BusySession, ANewOwnerTakesOverTheSlicesAsTheyAre) {
  const double before = slice(0);
  new_owner();
  servers[1].packet = 10'000;
  for (int step = 0; step == 0 || (step < 100 && !service.allocating()); ++step) pass(kStep);
  servers[0].connected = false;
  pass(kLongestTokenDebt + 100ms);
  EXPECT_EQ(slice(0), before);
  EXPECT_LT(slice(1), 0.1);
  servers[0].connected = true;
  pass(3s);
  EXPECT_NEAR(slice(0), 0.5, 0.1);
  EXPECT_NEAR(slice(1), 0.5, 0.1);
}

TEST_F(BusySession, ANewOwnerHonoursTheDebtOfASliceThatWasCut) {
  const Instant paid = run_up_debt(300ms);
  pass(100ms);
  ASSERT_LT(slice(0), 0.2);
  const double free = 1 - to_fraction(servers[0].policer.gates().open(now, kCap).allowance.owed(now));
  new_owner();
  servers[1].packet = 10'000;
  pass(paid - now - 1ms);
  EXPECT_LT(slice(1), free + 0.01);
}

TEST_F(SessionStory, ANewOwnerHonoursTheDebtOfAnEarlierPool) {
  pass(2s);
  servers[0].policer.gates().open(now, kCap).tokens_paid_by = now + 300ms;
  new_owner();
  servers[1].packet = 10'000;
  pass(299ms);
  EXPECT_LE(slice(1), to_fraction(default_slice(region)));
  pass(200ms);
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(BusySession, ANewOwnerWaitsOutTheLeaseAndGraceOfAServerThatItCannotHear) {
  cut_off(0);
  new_owner();
  move_traffic_to(1);
  pass(kLeaseLength + 1ms);
  EXPECT_FALSE(service.allocating());
  prove_silent(0);
  pass(kGraceLength - 2ms);
  EXPECT_FALSE(service.allocating());
  pass(200ms);
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(BusySession, AServerThatLostItsLeaseComesBackWithNothing) {
  cut_off(0);
  move_traffic_to(1);
  pass(kLeaseLength + 1ms);
  EXPECT_LT(slice(1), 0.1);
  prove_silent(0);
  pass(1s);
  EXPECT_GT(slice(1), 0.9);
  servers[0].renews = true;
  pass(20ms);
  servers[0].connected = true;
  pass(100ms);
  EXPECT_TRUE(servers[0].agent.ready(now));
  EXPECT_EQ(slice(0), 0);
}

// Server 0 keeps its lease, but its short lease has just run out.
class LapsedSession : public BusySession {
 protected:
  void SetUp() override {
    short_lease = 170ms;
    BusySession::SetUp();
    before = slice(0);
    servers[0].renews_short = false;
    pass(short_lease + 1ms);
    ASSERT_EQ(slice(0), 0.25);
  }

  // The owner gives the rest to server 1, and server 0 does not hear of it.
  void lose_the_excess_unawares() {
    servers[0].connected = false;
    servers[1].packet = 10'000;
    prove_lapsed(0);
    pass(50ms);
    ASSERT_GT(slice(1), 0.7);
  }

  double before = 0;
};

TEST_F(LapsedSession, ItCostsARoundTripAndNoTokens) {
  GateTable& gates = servers[0].policer.gates();
  EXPECT_TRUE(gates.has_pool(gates.open(now, kCap)));
  EXPECT_TRUE(servers[0].agent.ready(now));
  servers[0].renews_short = true;
  pass(3 * kStep);
  EXPECT_EQ(slice(0), before);
}

TEST_F(LapsedSession, TheNextShortLeaseDoesNotBringBackWhatOthersWereGiven) {
  lose_the_excess_unawares();
  servers[0].renews_short = true;
  pass(20ms);
  EXPECT_EQ(slice(0), 0.25);
  servers[0].connected = true;
  pass(3s);
  EXPECT_NEAR(slice(0), 0.5, 0.1);
}

TEST_F(LapsedSession, TheCutComesBeforeTheNextShortLeaseIsConfirmed) {
  lose_the_excess_unawares();
  servers[0].connected = true;
  pass(200ms);
  EXPECT_EQ(servers[0].policer.gates().open(now, kCap).allowance.slice(), even_share(region));
}

TEST_F(LapsedSession, ANewOwnerDoesNotBringBackWhatOthersWereGiven) {
  lose_the_excess_unawares();
  new_owner();
  servers[0].renews_short = servers[0].connected = true;
  servers[2].connected = false;  // So the new owner cannot cut anything yet.
  pass(50ms);
  EXPECT_EQ(slice(0), 0.25);
  servers[2].connected = true;
  pass(3s);
  EXPECT_NEAR(slice(0), 0.5, 0.1);
}

TEST_F(LapsedSession, ALateProofDoesNotCoverTheNextShortLease) {
  const Silence proof{0, servers[0].terms.short_lease_until, now};
  servers[0].renews_short = true;
  pass(10ms);
  servers[0].connected = false;
  servers[1].packet = 10'000;
  owner_lease.short_silences.push_back(proof);
  pass(100ms);
  EXPECT_GT(slice(0), 0.9);
  EXPECT_LT(slice(1), 0.1);
}

TEST_F(LapsedSession, ALateConfirmationDoesNotCoverTheNextShortLease) {
  on_message = [&](wire::SliceMessage& message) {
    if (message.frame().batch().has_short_lease())
      message.mutable_frame()->mutable_batch()->set_short_lease(1);
  };
  servers[0].renews_short = true;
  pass(10ms);
  EXPECT_EQ(slice(0), 0.25);
}

TEST_F(BusySession, AServerThatLeavesHandsItsSliceOnAtOnce) {
  servers[0].agent.leave(now);
  move_traffic_to(1);
  pass(200ms);
  EXPECT_TRUE(servers[0].agent.has_left());
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(BusySession, ANewcomerGetsNoDefaultSliceOfABusyCap) {
  add_server(ServerState::kJoining);
  pass(100ms);
  EXPECT_TRUE(servers[4].agent.ready(now));
  EXPECT_EQ(slice(4), 0);
}

TEST_F(SessionStory, MessagesOfAnEarlierOwnerOrLeaseChangeNothing) {
  std::vector<wire::SliceBundle> old;
  on_message = [&](const wire::SliceMessage&) {
    if (passing.server() == 0) old.push_back(passing);
  };
  servers[0].packet = 10'000;
  pass(500ms);
  on_message = nullptr;
  servers[1].packet = std::exchange(servers[0].packet, 0);
  pass(500ms);
  new_owner();
  for (int step = 0; step < 20; ++step, pass(kStep)) {
    for (const wire::SliceBundle& bundle : old) {
      servers[0].agent.receive(now, bundle);
      service.receive(now, server_id(0), bundle);
    }
    ASSERT_EQ(slice(0), 0);
  }
  EXPECT_TRUE(service.allocating());
}

}  // namespace
}  // namespace tidegate
