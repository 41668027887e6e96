#include "allocate/bounded_plan.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

TEST(BoundedPlan, IsCutToTheCapacityButForSilentServers) {
  std::array<Claim, 3> claims;
  Plan plan;
  for (Claim& claim : claims) {
    claim.reach = &claim == &claims.back() ? Reach::kSilent : Reach::kNear;
    plan.slices.push_back({.share = 3000});
  }
  cut_to_capacity(plan, {.claims = claims, .capacity = 4000});
  EXPECT_EQ(plan.slices[0].share, 2000);
  EXPECT_EQ(plan.slices[1].share, 2000);
  EXPECT_EQ(plan.slices[2].share, 3000);
}

}  // namespace
}  // namespace tidegate
