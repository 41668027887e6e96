// The gaps of a server whose name leaves the roster and comes back.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;

// s1 is out of the roster for 1,000 s, and then an empty machine joins under its name.
class ReusedNameTest : public UsageTest {
 protected:
  void stay_out() {
    region.wipe(kS1);
    region.remove_server(kS1);
    region.run(1000s);
  }

  void add_again() { region.list_server(kS1); }

  void stay_out_and_return() {
    stay_out();
    add_again();
    region.start(kS1);
    region.run(70s);
  }

  void drain_and_add_again() {
    region.run(20s);
    region.drain(kS1);
    region.run(3s);
    stay_out();
    add_again();
    region.run(1s);
  }
};

TEST_F(ReusedNameTest, TheTimeSinceADrainIsNoGap) {
  region.run(20s);
  region.drain(kS1);
  region.run(3s);
  stay_out_and_return();
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), IsEmpty()) << "a" << replica;
}

TEST_F(ReusedNameTest, ANewMachineThatRunsByItsAdditionLeavesNoGap) {
  for (const Duration earlier : {0s, 30s}) {
    region.run(20s);
    region.drain(kS1);
    region.run(3s);
    stay_out();
    region.start(kS1);
    region.run(earlier);
    add_again();
    region.run(70s);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_THAT(gaps(report(replica)), IsEmpty()) << "a" << replica;
  }
}

TEST_F(ReusedNameTest, NorIfAnyOneReplicaFailsAsItIsAdded) {
  for (const NodeId failing : {kA0, kA1, kA2}) {
    region.run(20s);
    region.drain(kS1);
    region.run(3s);
    stay_out();
    region.start(kS1);
    region.wipe(failing);
    add_again();
    region.start(failing);
    region.run(70s);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_THAT(gaps(report(replica)), IsEmpty()) << "a" << replica;
  }
}

TEST_F(ReusedNameTest, OneThatIsNeverAddedLeavesTheOldGapAsItWas) {
  region.run(20s);
  stay_out();
  const std::map<int, Second> before = gaps(report());
  ASSERT_THAT(before, ElementsAre(Pair(1, Ge(277))));
  region.stop_traffic(kS1);
  region.start(kS1);
  region.run(20s);
  region.stop(kS1);
  region.run(40s);
  EXPECT_EQ(gaps(report()), before);
}

TEST_F(ReusedNameTest, BytesThatARemovedServerStatesAreBilled) {
  region.run(20s);
  region.stop(kS1);
  region.run(1s);
  stay_out();
  region.start(kS1);
  region.run(20s);
  region.stop(kS1);
  expect_exact_everywhere();
}

TEST_F(ReusedNameTest, OneThatStartsLaterLeavesNoGapEither) {
  drain_and_add_again();
  region.run(30s);
  region.start(kS1);
  region.run(70s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), IsEmpty()) << "a" << replica;
}

TEST_F(ReusedNameTest, ALateStartIsAGapUntilEveryReplicaHasBeenAsked) {
  drain_and_add_again();
  region.kill(kA2);
  region.run(700s);
  region.start(kS1);
  region.run(70s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(700))));
  region.kill(kA0);
  start_the_rest();
  region.run(70s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), IsEmpty()) << "a" << replica;
}

// To a0 this is the same as the late start above.
TEST_F(ReusedNameTest, AFirstRunThatOnlyOtherReplicasHeardAndThatIsLostIsAGap) {
  drain_and_add_again();
  region.kill(kA0);
  for (const std::uint16_t peer : {0, 2, 3}) region.cut_link(kS1, server_id(peer), true);
  region.start(kS1);
  region.offer(kS1, passing(kAcme, 1000));
  region.run(8s);
  region.wipe(kS1);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.start(kA0);
  region.run(22s);
  region.start(kS1);
  region.run(70s);
  settle();
  ASSERT_LT(ingress(report()).total_bytes, region.forwarded(kAcme));
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(30))));
  start_the_rest();
  run_into_next_interval(100);
  for (std::uint16_t replica = 0; replica < 3; ++replica)  // The others had booked its first second.
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(1, Ge(29)))) << "a" << replica;
}

TEST_F(ReusedNameTest, ACrashKeepsItsGapAndNoMore) {
  region.run(20s);
  stay_out_and_return();
  EXPECT_THAT(gaps(report(1)), ElementsAre(Pair(1, AllOf(Ge(277), Le(kInterval)))));
}

TEST_F(ReusedNameTest, TheEarlierDrainDoesNotSpeakForALaterRun) {
  region.run(20s);
  region.drain(kS1);
  region.run(3s);
  region.cut_off(kS1, true);
  stay_out_and_return();
  region.kill(kS1);
  region.remove_server(kS1);
  region.run(10s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(70))));
}

}  // namespace
}  // namespace tidegate::telemetry
