// What a replica bills when it has missed a server's coming or going.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;

using AbsenceTest = UsageTest;

constexpr NodeId kS4 = server_id(4);

TEST_F(AbsenceTest, AServerThatWasDrainedMeanwhileLeavesNoGap) {
  region.run(100s);
  region.kill(kA0);
  region.run(300s);
  region.drain(kS1);
  region.run(3s);
  region.stop(kS1);
  region.remove_server(kS1);
  region.run(900s);
  region.start(kA0);
  region.run(70s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(AbsenceTest, ADrainedServerKeepsItsHistoryForItsOwnRegion) {
  constexpr Key kOther = key_of(77, Direction::kIngress);
  region.offer(kS1, passing(kOther, 1000));
  region.run(20s);
  region.stop_traffic(kS1);
  region.drain(kS1);
  region.run(3s);
  region.stop(kS1);
  const auto is_billed = [&] {
    const UsagePage page = region.usage(0, {}).value();
    return std::ranges::any_of(page.report.groups,
                               [](const GroupUsage& one) { return one.group.serial == 77; });
  };
  ASSERT_TRUE(is_billed());
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  for (const NodeId node : {kA0, kA1, kA2, kS1}) region.start(node);
  region.run(70s);
  EXPECT_TRUE(is_billed());
}

TEST_F(AbsenceTest, AStopSaysNothingOfTheRestOfItsInterval) {
  region.run(20s);
  region.stop(kS1);
  region.run(5s);
  region.cut_off(kS1, true);
  region.start(kS1);
  region.run(100s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(100))));
}

TEST_F(AbsenceTest, AServerThatJoinedMeanwhileIsAGapFromItsBeginning) {
  region.kill(kA0);
  region.add_server(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(5s);
  region.cut_off(kS4, true);
  region.run(700s);
  region.start(kA0);
  region.run(70s);
  EXPECT_THAT(gaps(report(0)), ElementsAre(Pair(4, Ge(765))));
}

TEST_F(AbsenceTest, AnEmptyDiskThatItTakesForANewServerErasesNobodysGap) {
  region.kill(kA0);
  region.add_server(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(9s);
  region.wipe(kS4);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.run(20s);
  region.start(kS4);
  region.start(kA0);
  region.run(20s);
  start_the_rest();
  run_into_next_interval(70);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(4, Ge(27)))) << "a" << replica;
}

TEST_F(AbsenceTest, AServerThatIsRemovedUndrainedMayHaveRunSinceItsStop) {
  region.run(20s);
  region.stop(kS1);
  region.run(5s);
  region.cut_off(kS1, true);
  region.start(kS1);
  region.run(400s);
  region.kill(kS1);
  region.remove_server(kS1);
  region.run(900s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(1, AllOf(Ge(400), Le(2 * kInterval)))));
}

TEST_F(AbsenceTest, ADrainIsRememberedThroughRestartsAndByANewBook) {
  region.run(20s);
  region.drain(kS1);
  region.run(2s);
  region.kill(kS1);
  region.remove_server(kS1);
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  region.wipe(kA0);
  start_the_rest();
  region.kill(kS1);
  region.run(400s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) EXPECT_THAT(gaps(report(replica)), IsEmpty());
}

TEST_F(AbsenceTest, AReplicaThatSawEveryChangeBillsAlone) {
  region.add_server(kS4);
  region.run(10s);
  region.drain(kS4);
  region.run(3s);
  region.stop(kS4);
  region.remove_server(kS4);
  region.run(10ms);
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  region.start(kA0);
  settle();
  EXPECT_EQ(ingress(report()).total_bytes, region.forwarded(kAcme));
}

TEST_F(AbsenceTest, AServerThatFirstStartsAfterAnUpgradeIsNoGapBeforeThat) {
  region.add_server(kS4);
  region.wipe(kS4);
  region.run(100s);
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.kill(replica);
    region.disk(replica).run("DELETE FROM tenures");
  }
  start_the_rest();
  region.run(10s);
  region.start(kS4);
  region.run(40s);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

}  // namespace
}  // namespace tidegate::telemetry
