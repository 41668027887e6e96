// Orderly stops and restarts while a replica and some servers are gone.
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

Story without_a_zone(std::uint64_t seed, Duration length) {
  Story story(length, seed);
  story.script.fault(1s, "kill", "s1-3 a2");
  return story;
}

TEST(ScriptedZoneLoss, TheFloorIsOwedAndKeptAfterAnOrderlyRestart) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Story story = without_a_zone(seed, 9s);
    story.flood({0});
    const char* const replica = seed % 2 == 0 ? "a0" : "a1";
    story.script.fault(4s, "stop", replica);
    story.script.fault(4500ms, "start", replica);
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

TEST(ScriptedZoneLoss, TrafficReturnsAfterEachReplicaHasBeenRestartedInTurn) {
  Story story = without_a_zone(1, 12s);
  story.flood({0}, 10s);
  story.script.fault(3s, "stop", "a0");
  story.script.fault(3500ms, "start", "a0");
  story.script.fault(6s, "stop", "a1");
  story.script.fault(8s, "start", "a1");
  const audit::Totals totals = story.play().totals;
  EXPECT_GT(static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.45);
}

TEST(ScriptedZoneLoss, AColdStartDoesNotNeedTheServerThatStoppedLast) {
  Story story(12s);
  story.plan.scenario.servers = 8;
  story.flood({0}, 10s);
  story.script.fault(1s, "stop", "s0-6");
  story.script.fault(4s, "stop", "s7");
  story.script.fault(5s, "stop", "a0-2");
  story.script.fault(6s, "start", "a0-1 s0-6");
  const audit::Totals totals = story.play().totals;
  EXPECT_GT(static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.45);
}

TEST(ScriptedAbsence, AServerThatKnowsNoNodeAnyMoreAsksTheReplicasThatRemindIt) {
  for (const bool restarts : {false, true}) {
    Story story(28s);
    story.flood({0}, 25s);
    story.script.fault(1s, "partition", "s0");
    story.mishap(2s, Mishap::Kind::kReplaceReplica, "a0", 0s);
    story.mishap(6s, Mishap::Kind::kReplaceReplica, "a1", 0s);
    story.mishap(10s, Mishap::Kind::kReplaceReplica, "a2", 0s);
    story.script.fault(15s, "kill", "s1-3");
    story.script.fault(16s, "heal");
    if (restarts) {
      story.script.fault(20s, "kill", "s0");
      story.script.fault(21s, "start", "s0");
    }
    const audit::Totals totals = story.play().totals;
    EXPECT_GT(static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.45);
  }
}

// Its table names no replica that is left.
TEST(ScriptedAbsence, AServerThatWasCutOffWhileEveryReplicaWasReplacedComesBack) {
  Story story(20s);
  story.flood({0}, 16s);
  story.script.fault(1s, "partition", "s0");
  story.mishap(2s, Mishap::Kind::kReplaceReplica, "a0", 0s);
  story.mishap(6s, Mishap::Kind::kReplaceReplica, "a1", 0s);
  story.mishap(10s, Mishap::Kind::kReplaceReplica, "a2", 0s);
  story.script.fault(15s, "heal");
  const audit::Totals totals = story.play().totals;
  EXPECT_GT(static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.45);
}

}  // namespace
}  // namespace tidegate::sim
