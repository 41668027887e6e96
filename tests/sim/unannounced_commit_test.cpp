// A leader that falls silent just after it has saved a change.
#include "sim/story.h"

namespace tidegate::sim {
namespace {

// The server has the change. The other replicas have it in their logs, but were not told that it is saved,
// and can save nothing more while a replica and most servers are out of reach.
TEST(ScriptedUnannouncedCommit, LeavesTheOtherReplicasAnOwner) {
  for (const char* fault : {"mute", "partition"}) {
    for (Duration after = 0s; after < 16ms; after += 2ms) {
      SCOPED_TRACE(after / 1ms);
      Story story(8s);
      story.seat_a0();
      story.flood({0}, 6s);
      story.script.fault(1s, "degrade", "a1-2", "delay_ms=3");
      story.script.fault(3800ms, "kill", "s1-3");
      story.script.change(4s, {.group = story.group, .caps = {scenario::mbps(30), scenario::mbps(30)}});
      story.script.fault(4s + after, fault, "a0", "a1-2");
      const audit::Totals totals = story.play().totals;
      EXPECT_GT(static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.9 * 30 / 80);
    }
  }
}

}  // namespace
}  // namespace tidegate::sim
