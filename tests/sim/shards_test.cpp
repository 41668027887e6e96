// Whole regions whose caps are divided among several owners.
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// The full cap's pool has a long queue for the trains, in which the other shard's token runs out. The full
// cap's token must then outlast a second ask, which takes a round trip of 30 ms.
TEST(BetweenTwoShards, TrainsKeepTheFloorOnALongPath) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(8, 5s, seed);
    region.plan.conditions.shards.count = 2;
    region.plan.conditions.delay = 15ms;
    region.offer_trains(region.script.add_group("receiver", mbps(55)), mbps(40), 1500, 8, server_range(0, 8));
    region.send_last_row_from(region.script.add_group("sender", mbps(24)));
    region.expect_floor_above(0.9);
  }
}

TEST(FrameGap, AddsLittleDelayInALargeRosterOnAQuickPath) {
  Sharers region(400, 2s);
  region.offer(region.script.add_group("acme", mbps(20)), mbps(30), 1250, server_range(0, 400));
  EXPECT_LT(region.play().delays.by_class[audit::kSmooth].p99, 15ms);
}

TEST(FrameGap, CostsAFullCapLittleInALargeRosterOnASlowerPath) {
  Sharers region(800, 3500ms);
  region.plan.conditions.delay = 1ms;
  region.plan.conditions.jitter = 5ms;
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  region.offer(group, mbps(150), 1250, server_range(20, 400));
  region.last_row().end = 1500ms;
  region.offer(group, mbps(150), 1250, server_range(0, 20));
  region.last_row().start = 1500ms;
  EXPECT_LT(region.play().shortfall.total.shortfall(), 0.018);
}

TEST(BetweenTwoShards, TwoFullCapsLoseLittleMoreThanInOne) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(16, 5s, seed);
    region.offer(region.script.add_group("receiver", mbps(10)), mbps(25), 1500, server_range(0, 16));
    region.send_last_row_from(region.script.add_group("sender", mbps(10)));
    region.plan.conditions.shards.count = 1;
    const double in_one = region.play().shortfall.total.shortfall();
    region.plan.conditions.shards.count = 2;
    EXPECT_LT(region.play().shortfall.total.shortfall(), in_one + 0.01);
  }
}

}  // namespace
}  // namespace tidegate::sim
