#include "datapath/ranking.h"

#include <gtest/gtest.h>

#include <array>

namespace tidegate {
namespace {

constexpr CapId kCeiling = cap_id(1, Direction::kIngress);
constexpr CapId kGroup = cap_id(2, Direction::kIngress);
constexpr CapId kOtherEnd = cap_id(3, Direction::kEgress);

Prospect at_full(CapId cap, Chance chance) { return {cap, chance, passing_of(chance), true, true}; }
Prospect with_room(CapId cap) { return {cap, kCertain, kCertain, false, false}; }

TEST(Ranking, TheStrictestCapDecidesWhichPacketsAreExcess) {
  const std::array route = {at_full(kOtherEnd, kCertain / 2), at_full(kGroup, kCertain / 4)};
  EXPECT_EQ(rank(route, kCertain / 4 - 1), Priority::kFair);
  EXPECT_EQ(rank(route, kCertain / 4), Priority::kExcess);
}

TEST(Ranking, AnAddressIsLightOnlyBesideBusierOnes) {
  EXPECT_EQ(rank(std::array{at_full(kGroup, kCertain)}, kCertain - 1), Priority::kLight);
  EXPECT_EQ(rank(std::array{with_room(kGroup)}, kCertain - 1), Priority::kFair);
}

TEST(Ranking, WhatAFullCeilingPassesIsLightAtItsOwnGroupOnly) {
  const Prospect ceiling = at_full(kCeiling, kCertain / 2);
  EXPECT_EQ(rank(std::array{ceiling, at_full(kGroup, kCertain)}, 0), Priority::kLight);
  EXPECT_EQ(rank(std::array{ceiling, at_full(kGroup, kCertain - 1)}, 0), Priority::kFair);
  EXPECT_EQ(rank(std::array{ceiling, at_full(kOtherEnd, kCertain)}, 0), Priority::kFair);
}

TEST(Ranking, APacketIsDemandAsFarAsItsOtherCapsPassIt) {
  const std::array route = {at_full(kCeiling, to_chance(0.45)), with_room(kGroup)};
  EXPECT_EQ(weight_at(route, route[0]), kCertain);
  EXPECT_NEAR(to_part(weight_at(route, route[1])), 0.5, 1e-6);
}

TEST(Ranking, HalvingLeavesFiveToTenTimesTheFairPackets) {
  for (Chance chance = 1; chance < kCertain / 5; chance += 1 + chance / 7) {
    const Chance left = after_halvings(chance, halvings_for(chance));
    EXPECT_LE(left, kCertain / 5) << chance;
    EXPECT_GT(left, kCertain / 10) << chance;
  }
  EXPECT_EQ(halvings_for(kCertain), 0);
  EXPECT_LT(after_halvings(kCertain / 2, 4), kCertain);
}

}  // namespace
}  // namespace tidegate
