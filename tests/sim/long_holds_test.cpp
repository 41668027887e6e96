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

TEST_P(LongHolds, CountTheTimeInARelaysSocket) {
  story.plan.conditions.knows_arrivals = true;
  story.script.fault(1s, "kill", "a0-1");
  for (Duration at = 2500ms; at < 6s; at += 1100ms) {
    story.script.fault(at, "pause", "s0");
    story.script.fault(at + 270ms, "resume", "s0");
  }
  Duration longest{};
  for (const audit::PacketRecord& packet : simulate(story.plan, {}).packets) {
    if (packet.received_us < audit::PacketRecord::kLostByHarness)
      longest = std::max<Duration>(longest, (packet.received_us - packet.sent_us) * 1us);
  }
  EXPECT_LE(longest / 1ms, 300);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongHolds, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace tidegate::sim
