// A replica that returns with an outdated account of a server must not end that server's gap.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::Ge;
using testing::Pair;

// a2 is away while s1 forwards unheard into the next interval, and is removed. Its book has s1 as removed
// before.
class ReturningReplicaTest : public UsageTest {
 protected:
  void drain_and_add_again(bool is_watched = true) {
    region.run(20s);
    region.drain(kS1);
    region.run(3s);
    region.stop(kS1);
    region.run(3s);
    region.remove_server(kS1);
    region.run(10s);
    region.kill(kA2);
    region.freeze_region(kA2, true);
    if (!is_watched) {
      for (const NodeId replica : {kA0, kA1}) region.kill(replica);
    }
    region.add_server(kS1);
    region.offer(kS1, passing(kAcme, 1000));
    if (is_watched) return;
    for (const NodeId replica : {kA0, kA1}) region.start(replica);
  }

  void expect_the_gap_to_stay() {
    region.cut_off(kS1, true);
    run_into_next_interval(10);
    region.kill(kS1);
    region.remove_server(kS1);
    run_into_next_interval(10);
    const std::map<int, Second> before = gaps(report());
    ASSERT_THAT(before, ElementsAre(Pair(1, Ge(kInterval))));
    region.freeze_region(kA2, false);
    if (!region.is_up(kA2)) region.start(kA2);
    region.run(70s);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_EQ(gaps(report(replica)), before) << "a" << replica;
  }
};

TEST_F(ReturningReplicaTest, AnEarlierRemovalEndsNoGap) {
  drain_and_add_again();
  region.run(30s);
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorIfTheReplicaIsBackEarlierAndKeepsItsOldRoster) {
  drain_and_add_again();
  region.run(30s);
  region.start(kA2);
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorIfNoBookHasHeardTheServerSince) {
  drain_and_add_again();
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorIfNoReplicaSawItsAdditionEither) {
  drain_and_add_again(/*is_watched=*/false);
  expect_the_gap_to_stay();
}

TEST_F(ReturningReplicaTest, NorIfNoOtherServerRunsToStateTheRoster) {
  for (const std::uint16_t server : {0, 2, 3}) region.stop(server_id(server));
  drain_and_add_again(/*is_watched=*/false);
  region.cut_off(kS1, true);
  run_into_next_interval(10);
  region.kill(kS1);
  region.remove_server(kS1);
  region.run(10s);
  region.freeze_region(kA2, false);
  for (const NodeId node : {kA2, server_id(0), server_id(2), server_id(3)}) region.start(node);
  region.run(70s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(report(replica).intervals.at(1).gaps, testing::Contains(testing::Field(&Gap::server, 1)));
}

TEST_F(ReturningReplicaTest, NorDoesTheBookOfAnEarlierRelease) {
  region.run(20s);
  region.kill(kA2);
  region.disk(kA2).run("DELETE FROM tenures");
  region.run(30s);
  expect_the_gap_to_stay();
}

}  // namespace
}  // namespace tidegate::telemetry
