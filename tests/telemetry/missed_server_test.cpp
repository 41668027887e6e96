// What a replica bills when a server joined while it was down.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Ge;
using testing::Pair;

constexpr NodeId kS4 = server_id(4);

// a0 is down while s4 joins and forwards, and is back with its old list of servers.
class MissedServerTest : public UsageTest {
 protected:
  MissedServerTest() {
    region.run(10s);
    region.kill(kA0);
    region.freeze_region(kA0, true);
    region.add_server(kS4);
    region.offer(kS4, passing(kAcme, 1000));
    region.run(100s);
    region.cut_off(kS4, true);
  }
};

TEST_F(MissedServerTest, AReplicaThatMeetsNoOtherGivesNoBill) {
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.start(kA0);
  region.run(60s);
  for (const Second until : {region.now() + kInterval, region.now() - 60}) {
    EXPECT_EQ(region.usage(0, {.name = "acme"}, {FakeRegion::kStart, until}).status().code(),
              absl::StatusCode::kUnavailable);
  }
  region.freeze_region(kA0, false);
  region.start(kA1);
  region.run(5s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(4, Ge(60))));
}

TEST_F(MissedServerTest, AReplicaThatKnowsOnlyItsNameGivesNoBillUntilItHearsIt) {
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.freeze_region(kA0, false);
  region.start(kA0);
  region.run(10s);
  EXPECT_EQ(region.usage(0, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable);
  region.cut_off(kS4, false);
  settle();
  EXPECT_EQ(ingress(report()).total_bytes, region.forwarded(kAcme));
}

TEST_F(MissedServerTest, AReplicaAsksTheOthersBeforeItGivesABill) {
  region.cut_off(kA1, true);
  region.cut_off(kA2, true);
  region.start(kA0);
  region.run(1s);
  region.cut_off(kA2, false);  // Its books are still waiting for a1.
  EXPECT_THAT(gaps(report()), Contains(Pair(4, Ge(100))));
}

// It has the newest roster, but lost the others before their books could tell it of s4.
TEST_F(MissedServerTest, AReplicaThatMissedItsRemovalTooGivesNoBillUntilItMeetsAnother) {
  region.kill(kS4);
  region.remove_server(kS4);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.freeze_region(kA0, false);
  region.start(kA0);
  region.run(10s);
  EXPECT_EQ(region.usage(0, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable);
  region.start(kA1);
  region.run(15s);
  for (const NodeId replica : {kA0, kA1}) region.kill(replica);
  region.start(kA0);
  region.run(3s);
  EXPECT_THAT(gaps(report()), Contains(testing::Key(4)));
}

TEST_F(MissedServerTest, AnEmptyBookMakesNoMajorityThatKnowsOfIt) {
  region.kill(kA1);
  region.wipe(kA2);
  region.start(kA2);
  region.start(kA0);
  region.run(1s);
  EXPECT_THAT(region.usage(0, {.name = "acme"}).status().message(),
              testing::HasSubstr("servers have joined"));
}

TEST_F(MissedServerTest, AReplicaWithNoRoomForItsAccountGivesNoBill) {
  region.start(kA0);
  region.fill_disk(kA0, true);
  region.run(40s);
  EXPECT_THAT(region.usage(0, {.name = "acme"}).status().message(),
              testing::HasSubstr("servers have joined"));
}

TEST_F(MissedServerTest, IfTheOnlyBookThatHeardItIsAwayItIsAGapForAllTheTimeMissed) {
  region.kill(kA1);
  region.wipe(kA2);
  region.freeze_region(kA0, false);
  for (const NodeId replica : {kA0, kA2}) region.start(replica);
  region.run(15s);
  for (const std::uint16_t replica : {0, 2})
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(4, Ge(110))));
}

// The other servers are off, so no statement tells of the roster.
TEST_F(UsageTest, AServerThatJoinedWhileEveryBookWasAwayIsAGapForAllThatTime) {
  region.run(10s);
  stop_everything();
  region.add_server(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(100s);
  region.kill(kS4);
  start_the_rest();
  region.kill(kA2);
  region.run(15s);
  EXPECT_THAT(gaps(report()), Contains(Pair(4, Ge(110))));
}

TEST_F(MissedServerTest, AnOldRosterEndsNobodysGap) {
  region.start(kA0);
  region.run(1000s);
  region.kill(kS4);
  region.remove_server(kS4);
  region.freeze_region(kA0, false);
  region.run(400s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(4, Ge(1000)))) << "a" << replica;
}

}  // namespace
}  // namespace tidegate::telemetry
