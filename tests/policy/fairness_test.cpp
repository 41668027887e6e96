#include "policy/fairness.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

constexpr double kCap = 1e6;
constexpr MemberKey kFlood = 1;
constexpr MemberKey kDownload = 3;
constexpr MemberKey kPing = 5;
constexpr double kBesideAFlood = 0.625;  // Half the cap, and a quarter more for TCP's swing.

Demand from(MemberKey key, double load) { return {.rate = load * kCap, .members = {{{key, 1}}}}; }

TEST(Fairness, ACapWithRoomThinsNobody) {
  const Fairness fairness = share_fairly(std::array{from(kFlood, 0.5), from(kPing, 0.2)}, kCap);
  EXPECT_FALSE(fairness.is_thinning());
  EXPECT_EQ(fairness.passing(kFlood), 1);
}

TEST(Fairness, AFloodLeavesADownloadRoomToSwingAndLightAddressesAllTheyOffer) {
  const std::array demands{from(kFlood, 20), from(kDownload, 0.8), from(kPing, 0.001)};
  const Fairness fairness = share_fairly(demands, kCap);
  EXPECT_EQ(fairness.chance(kPing), 1);
  EXPECT_NEAR(fairness.passing(demands[0]), (1 - kBesideAFlood) * kCap, 0.02 * kCap);
  EXPECT_NEAR(fairness.passing(demands[1]), kBesideAFlood * kCap, 0.02 * kCap);
  EXPECT_EQ(fairness.chance(7), 1) << "an address that has not been seen yet is light";
}

TEST(Fairness, HeavyAddressesOfLikeSizeGetOneRate) {
  const std::array demands{from(kFlood, 1.2), from(kDownload, 0.8)};
  for (const Demand& demand : demands)
    EXPECT_NEAR(share_fairly(demands, kCap).passing(demand), kCap / 2, 0.02 * kCap);
}

TEST(Fairness, LikeDownloadsBesideAFloodGetOneRate) {
  const std::array demands{from(kFlood, 20), from(kDownload, 0.8), from(7, 0.8), from(9, 0.8)};
  const Fairness fairness = share_fairly(demands, kCap);
  for (const Demand& download : std::span(demands).subspan(1))
    EXPECT_NEAR(fairness.passing(download), 5.0 / 18 * kCap, 0.005 * kCap);
  EXPECT_NEAR(fairness.passing(demands[0]), 3.0 / 18 * kCap, 0.005 * kCap);
}

TEST(Fairness, WhatIsLikelyToPassFillsTheCapThoughMostOfItIsLight) {
  const std::array demands{from(kFlood, 0.45), from(3, 0.18), from(5, 0.18), from(7, 0.18),
                           Demand{.rate = 0.2 * kCap}};
  const Fairness fairness = share_fairly(demands, kCap);
  double passing = 0;
  for (const Demand& demand : demands) passing += fairness.passing(demand);
  EXPECT_NEAR(passing, kCap, 0.001 * kCap);
}

TEST(Fairness, ACrowdLeavesABusyAddressAShare) {
  const std::array demands{from(kFlood, 1), Demand{.rate = kCap}};
  EXPECT_GT(share_fairly(demands, kCap).passing(demands[0]), kCap / 8);
}

TEST(Fairness, AnAddressGainsNothingBySpreadingOverServers) {
  std::vector<Demand> demands(50, from(kFlood, 0.1));
  demands.push_back(from(kDownload, 2));
  const Fairness fairness = share_fairly(demands, kCap);
  const Fairness on_one = share_fairly(std::array{from(kFlood, 5), from(kDownload, 2)}, kCap);
  for (const MemberKey key : {kFlood, kDownload})
    EXPECT_NEAR(fairness.passing(key), on_one.passing(key), 1e-4);
  EXPECT_NEAR(5 * fairness.passing(kFlood), 1 - kBesideAFlood, 0.005);
  EXPECT_NEAR(2 * fairness.passing(kDownload), kBesideAFlood, 0.005);
}

TEST(Fairness, ACrowdOfSmallAddressesLosesEvenlyAndFillsTheCap) {
  const std::array demands{Demand{.rate = kCap}, Demand{.rate = 3 * kCap}};
  const Fairness fairness = share_fairly(demands, kCap);
  EXPECT_NEAR(fairness.passing(demands[0]), kCap / 4, 0.02 * kCap);
  EXPECT_NEAR(fairness.passing(demands[1]), 3 * kCap / 4, 0.02 * kCap);
}

TEST(Fairness, ServersAreToldOfLargeChangesAndOfTheEnd) {
  const auto at = [](double load) { return share_fairly(std::array{from(kFlood, load)}, kCap); };
  EXPECT_FALSE(at(2.01).differs_from(at(2)));
  EXPECT_TRUE(at(4).differs_from(at(2)));
  EXPECT_TRUE(at(0.1).differs_from(at(1)));
}

}  // namespace
}  // namespace tidegate
