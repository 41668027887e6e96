#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

class PowerCutTest : public UsageTest {
 protected:
  PowerCutTest() : UsageTest(1, /*on_files=*/true) {}

  void cut_servers() {
    for (std::uint16_t server = 0; server < 4; ++server) region.cut_power(server_id(server));
  }
  void cut_replicas() {
    for (const NodeId replica : {kA0, kA1, kA2}) region.cut_power(replica);
  }

  UsageReport restart_and_expect_gaps_for_the_loss() {
    region.run(5s);
    start_the_rest();
    region.run(20s);
    settle();
    UsageReport usage = report();
    std::uint64_t missing = 0;
    for (const auto& [server, seconds] : gaps(usage)) missing += seconds;
    EXPECT_LE(region.forwarded(kAcme), ingress(usage).total_bytes + 1000 * missing);
    return usage;
  }
};

TEST_F(PowerCutTest, OfEveryNodeCostsOnlyTheLastSecondsAndThoseAreAGap) {
  run_into_next_interval(40);
  cut_servers();
  cut_replicas();
  const UsageReport usage = restart_and_expect_gaps_for_the_loss();
  EXPECT_LE(region.forwarded(kAcme), ingress(usage).total_bytes + 4 * 1000 * 14);
}

TEST_F(PowerCutTest, OfServersThatNoReplicaHeardSparesTheIntervalsThatHaveEnded) {
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  run_into_next_interval(1);
  run_into_next_interval(40);
  cut_servers();
  EXPECT_EQ(ingress(restart_and_expect_gaps_for_the_loss()).bytes.at(1), kFullInterval);
}

TEST_F(PowerCutTest, OfAServerThatStartedUnheardAfterAPlannedStopIsAGap) {
  region.run(20s);
  stop_everything();
  region.start(kS1);
  region.run(50s);
  region.cut_power(kS1);
  EXPECT_GE(gaps(restart_and_expect_gaps_for_the_loss())[1], 50);
}

TEST_F(PowerCutTest, WithinTheFirstSecondOfAnIntervalLeavesItAGap) {
  region.run(200s);
  region.pause(kS1, true);  // Its monitor, which is waiting for the disk.
  run_into_next_interval(0);
  region.run(300ms);
  region.cut_power(kS1);
  region.pause(kS1, false);
  region.start(kS1);
  region.run(20s);
  EXPECT_THAT(report().intervals.at(1).gaps, testing::ElementsAre(Gap{1, 1}));
}

TEST_F(PowerCutTest, CountsTheSecondInWhichTheServerIsBack) {
  region.run(20s + 100ms);
  const Second from = region.now();
  region.pause(kS1, true);  // Its monitor, while it forwards on for 2.5 s.
  region.run(2500ms);
  region.kill(kS1);
  region.pause(kS1, false);
  region.start(kS1);
  const Second until = region.now() + 1;
  region.run(20s);
  EXPECT_EQ(gaps(report())[1], until - from);
}

// A drained server is removed, and a stopped one exits, however slow its disk is.
TEST_F(PowerCutTest, AServerSendsItsLastStatementBeforeItWaitsForItsDisk) {
  region.run(15s + 500ms);
  std::vector<bool> stop_is_stored;
  region.watch_sends(
      [&](NodeId from) { stop_is_stored.push_back(!ServerLog(region.disk(from)).is_marked_running()); });
  region.stop(kS1);
  EXPECT_THAT(stop_is_stored, testing::ElementsAre(false, false, false));
  EXPECT_FALSE(ServerLog(region.disk(kS1)).is_marked_running());
}

TEST_F(PowerCutTest, LowersNoBillThatWasBookedAndShown) {
  for (int phase = 0; phase < 4; ++phase) {
    region.run(10s + 500ms * phase);
    for (std::uint16_t server = 0; server < 4; ++server) region.stop(server_id(server));
    region.run(10ms);
    const std::uint64_t shown = ingress(report()).total_bytes;
    cut_replicas();
    for (const NodeId replica : {kA0, kA1, kA2}) region.start(replica);
    region.run(2s);
    EXPECT_EQ(ingress(report()).total_bytes, shown);
    start_the_rest();
  }
}

}  // namespace
}  // namespace tidegate::telemetry
