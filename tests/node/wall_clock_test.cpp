#include "support/preloaded_cluster.h"

namespace tidegate {
namespace {

using SteppedWallClock = PreloadedCluster;

TEST_F(SteppedWallClock, LeaksNoCapAndStopsNoChange) {
  expect_flood_is_cut_to_10_mbps(server(0).data, sink);
  fault({"kill", "leader"});
  for (const std::uint64_t cap : {30'000'000, 20'000'000}) {
    ASSERT_TRUE(set_cap(Rate{cap}));
    EXPECT_EQ(api->get_group("acme").value().definition.limits.caps[0], Rate{cap});
  }
  EXPECT_TRUE(sink.gets_packet_via(server(1).data));
}

// Nothing waits an hour for the clock to come back, and no lease is an hour long.
TEST_F(SteppedWallClock, ALeaseStillEndsAndReturns) {
  fault({"partition", "s0"});
  EXPECT_TRUE(wait_until(kPatience, [&] { return !gauges(server_id(0)).leased; }));
  fault({"heal"});
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace tidegate
