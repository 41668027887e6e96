// Servers that stop in order and start again at once, with a handover in place of the wait.
#include <gtest/gtest.h>

#include "sim/story.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

void restart(Story& story, Duration at, std::string_view target) {
  story.script.fault(at, "stop", target);
  story.script.fault(at + 10ms, "start", target);
}

// A quarter of the cap, on the one server that restarts.
TEST(ScriptedHandover, StopsTrafficForUnderATenthOfASecond) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Story story(5s, seed);
    story.script.offer(story.group, {.end = kForever, .rate = mbps(10), .bytes = 1250, .servers = {0}});
    restart(story, 2s, "s0");
    const audit::Totals totals = story.play().totals;
    EXPECT_LT(totals.sent - totals.received, 100) << seed;  // A packet is a millisecond.
  }
}

// Slow flows of jumbo packets leave the longest debts, on slices and in the pool.
TEST(ScriptedHandover, KeepsTheCapWhileOwnersAndLinksFail) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Story story(8s, seed);
    scenario::Random& random = story.script.random();
    story.script.set_cap(story.group, mbps(10));
    story.script.offer(story.group, {.end = kForever,
                                     .rate = mbps(seed % 3 == 0 ? 80 : 14),
                                     .bytes = static_cast<std::uint16_t>(seed % 2 == 0 ? 9000 : 1500),
                                     .servers = {0, 1, 2, 3}});
    for (Duration at = 1s; at < 7s; at += 1500ms) {
      restart(story, at, random.chance(0.5) ? "s0-3" : "s1");
      const Duration mishap = at + random.below(40) * 1ms;
      if (random.chance(0.5)) {
        story.script.fault(mishap, "kill", "owner");
        story.script.fault(at + 500ms, "start", "a0-2");
      } else if (random.chance(0.5)) {
        story.script.fault(mishap, "partition", "s0-1 a0", "s2-3 a1-2");
        story.script.fault(at + 700ms, "heal");
      }
    }
    const audit::Report report = story.play();
    EXPECT_GT(report.totals.received, report.totals.sent / 20) << seed;
  }
}

}  // namespace
}  // namespace tidegate::sim
