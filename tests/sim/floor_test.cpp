// Steady demand that once missed its floor.
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// The advice that a slice is all must not outlive the slice, or its server hardly asks.
TEST(Floor, ReturnsAfterTheLeaseOfADenseFlowsServerHasLapsed) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(24, 7s, seed);
    for (const char* const name : {"first", "second"})
      region.offer(region.script.add_group(name, mbps(10)), mbps(22), 1500, {0});
    region.script.fault(500ms, "pause", "s0-15");
    region.script.fault(3500ms, "resume", "s0-15");
    region.expect_floor_above(0.95);
  }
}

// Every server has seen equally many packets, so only its seed tells its draws from the others'.
TEST(Floor, HoldsForEvenlyPacedTrafficOnALongPath) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(48, 10s, seed);
    region.script.fault(0s, "degrade", "s0-47", "delay_ms=10");
    region.script.offer(
        region.script.add_group("acme", mbps(36)),
        {.start = 2s, .end = kForever, .rate = mbps(144), .bytes = 1500, .servers = server_range(0, 48)});
    region.expect_floor_above(0.92);
  }
}

}  // namespace
}  // namespace tidegate::sim
