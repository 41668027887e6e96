#include "slices/plan.h"

#include <gtest/gtest.h>

#include <array>
#include <numeric>
#include <random>
#include <vector>

#include "slices/trends.h"

namespace tidegate {
namespace {

TEST(Plan, TargetsFitTheBudgetAndFollowDemand) {
  std::mt19937 random(3);
  std::uniform_real_distribution<double> unit;
  for (int round = 0; round < 2000; ++round) {
    std::vector<Claim> claims(1 + random() % 96);
    const double scale = 4 * unit(random) / static_cast<double>(claims.size());
    for (Claim& claim : claims)
      claim = {.demand = scale * unit(random), .lump = 0.01 * unit(random), .error = unit(random)};
    const double budget = 0.1 + unit(random);
    const Pressure pressure = measure(claims);
    const Regime regime = choose_regime(pressure, budget, Regime::kRoomy);
    double total = divide(claims, pressure, budget, regime);
    for (const Claim& claim : claims) {
      total += claim.target;
      ASSERT_LE(claim.low, claim.target);
      if (regime >= Regime::kFull) {
        ASSERT_NEAR(claim.target, claim.demand * budget / pressure.demand, 1e-9);
      } else {
        ASSERT_GE(claim.low, claim.demand);
      }
    }
    ASSERT_LE(total, budget + 1e-9);
  }
}

TEST(Plan, TheLessRoomThereIsTheMoreClaimsAreThin) {
  ThinMargins margins{};
  for (int server = 0; server < 96; ++server)
    add_margin({.demand = 0.005, .lump = 0.0012, .error = 0.2}, margins);
  EXPECT_EQ(thin_level(margins, 1), 0);
  EXPECT_EQ(thin_level(margins, 0.5), 1);  // Four packets a second need most of their margin.
  const int level = thin_level(margins, 0.05);
  EXPECT_TRUE(is_thin({.demand = 0.005, .lump = 0.0012, .error = 0.2}, 1, level, true));
  EXPECT_FALSE(is_thin({.demand = 0.3, .lump = 0.0012, .error = 0.2}, 1, level, true));
}

TEST(Plan, OnlyTheThinnestSlicesNeedMoreOfTheirMargin) {
  const auto counted_margin = [](double lumps) {
    const double lump = 0.0005;
    const double demand = lumps * lump;
    ThinMargins margins{};
    add_margin({.demand = demand, .lump = lump}, margins);
    const std::array claims{Claim{.demand = demand, .lump = lump}};
    return std::reduce(margins.begin(), margins.end()) / measure(claims).margin;
  };
  EXPECT_DOUBLE_EQ(counted_margin(200), 1);
  EXPECT_DOUBLE_EQ(counted_margin(100), 1);
  EXPECT_DOUBLE_EQ(counted_margin(50), 1.35);
  EXPECT_DOUBLE_EQ(counted_margin(25), 1.35 * 1.35);
}

TEST(OverloadTrend, IgnoresTheDoubledDemandOfAMoveAndTheDipOfAnother) {
  const Instant start{10s};
  OverloadTrend trend;
  trend.observe(start, 1.8);
  trend.observe(start + 50ms, 0.9);
  EXPECT_FALSE(trend.overloaded(start + 1s));
  trend.observe(start + 1s, 1.5);
  EXPECT_TRUE(trend.overloaded(trend.review_at(start + 1s)));
  trend.observe(start + 2s, 0.2);
  trend.observe(start + 2050ms, 1.5);
  EXPECT_TRUE(trend.overloaded(start + 2050ms));
}

}  // namespace
}  // namespace tidegate
