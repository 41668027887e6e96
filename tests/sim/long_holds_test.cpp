// Backlogs that look like huge trains, whose packets may wait for a second.
#include <gtest/gtest.h>

#include "sim/story.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

class LongHolds : public testing::TestWithParam<std::uint64_t> {
 protected:
  LongHolds() {
    story.plan.scenario.servers = 8;
    story.script.set_cap(story.group, mbps(10));
    story.script.offer(
        story.group,
        {.end = kForever, .rate = mbps(40), .bytes = 1200, .servers = scenario::server_range(0, 8)});
  }

  Story story{7s, GetParam()};
};

TEST_P(LongHolds, DoNotFollowAFewPausesOfTheWholeRegion) {
  for (Duration at = 2500ms; at < 4s; at += 458ms) {
    story.script.fault(at, "pause", "a0-2 s0-7");
    story.script.fault(at + 229ms, "resume", "a0-2");
    for (int server = 0; server < 8; ++server)
      story.script.fault(at + 229ms + server * 3ms, "resume", "s" + std::to_string(server));
  }
  EXPECT_EQ(simulate(story.plan, {}).report.delays.overdue, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongHolds, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace tidegate::sim
