// A new owner, and a server whose lease goes on for a while though it never greets.
#include "session/session_story.h"

namespace tidegate {
namespace {

class LateSilence : public SessionStory {
 protected:
  // Server 0 holds nearly the whole cap. Its lease ends `after` a new owner has come, which cannot hear it.
  void lose_server_0(Duration after) {
    servers[0].packet = 10'000;
    pass(1s);
    ASSERT_GT(slice(0), 0.9);
    servers[0].connected = false;
    new_owner();
    servers[1].packet = 10'000;
    pass(after - kLeaseLength);
    cut_off(0);
    pass(kLeaseLength + 1ms);
    prove_silent(0);
  }
};

TEST_F(LateSilence, ANewOwnerOpensAtTheLeasesEndAndWithholdsTheGrace) {
  lose_server_0(900ms);
  pass(200ms);
  EXPECT_TRUE(service.allocating());
  EXPECT_GT(slice(1), 0.7);
  pass(400ms);
  EXPECT_GT(slice(1), 0.9);
  EXPECT_LE(highest_sum, to_fraction(kLedgerLimit));
}

// At the lighter load the others keep their default slices, and so name no cap in their greetings.
struct LateSilenceAtLoad : LateSilence, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Loads, LateSilenceAtLoad, testing::Values(1200, 10'000));

TEST_P(LateSilenceAtLoad, ACapThatWakesDuringTheGraceIsChargedToo) {
  servers[0].packet = GetParam();
  pass(1s);
  servers[0].connected = false;
  new_owner();
  pass(500ms);
  cut_off(0);
  pass(kLeaseLength + 1ms);
  prove_silent(0);
  pass(20ms);
  servers[1].packet = 10'000;
  pass(300ms);
  EXPECT_GT(slice(1), 0.5);
  EXPECT_LE(highest_sum, to_fraction(kLedgerLimit));
}

// It has not heard of the newcomers, so its grace is a quarter of the cap.
TEST_F(LateSilence, TheGraceIsChargedByTheSmallestRosterThatTheServerMayHave) {
  const Region old_region = region;
  servers[0].packet = 10'000;
  pass(1s);
  for (int newcomer = 0; newcomer < 4; ++newcomer) {
    add_server(ServerState::kJoining);
    servers[0].agent.set_region(now, old_region);
  }
  servers[0].connected = false;
  new_owner();
  servers[1].packet = 10'000;
  pass(500ms);
  cut_off(0);
  pass(kLeaseLength + 1ms);
  prove_silent(0);
  pass(300ms);
  EXPECT_GT(slice(1), 0.5);
  EXPECT_LE(slice(1), 0.76);
}

}  // namespace
}  // namespace tidegate
