// What any good division of a cap does, whatever its tuning.
#include "policy/plan.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/dice.h"

namespace tidegate {
namespace {

class PlanStory : public testing::Test {
 protected:
  [[nodiscard]] double cap() const { return bytes_per_second(kWholeCap, situation.cap); }

  // `load` is a part of the cap.
  Claim& offer(double load, Reach reach = Reach::kNear) {
    return claims.emplace_back(
        Claim{.demand = {.rate = load * cap(), .noise = 0.01}, .reach = reach, .is_live = true});
  }

  // Carries plans out until they stand.
  Plan settle() {
    Plan result;
    for (int round = 0; round < 5; ++round) {
      situation.claims = claims;
      result = plan(situation);
      situation.was_full = result.fairness.full;
      for (std::size_t i = 0; i < claims.size(); ++i) {
        claims[i].slice = result.slices.at(i).share;
        claims[i].has_own_slice = true;
      }
    }
    return result;
  }

  [[nodiscard]] double slice(std::size_t server) const { return to_fraction(claims.at(server).slice); }
  [[nodiscard]] double all_slices() const {
    double sum = 0;
    for (const Claim& claim : claims) sum += claim.reach == Reach::kSilent ? 0 : to_fraction(claim.slice);
    return sum;
  }

  std::vector<Claim> claims;
  Situation situation{
      .cap = Rate{10'000'000'000}, .capacity = kWholeCap, .largest_slice = kWholeCap, .may_be_full = true};
};

TEST_F(PlanStory, DenseFlowsOfACapWithRoomGetMoreThanTheyAskAndIdleServersNothing) {
  offer(0.1);
  offer(0.3);
  offer(0).slice = kWholeCap / 2;
  const Plan plan = settle();
  EXPECT_GT(slice(0), 0.1);
  EXPECT_GT(slice(1), 0.3);
  EXPECT_EQ(slice(2), 0);
  EXPECT_LE(all_slices(), 1);
  EXPECT_EQ(plan.fairness, Fairness{});
}

TEST_F(PlanStory, AThinFlowGetsNoSliceWhileThePoolIsSwampedHoweverLowTheReports) {
  offer(0.05).demand.lump = 0.001 * cap();
  settle();
  ASSERT_GT(slice(0), 0.05);
  situation.swamped = true;
  EXPECT_TRUE(settle().fairness.full);
  EXPECT_EQ(slice(0), 0);
}

TEST_F(PlanStory, ThinSlicesGoBackToAPoolThatWasJustFullOrShort) {
  for (int server = 0; server < 5; ++server) offer(0.05).demand.lump = 0.001 * cap();
  for (bool* const reason : {&situation.was_full_lately, &situation.was_pressed_lately}) {
    settle();
    ASSERT_GT(all_slices(), 0.25);
    *reason = true;
    EXPECT_FALSE(settle().fairness.full);
    EXPECT_EQ(all_slices(), 0);
    *reason = false;
  }
}

TEST_F(PlanStory, ThinSlicesLeaveThePoolWhatNoReportExplains) {
  for (int server = 0; server < 5; ++server) offer(0.05).demand.lump = 0.001 * cap();
  settle();
  situation.pooled = {.rate = 0.6 * cap()};
  settle();
  EXPECT_GT(all_slices(), 0.25);
  EXPECT_LT(all_slices(), 0.4);
}

TEST_F(PlanStory, AThinFlowThatPaysAnotherCapGetsASliceOnlyOnAShortPath) {
  for (const Duration round_trip : {1ms, 20ms}) {
    Claim& claim = offer(0.05);
    claim.demand.lump = 0.001 * cap();
    claim.demand.pays_other_caps = true;
    claim.round_trip = round_trip;
  }
  settle();
  EXPECT_GT(slice(0), 0.05);
  EXPECT_EQ(slice(1), 0);
}

TEST_F(PlanStory, AThinFlowThatMayHaveEndedGetsNoSlice) {
  offer(0.05).demand.lump = 0.001 * cap();
  claims.back().is_live = false;
  settle();
  EXPECT_EQ(slice(0), 0);
}

TEST_F(PlanStory, AFullCapLosesTheSamePartOnEveryServer) {
  for (const double load : {0.3, 0.9, 1.8}) offer(load);
  EXPECT_TRUE(settle().fairness.full);
  EXPECT_NEAR(slice(0), 0.1, 0.01);
  EXPECT_NEAR(slice(1), 0.3, 0.03);
  EXPECT_NEAR(slice(2), 0.6, 0.06);
}

TEST_F(PlanStory, AShareInUseMovesOnlyAsFastAsItsRoundTripAllowsAndAnIdleOneAtOnce) {
  offer(2).round_trip = 40ms;
  settle();
  offer(2).round_trip = 40ms;
  settle();
  EXPECT_NEAR(slice(0), 1, 0.01);

  situation.churn = 0.008;
  situation.claims = claims;
  const Plan step = plan(situation);
  EXPECT_NEAR(step.churn, 0.008, 1e-9);
  EXPECT_NEAR(to_fraction(step.slices[0].share), 0.9, 0.01);
  EXPECT_NEAR(to_fraction(step.slices[1].share), 0.1, 0.01);

  situation.churn = 0;
  claims[0].demand.rate = 0;
  settle();
  EXPECT_NEAR(slice(1), 1, 0.01);
}

TEST_F(PlanStory, FastFlowsOfANearlyFullCapShareAllOfIt) {
  offer(0.32).demand.noise = 0.03;
  offer(0.64).demand.noise = 0.03;
  const Plan plan = settle();
  EXPECT_NEAR(slice(0), 1.0 / 3, 0.003);
  EXPECT_NEAR(slice(1), 2.0 / 3, 0.005);
  EXPECT_TRUE(plan.slices[0].is_all && plan.slices[1].is_all);
}

TEST_F(PlanStory, ALightAddressLeavesNoShareUnusedInThePool) {
  const std::array one_address{AddressBand{.part = 1, .addresses = 1}};
  offer(0.2).demand.bands = one_address;
  offer(2).demand.bands = one_address;
  settle();
  EXPECT_GE(slice(0), 0.2);
  EXPECT_NEAR(all_slices(), 1, 0.005);
}

TEST_F(PlanStory, AFloodOfWhichLittlePassesOnEachServerSharesThePool) {
  situation.cap = Rate{10'000'000};
  for (int server = 0; server < 96; ++server) offer(1).passing = 1.0 / 96;
  situation.pooled = situation.asked = {.rate = 96 * cap()};
  settle();
  EXPECT_EQ(all_slices(), 0);
}

// Workers report on a grid, so no flow has more arrivals than that has slots.
TEST_F(PlanStory, AFortyfoldFloodOnALargeCapGetsItsSlice) {
  Claim& flood = offer(40);
  flood.passing = 1.0 / 40;
  flood.demand.lump = flood.demand.rate * to_seconds(tuning::kLaneReport);
  settle();
  EXPECT_GT(slice(0), 0.99);
}

TEST_F(PlanStory, AFortyfoldFloodOnOneGigabitGetsItsSlice) {
  situation.cap = Rate{1'000'000'000};
  Claim& flood = offer(40);
  flood.passing = 1.0 / 40;
  flood.demand.lump = flood.demand.rate * to_seconds(tuning::kLaneReport);
  settle();
  EXPECT_GT(slice(0), 0.99);
}

TEST_F(PlanStory, AFarServerGetsNothingThatASwampedPoolIsAskedFor) {
  offer(1, Reach::kFar);
  situation.pooled = {.rate = 0.6 * cap()};
  situation.asked = {.rate = 1.1 * cap()};
  settle();
  EXPECT_GT(slice(0), 0.3);
  situation.swamped = true;
  settle();
  EXPECT_LT(slice(0), 0.05);
}

TEST_F(PlanStory, ThinFlowsOfAFullCapShareThePool) {
  situation.cap = Rate{10'000'000};
  for (int server = 0; server < 96; ++server) offer(1.5 / 96);
  situation.pooled = situation.asked = {.rate = 1.5 * cap()};
  const Plan plan = settle();
  EXPECT_TRUE(plan.fairness.full);
  EXPECT_EQ(all_slices(), 0);
  EXPECT_GE(plan.pool.burst, 1500);
  EXPECT_LE(plan.pool.queue, 10ms);
}

TEST_F(PlanStory, AFarServerWhoseSendersHaveBackedOffKeepsASliceToComeBackOn) {
  situation.default_slice = kWholeCap / 16;
  offer(0, Reach::kFar);
  settle();
  EXPECT_NEAR(slice(0), 1.0 / 16, 1e-6);
  offer(2);
  situation.was_full_lately = true;
  settle();
  EXPECT_EQ(slice(0), 0);
}

TEST_F(PlanStory, OnlyHugeTrainsMayWaitLongerThanThePromise) {
  situation.cap = Rate{10'000'000};
  for (const double lump : {0.01, 0.02, 0.12}) {
    situation.pooled = situation.asked = {.rate = 1.1 * cap(), .lump = lump * cap(), .train = lump * cap()};
    situation.huge_trains = lump > 0.025;
    const Plan plan = settle();
    EXPECT_EQ(plan.fairness.huge_trains, lump > 0.025);
    EXPECT_GT(plan.pool.queue, from_seconds(lump));
    EXPECT_LT(plan.pool.queue, lump > 0.025 ? 1s : 300ms);
  }
}

TEST_F(PlanStory, OnALongPathNoiseInItsLumpsCostsNoFlowItsSlice) {
  situation.cap = Rate{30'000'000};
  situation.churn = 1;
  offer(0.7).round_trip = 44ms;
  offer(0.7).round_trip = 44ms;
  const auto slice_with_lumps_of = [&](double bytes) {
    claims[0].demand.lump = bytes;
    settle();
    return slice(0);
  };
  EXPECT_GT(slice_with_lumps_of(10'700), 0.4);
  EXPECT_GT(slice_with_lumps_of(13'000), 0.4);
  EXPECT_EQ(slice_with_lumps_of(30'000), 0);
}

TEST_F(PlanStory, ASilentServerKeepsItsSliceAndTheOthersShareTheRest) {
  offer(1, Reach::kSilent).slice = to_share(0.4);
  offer(2);
  situation.capacity = to_share(0.6);
  settle();
  EXPECT_EQ(claims[0].slice, to_share(0.4));
  EXPECT_NEAR(slice(1), 0.6, 0.05);
}

TEST_F(PlanStory, AServerTooFarForTokensHasASliceHoweverThinItsFlow) {
  situation.cap = Rate{10'000'000};
  offer(0.02, Reach::kFar);
  settle();
  EXPECT_GE(slice(0), 0.02);
}

TEST_F(PlanStory, AQuietCapLeavesTheDefaultSlicesAndABusyOneRecallsThem) {
  situation.least_slice = to_share(0.05);
  situation.unclaimed = to_share(0.45);
  offer(0.01);
  EXPECT_FALSE(settle().needs_defaults);
  EXPECT_GE(slice(0), 0.05);
  claims[0].demand.rate = 0.8 * cap();
  EXPECT_TRUE(settle().needs_defaults);
}

TEST_F(PlanStory, ASmallChangeOfDemandMovesNoSlice) {
  for (const double load : {0.2, 1.5}) {
    claims.clear();
    offer(load);
    offer(load);
    settle();
    const double before = slice(0);
    claims[0].demand.rate *= 1.002;
    settle();
    EXPECT_EQ(slice(0), before) << load;
  }
}

TEST_F(PlanStory, AMomentOfDoubledDemandDoesNotMakeACapFull) {
  offer(0.7);
  offer(0.7);
  situation.may_be_full = false;
  const Plan plan = settle();
  EXPECT_TRUE(plan.is_loaded);
  EXPECT_FALSE(plan.fairness.full);
}

TEST_F(PlanStory, AnySituationGetsSlicesThatServersCanUseAndFiniteLimits) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    claims.clear();
    situation.cap = dice.pick({kLowestCap, Rate{200'000'000}, Rate{400'000'000'000}});
    situation.capacity = dice.pick({0, kWholeCap / 3, kWholeCap});
    situation.largest_slice = dice.pick({kWholeCap / 20, kWholeCap});
    const auto load = [&] { return dice.pick({0.0, 1e-4, 0.01, 0.3, 50.0}); };
    for (std::uint32_t i = dice.below(20); i > 0; --i)
      offer(load(), dice.pick({Reach::kNear, Reach::kNear, Reach::kShaky, Reach::kFar}));
    situation.pooled = situation.asked = {.rate = load() * cap(), .lump = dice.pick({64.0, 1500.0, 9e5})};
    const Plan plan = settle();
    for (const Claim& claim : claims) ASSERT_TRUE(claim.slice >= 0 && claim.slice <= situation.largest_slice);
    ASSERT_TRUE(std::isfinite(plan.load) && std::isfinite(plan.pool.burst));
    ASSERT_TRUE(plan.pool.queue >= 0s && plan.pool.queue < 1s);
  }
}

}  // namespace
}  // namespace tidegate
