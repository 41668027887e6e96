#include "policy/fairness.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace tidegate {
namespace {

constexpr double kCap = 1e6;
constexpr std::array kOneAddress{AddressBand{.part = 1, .addresses = 1}};

Demand of(std::span<const AddressBand> bands, double load) { return {.rate = load * kCap, .bands = bands}; }

TEST(Fairness, ACapWithRoomThinsNobody) {
  const std::array demands{of(kOneAddress, 0.5), of(kOneAddress, 0.2)};
  const Fairness fairness = share_fairly(demands, kCap);
  EXPECT_FALSE(fairness.is_thinning());
  EXPECT_EQ(fairness.passing(demands[0]), demands[0].rate);
}

TEST(Fairness, HeavyAddressesGetOneRateAndLightOnesAllTheyOffer) {
  const std::array demands{of(kOneAddress, 20), of(kOneAddress, 0.8), of(kOneAddress, 0.1)};
  const Fairness fairness = share_fairly(demands, kCap);
  EXPECT_NEAR(fairness.fair_rate, 0.45 * kCap, 1);
  EXPECT_NEAR(fairness.passing(demands[0]), 0.45 * kCap, 1);
  EXPECT_NEAR(fairness.passing(demands[1]), 0.45 * kCap, 1);
  EXPECT_EQ(fairness.passing(demands[2]), demands[2].rate);
}

TEST(Fairness, WhatIsLikelyToPassFillsTheCapThoughMostOfItIsLight) {
  const std::array mixed{AddressBand{.part = 0.9, .addresses = 30},
                         AddressBand{.part = 0.1, .addresses = 0.5}};
  const std::array demands{of(kOneAddress, 0.45), of(mixed, 0.6), Demand{.rate = 0.2 * kCap}};
  const Fairness fairness = share_fairly(demands, kCap);
  double passing = 0;
  for (const Demand& demand : demands) passing += fairness.passing(demand);
  EXPECT_NEAR(passing, kCap, 1);
}

TEST(Fairness, AServerGetsTheFairRateForEachOfItsAddresses) {
  const std::array crowd{AddressBand{.part = 1, .addresses = 99}};
  const std::array demands{of(kOneAddress, 5), of(crowd, 2)};
  EXPECT_NEAR(share_fairly(demands, kCap).passing(demands[1]), 0.99 * kCap, 1);
}

TEST(Fairness, AnAddressGainsNothingBySpreadingOverServers) {
  const std::array spread{AddressBand{.part = 1, .addresses = 1.0 / 50}};
  std::vector<Demand> demands(50, of(spread, 0.1));
  demands.push_back(of(kOneAddress, 2));
  EXPECT_NEAR(share_fairly(demands, kCap).passing(demands.back()), kCap / 2, 1);
}

TEST(Fairness, DemandOfUnknownAddressesLosesEvenlyAndFillsTheCap) {
  const std::array demands{Demand{.rate = kCap}, Demand{.rate = 3 * kCap}};
  const Fairness fairness = share_fairly(demands, kCap);
  EXPECT_NEAR(fairness.passing(demands[0]), kCap / 4, 1);
  EXPECT_NEAR(fairness.passing(demands[1]), 3 * kCap / 4, 1);
}

TEST(Fairness, ServersAreToldOfLargeChangesAndOfTheEnd) {
  const auto at = [](double load) { return share_fairly(std::array{of(kOneAddress, load)}, kCap); };
  EXPECT_FALSE(at(2.01).differs_from(at(2)));
  EXPECT_TRUE(at(4).differs_from(at(2)));
  EXPECT_TRUE(at(0.1).differs_from(at(1)));
}

}  // namespace
}  // namespace tidegate
