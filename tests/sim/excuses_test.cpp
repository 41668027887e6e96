// What the simulator does not hold against a region.
#include <gmock/gmock.h>

#include "sim/story.h"

namespace tidegate::sim {
namespace {

bool excuses(const Story& story, std::string_view node) {
  bool excused = false;
  const std::string wanted = fmt::format(" {} is excused", node);
  const auto write = [&](std::string_view line) { excused |= line.ends_with(wanted); };
  for (const Violation& violation : simulate(story.plan, {}, {.write = write}).violations)
    ADD_FAILURE() << violation.check << ": " << violation.detail;
  return excused;
}

TEST(Excuses, AWipedReplicaHasOneOnlyIfTheOtherThatRunsMayLackAChange) {
  for (const bool was_away : {false, true}) {
    Story story(8s);
    story.flood({0, 1}, 4s);
    if (was_away) story.script.fault(2s, "kill", "a2");
    story.script.fault(4s, "kill", "a1");
    story.script.fault(4s, "wipe", "a0");
    if (was_away) story.script.fault(4s, "start", "a2");
    EXPECT_EQ(excuses(story, "a0"), was_away);
  }
}

TEST(Excuses, AColdStartHasOneOnlyWithTooFewWitnesses) {
  for (const bool all_servers : {false, true}) {
    Story story(8s);
    story.flood({0, 1}, 4s);
    story.script.fault(3s, "kill", "a0-2 s0-3");
    story.script.fault(4s, "start", all_servers ? "a0-1 s0-3" : "a0-1 s0-1");
    EXPECT_EQ(excuses(story, "a0"), !all_servers);
    EXPECT_EQ(excuses(story, "s0"), !all_servers);
  }
}

TEST(Excuses, TroubledDisksOfReplicasThatRunAreNone) {
  using enum Mishap::Kind;
  for (const Mishap::Kind kind : {kSlowDisk, kStuckDisk, kFullDisk}) {
    Story story(6s);
    story.flood({0, 1});
    story.plan.callers = 1;
    story.plan.time_between_calls = 100ms;
    story.mishap(1s, kind, "a0-2", 4s);
    EXPECT_NEAR(story.play().watched.at(0).floor_seconds, 5, 0.01);
  }
}

// On such disks it takes several seconds. Only the second after each step is not scored.
TEST(Excuses, TheReplacementOfAReplicaIsNone) {
  Story story(8s);
  story.flood({0, 1});
  story.script.fault(0s, "slow_disk", "a0-2", "delay_ms=900");
  story.mishap(1s, Mishap::Kind::kReplaceReplica, "a2", 0s);
  EXPECT_GT(story.play().watched.at(0).floor_seconds, 3.9);
}

}  // namespace
}  // namespace tidegate::sim
