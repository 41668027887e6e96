// A server that fails its readiness check before it stops.
#include "node/small_region.h"
#include "packet/header.h"

namespace tidegate::test {
namespace {

class Withdrawal : public SmallRegion {
 protected:
  Withdrawal() { found(); }

  ServerNode& server() { return *s(0).server; }

  bool forwards() {
    const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(0x0a000001), 100};
    Decision decision;
    server().admit(now, {&packet, 1}, {&decision, 1});
    server().sent(now);
    return decision.verdict == Verdict::kForward;
  }

  // How long the server stays if routers go on sending to it for so long.
  Duration stay_with_traffic_for(Duration traffic) {
    const Instant begun = now;
    EXPECT_TRUE(server().ready(now));
    server().withdraw(now);
    for (;; run(10ms)) {
      EXPECT_FALSE(server().ready(now));
      EXPECT_TRUE(now >= begun + traffic || forwards());
      if (now >= server().withdrawn_at(now)) return now - begun;
      server().withdraw(now);
    }
  }
};

TEST_F(Withdrawal, AnIdleServerGoesAtOnce) { EXPECT_EQ(stay_with_traffic_for(0s), 0s); }

TEST_F(Withdrawal, ABusyOneForwardsUntilASecondAfterItsLastPacket) {
  EXPECT_EQ(stay_with_traffic_for(2010ms), 3s);
}

TEST_F(Withdrawal, OneWhoseTrafficNeverLeavesGoesAfterFiveSeconds) {
  EXPECT_EQ(stay_with_traffic_for(1h), 5s);
}

TEST_F(Withdrawal, OneThatDropsEverythingDoesNotWait) {
  start({server_id(0)});
  EXPECT_FALSE(forwards());
  server().withdraw(now);
  EXPECT_LE(server().withdrawn_at(now), now);
}

}  // namespace
}  // namespace tidegate::test
