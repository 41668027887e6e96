// The allocators die under a flow that the even shares could carry in full.
#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

std::uint64_t packets_lost(std::uint16_t servers, std::uint16_t carriers, Rate rate) {
  Sharers region(servers, 6s);
  region.offer(region.script.add_group("acme", mbps(10)), rate, 1000, server_range(0, carriers));
  region.last_row().pacing = Pacing::kEven;
  region.script.fault(3s, "kill", "a0-2");
  const audit::Totals totals = region.play().totals;
  return totals.sent - totals.received;
}

TEST(LostMajority, CostsAThinFlowWithASliceNothing) {
  EXPECT_EQ(packets_lost(3, 1, mbps(1)), 0);
  EXPECT_EQ(packets_lost(3, 1, mbps(3)), 0);
  EXPECT_EQ(packets_lost(8, 8, mbps(5)), 0);
}

// The cap has no room for the margins that slices need.
TEST(FloorKnownIssue, PooledFlowsWhenTheMajorityDies) {
  const std::uint64_t lost = packets_lost(8, 8, mbps(9));
  EXPECT_LE(lost, 800);
  known_issue::fails("pooled-flows-stop", [&] { EXPECT_EQ(lost, 0); });
}

}  // namespace
}  // namespace tidegate::sim
