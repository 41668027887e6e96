// On a busy host, a full cap has brief dips long after its traffic has moved.
#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// At 2 s, a cap's traffic moves between the first 4 servers and 90 others. Whole seconds keep the floor.
void expect_slow_recovery(bool is_to_few, bool old_servers_die, Duration target) {
  Duration slowest{};
  for (std::uint64_t seed = 1; seed <= 20 && slowest <= target; ++seed) {
    Sharers region(96, 4s, seed);
    region.plan.conditions.read_gap = 3ms;
    region.plan.conditions.delay = 300us;
    region.plan.conditions.jitter = region.plan.conditions.timer_lateness = 1ms;
    region.plan.conditions.longest_stall = 15ms;
    const std::uint32_t group = region.script.add_group("acme", mbps(200));
    const std::array carriers = {server_range(0, 4), server_range(4, 90)};
    region.offer(group, mbps(300), 1250, carriers[is_to_few ? 1 : 0]);
    region.last_row().end = 2s;
    region.offer(group, mbps(300), 1250, carriers[is_to_few ? 0 : 1]);
    region.last_row().start = 2s;
    if (old_servers_die) region.script.fault(2s, "pause", "s0-3");
    for (const auto& recovery : region.play().slowest_recoveries) {
      if (recovery.servers_before > 0) slowest = std::max(slowest, recovery.took);
    }
  }
  known_issue::fails("dip-after-a-move", [&] { EXPECT_LE(slowest / 1ms, target / 1ms); });
}

TEST(RecoveryKnownIssue, AMoveToFewServersOnABusyHost) { expect_slow_recovery(true, false, 25ms); }
TEST(RecoveryKnownIssue, AMoveFromDeadServersOnABusyHost) { expect_slow_recovery(false, true, 200ms); }

}  // namespace
}  // namespace tidegate::sim
