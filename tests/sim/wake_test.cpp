// Servers that wake on a stopped clock, where no replica can tell them directly how long they were silent.
#include <gtest/gtest.h>

#include "sim/story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

using enum Mishap::Kind;

// Each is played on several seeds, as a server that wakes reads its packets first only by chance.
class ScriptedWake : public testing::TestWithParam<std::uint64_t> {
 protected:
  ScriptedWake() {
    story.plan.conditions.delay = 10ms;
    story.plan.conditions.clocks_stop_out_of_reach = true;
  }

  void expect_no_leak() const {
    const audit::Report report = simulate(story.plan, {}).report;
    EXPECT_GT(report.worst_strict_window.value, 0.95);
    EXPECT_LE(report.worst_strict_window.value, 1.0025);
  }

  // s0 sleeps on its even share from 3 s to 7 s, and s1 is offered the whole cap.
  void stop_headless_server() {
    story.plan.scenario.servers = 2;
    story.flood({0, 1});
    story.mishap(3s, kStoppedClock, "s0", 4s);
  }

  Story story{9s, GetParam()};
};

TEST_P(ScriptedWake, AHeadlessServerLeaksNothingAfterTheReplicasRestarted) {
  story.script.fault(1s, "kill", "a0-2");
  story.script.fault(3100ms, "start", "a0-2");
  stop_headless_server();
  expect_no_leak();
}

TEST_P(ScriptedWake, ALeasedServerLeaksNothingAfterTheReplicasRestarted) {
  story.flood({0, 1});
  story.mishap(3s, kStoppedClock, "s0", 4s);
  story.script.fault(3s, "kill", "a0-2");
  story.script.fault(3100ms, "start", "a0-2");
  expect_no_leak();
}

// The other servers go headless meanwhile. s0 and the replicas have lost the same time, so they agree.
TEST_P(ScriptedWake, AServerThatWasPausedWithTheReplicasLeaksNothing) {
  story.plan.scenario.servers = 8;
  story.plan.tolerated_dead = 1;
  story.plan.conditions.delay = 20ms;
  story.flood({0});
  story.flood(scenario::server_range(1, 7), 3s);
  story.mishap(2s, kStoppedClock, "s0 a0-2", 3s);
  expect_no_leak();
}

TEST_P(ScriptedWake, AServerThatOnlyAPeerCanReachLeaksNothing) {
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0", "a0-2 s1-2");
  story.mishap(2s, kStoppedClock, "s0", 3s);
  expect_no_leak();
}

// No peer can know that it is the one, and the replicas' relayed reminders come to it only in its turn.
TEST_P(ScriptedWake, AServerThatOnlyOnePeerOfManyCanReachLeaksNothing) {
  story.plan.scenario.duration = 5s;
  story.plan.scenario.servers = 64;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0", "a0-2 s1-59 s61-63");
  story.mishap(2s, kStoppedClock, "s0", GetParam() * 300ms);
  expect_no_leak();
}

// The peer has no replica's reminders to pass on.
TEST_P(ScriptedWake, AServerThatIsCutOffTogetherWithAPeerLeaksNothing) {
  story.plan.scenario.servers = 8;
  story.plan.tolerated_dead = 1;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0 s7");
  story.mishap(2s, kStoppedClock, "s0", 3s);
  expect_no_leak();
}

// The peer has no stamp of s0's, and no backlog builds up.
TEST_P(ScriptedWake, AServerThatWakesSoonAfterItWasCutOffWithAPeerLeaksNothing) {
  story.plan.scenario.servers = 24;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0 s3");
  story.mishap(2s, kStoppedClock, "s0", 300ms);
  expect_no_leak();
}

// The peer has lately been on a slow path, and s0 is the last that it comes to.
TEST_P(ScriptedWake, AServerThatIsCutOffWithAPeerWhoseAnswersWereSlowLeaksNothing) {
  story.plan.scenario.duration = 5s;
  story.plan.scenario.servers = 64;
  story.flood({0, 2});
  story.script.fault(500ms, "degrade", "s1", "delay_ms=200");
  story.script.fault(1500ms, "heal");
  story.script.fault(2500ms, "partition", "s0-1");
  story.mishap(2500ms, kStoppedClock, "s0", 100ms + GetParam() * 200ms);
  expect_no_leak();
}

// The peer's lease has only just ended when it wakes, so few reminders have come.
TEST(ScriptedWakeOnAShortPath, AServerThatWakesJustAfterItsCutOffPeersLeaseEndsLeaksNothing) {
  Story story(8s);
  story.plan.conditions.clocks_stop_out_of_reach = true;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0 s3");
  story.mishap(2s, kStoppedClock, "s0", 700ms);
  EXPECT_LE(simulate(story.plan, {}).report.worst_strict_window.value, 1.01);
}

TEST(ScriptedWakeOnAShortPath, AServerThatOnlyOnePeerOfManyCanReachLeaksNothing) {
  Story story(5s);
  story.plan.scenario.servers = 64;
  story.plan.conditions.clocks_stop_out_of_reach = true;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0", "a0-2 s1-59 s61-63");
  story.mishap(2s, kStoppedClock, "s0", 900ms);
  EXPECT_LE(simulate(story.plan, {}).report.worst_strict_window.value, 1.01);
}

// The peer's own stamps of the replicas are older than any that s0 remembers.
TEST_P(ScriptedWake, APeerThatLostTheReplicasLongBeforeTellsItToo) {
  story.plan.scenario.servers = 24;
  story.flood({0, 1});
  story.script.fault(500ms, "partition", "s3", "a0-2");
  story.script.fault(3s, "partition", "s0 s3");
  story.mishap(3s, kStoppedClock, "s0", 300ms);
  expect_no_leak();
}

// The peer has no table, and so no roster and no stamp of any node's.
TEST_P(ScriptedWake, APeerThatRestartsBehindThePartitionTellsItToo) {
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0 s3");
  story.script.fault(2s, "kill", "s3");
  story.script.fault(2010ms, "start", "s3");
  story.mishap(2s, kStoppedClock, "s0", 1s);
  expect_no_leak();
}

// So few of its reminders have come that the network might have kept them.
TEST_P(ScriptedWake, APeerThatRestartsJustBeforeItWakesTellsItToo) {
  story.plan.conditions.workers.count = GetParam() - 1;
  story.flood({0, 1});
  story.script.fault(1s, "kill", "s3");
  story.script.fault(2s, "partition", "s0 s3");
  story.script.fault(3s - GetParam() * 120ms, "start", "s3");
  story.mishap(2s, kStoppedClock, "s0", 1s);
  expect_no_leak();
}

TEST_P(ScriptedWake, APeerThatWakesJustBeforeItOnARunningClockTellsItToo) {
  story.plan.conditions.delay = 50us;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0 s3");
  story.script.fault(2s, "pause", "s3");
  story.script.fault(2999ms, "resume", "s3");
  story.mishap(2s, kStoppedClock, "s0", 1s);
  expect_no_leak();
}

// s1 watches no further than s2, which cannot reach s0.
TEST_P(ScriptedWake, ACollectorTellsAServerThatNoOtherCanReach) {
  story.flood({0, 3});
  story.script.fault(2s, "partition", "s0", "a0-2 s2-3");
  story.script.fault(1s, "partition", "s1", "a0-2");
  story.mishap(2s, kStoppedClock, "s0", 3s);
  expect_no_leak();
}

TEST_P(ScriptedWake, AHeadlessServerThatHasJustStartedLeaksNothing) {
  story.plan.conditions.delay = 20ms;
  story.script.fault(10ms, "kill", "a0-2");
  story.script.fault(1200ms, "kill", "s0");
  story.script.fault(1300ms, "start", "s0");
  story.script.fault(3100ms, "start", "a0-2");
  stop_headless_server();
  expect_no_leak();
}

// Nothing reaches it, and it has no other clock. To it, this is a partition that began a moment ago.
TEST(ScriptedWakeKnownIssue, AServerThatNobodyCanReachLeaksNothing) {
  Story story(8s);
  story.plan.conditions.clocks_stop_out_of_reach = true;
  story.flood({0, 1});
  story.script.fault(2s, "partition", "s0");
  story.mishap(2s, kStoppedClock, "s0", 2s);
  const double worst = simulate(story.plan, {}).report.worst_strict_window.value;
  EXPECT_LE(worst, 1.01 + 0.4 / 2 + 0.4 / 4)
      << "more than its slice for a lease, and its even share for a grace";
  known_issue::fails("cut-off-wake-leaks", [&] { EXPECT_LE(worst, 1.01); });
}

// To the peer, this is a full link once more, which reminders to the whole roster would keep full.
double worst_beside_a_failing_path(int servers, Duration stop) {
  Story story(6s);
  story.plan.scenario.servers = servers;
  story.plan.conditions.delay = 10ms;
  story.plan.conditions.clocks_stop_out_of_reach = true;
  story.flood({0, 2});
  for (const Duration from : {500ms, 2000ms}) {
    story.script.fault(from, "degrade", "s1", "delay_ms=200");
    story.script.fault(from + 1s, "heal");
  }
  story.script.fault(4s, "partition", "s0-1");
  story.mishap(4s, kStoppedClock, "s0", stop);
  return simulate(story.plan, {}).report.worst_strict_window.value;
}

TEST(ScriptedWakeBesideAFailingPath, LeaksNothing) {
  EXPECT_LE(worst_beside_a_failing_path(64, 500ms), 1.01);
}

TEST(ScriptedWakeKnownIssue, NorOneThatWakesBesideAFailingPathBeforeItsTurn) {
  const double worst = worst_beside_a_failing_path(128, 400ms);
  EXPECT_LE(worst, 1.01 + 0.17 / 2) << "more than its slice for a short lease";
  known_issue::fails("slow-peer-reminds-late", [&] { EXPECT_LE(worst, 1.01); });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScriptedWake, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace tidegate::sim
