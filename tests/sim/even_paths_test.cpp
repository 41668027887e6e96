// Every server is equally far from every replica, at about the longest round trip that is promised for.
#include <gtest/gtest.h>

#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// The owner has more work than the others, so more of its answers take just over 50 ms.
TEST(EvenLongPaths, GiveNoReasonToMoveTheOwner) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Sharers region(8, 12s, seed);
    region.plan.conditions.delay = 800us;
    region.plan.conditions.jitter = 600us;
    region.plan.conditions.allocator_code = {.step = 60us, .message = 60us};
    for (int i = 0; i < 10; ++i)
      region.offer(region.script.add_group(fmt::format("g{}", i), mbps(10)), mbps(20), 1500,
                   server_range(0, 8));
    region.lengthen_paths(24);
    int moves = 0;
    const Outcome outcome = simulate(region.plan, {}, {.write = [&](std::string_view line) {
                                       moves +=
                                           line.find("graded their paths") == std::string_view::npos ? 0 : 1;
                                     }});
    EXPECT_EQ(moves, 0) << seed;
    for (const Violation& violation : outcome.violations) ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

// The flow moves to another server four times a second. The auditor allows 2 s after each move, so this goes
// by the mean.
TEST(FloorKnownIssue, DemandThatHopsOnALongPath) {
  Sharers region(8, 8s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  for (int hop = 0; hop < 24; ++hop) {
    region.offer(group, mbps(150), 1500, {static_cast<std::uint16_t>(hop % 8)});
    region.last_row().start = hop * 250ms;
    region.last_row().end = 2s + (hop + 1) * 250ms;
  }
  region.lengthen_paths(24);
  const audit::Totals totals = region.play().totals;
  const double of_the_cap = 1.5 * static_cast<double>(totals.received) / static_cast<double>(totals.sent);
  known_issue::fails("hopping-demand", [&] { EXPECT_GE(of_the_cap, 0.9); });
}

TEST(FloorKnownIssue, SmallCapsOnLongAndLossyPaths) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Sharers region(8, 20s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(10));
    region.offer(region.script.add_group("acme", mbps(10)), mbps(15), scenario::kImix, server_range(0, 8));
    region.offer(region.script.add_group("receiver", mbps(10)), mbps(15), 1500, server_range(0, 8));
    region.send_last_row_from(sender);
    region.script.fault(1s, "degrade", "s0-7", "delay_ms=20 jitter_ms=4 loss=0.045");
    const Outcome outcome = simulate(region.plan, {});
    for (const Violation& violation : outcome.violations) EXPECT_EQ(violation.check, "floor");
    least = std::min(least, outcome.report.floor.value().value);
  }
  known_issue::fails("long-path-floor", [&] { EXPECT_GE(least, 0.9); });
}

}  // namespace
}  // namespace tidegate::sim
