#include "rehearsal/costs.h"

#include <gtest/gtest.h>

namespace tidegate::rehearsal {
namespace {

TEST(Costs, AStarvedControlThreadVoidsAMissedFloorAndNothingElse) {
  const Spending spending = {{server_id(0), {{0, 0, 0, 0}, {100, 1, 0.5, 0.1}, {300, 2, 0.6, 1}}},
                             {allocator_id(0), {{0, 0, 0, 0}, {400, 0.25, 0, 1}, {700, 0.5, 0, 2}}}};
  const Costs whole = costs_between(spending, 0, 2);
  EXPECT_DOUBLE_EQ(whole.control_bytes_per_second, 500);
  EXPECT_DOUBLE_EQ(whole.busiest_allocator_cores, 0.25);
  EXPECT_DOUBLE_EQ(whole.busiest_control_cores, 0.5);

  audit::Report report;
  EXPECT_FALSE(starvation(whole, report));
  report.breaches.push_back({audit::Promise::kFloor});
  EXPECT_TRUE(starvation(whole, report));
  EXPECT_FALSE(starvation(costs_between(spending, 0, 1), report));
  report.breaches.push_back({audit::Promise::kStrictCap});
  EXPECT_FALSE(starvation(whole, report));
}

}  // namespace
}  // namespace tidegate::rehearsal
