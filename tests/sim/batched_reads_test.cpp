// Busy servers read their packets by the clock, so smooth traffic reaches the policer in bunches.
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

struct BusyServers : Sharers {
  BusyServers(Duration length, std::uint64_t seed) : Sharers(96, length, seed) {
    plan.conditions.read_gap = 3ms;
    plan.conditions.delay = 200us;
    plan.conditions.jitter = 400us;
  }
};

// Until a cap has proved full it queues the excess. The run is so long that those packets are under 1% of
// all.
TEST(BatchedReads, AreNotQueuedLikeTrains) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    for (const std::uint16_t carriers : {1, 2}) {
      BusyServers region(20s, seed);
      region.offer(region.script.add_group("acme", mbps(20)), mbps(28), 1250, server_range(0, carriers));
      const audit::Quantiles delay = region.play().delays.by_class[audit::kSmooth];
      EXPECT_LT(to_seconds(delay.p99), 0.035) << carriers << " on seed " << seed;
      EXPECT_LT(to_seconds(delay.max), 0.120) << carriers << " on seed " << seed;
    }
  }
}

// Four such servers' flows stay in the pool, whose guard repeats its first burst's pause every second.
TEST(BatchedReads, LeaveNoDipASecondAfterAMoveToFewServers) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    BusyServers region(6s, seed);
    region.plan.conditions.timer_lateness = 500us;
    const std::uint32_t group = region.script.add_group("acme", mbps(200));
    for (int leg = 0; leg < 3; ++leg) {
      region.offer(group, mbps(300), 1250, leg == 1 ? server_range(4, 90) : server_range(0, 4));
      region.last_row().start = leg * 2s;
      region.last_row().end = (leg + 1) * 2s;
    }
    const audit::Report report = region.play();
    for (const auto& recovery : report.slowest_recoveries)
      EXPECT_TRUE(recovery.servers_before == 0 || recovery.took < 100ms) << to_seconds(recovery.took);
    audit::Loss steady;
    for (std::size_t second = 1; second < 6; ++second) steady += report.shortfall.by_second.at(second);
    EXPECT_LT(steady.shortfall(), 0.002);
  }
}

TEST(BatchedReads, CostACapWithRoomNothingAtItsMoves) {
  constexpr std::array<std::uint16_t, 6> kWidths = {1, 30, 2, 1, 12, 4};
  for (const std::uint64_t seed : {1, 2, 3, 4, 22}) {
    BusyServers region(6s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(200));
    std::uint16_t first = 0;
    Duration start{};
    for (const std::uint16_t width : kWidths) {
      region.offer(group, mbps(176), 1250, server_range(first, width));
      first += width;
      region.last_row().start = start;
      region.last_row().end = start += 1s;
    }
    const audit::Totals totals = region.play().totals;
    EXPECT_LE(totals.sent - totals.received, totals.sent / 10'000) << seed;
  }
}

}  // namespace
}  // namespace tidegate::sim
