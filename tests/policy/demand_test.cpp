#include "policy/demand.h"

#include <gtest/gtest.h>

#include "support/dice.h"

namespace tidegate {
namespace {

constexpr double kBytes = 1500;

class DemandStory : public testing::Test {
 protected:
  void offer_evenly(double per_second, Duration span, int train = 1) {
    for (const Instant end = now + span; now < end;) {
      now += from_seconds(1 / per_second);
      for (int i = 0; i < train; ++i) estimator.add(now + i * 1us, kBytes);
    }
  }

  [[nodiscard]] double packets_per_second() const { return estimator.rate() / kBytes; }

  Instant now{100s};
  DemandEstimator estimator;
};

TEST_F(DemandStory, FollowsAStepEitherWay) {
  for (const double per_second : {1000.0, 100'000.0, 2000.0, 500.0}) {
    offer_evenly(per_second, 100ms);
    EXPECT_NEAR(packets_per_second(), per_second, 0.25 * per_second);
    offer_evenly(per_second, 2s);
    EXPECT_NEAR(packets_per_second(), per_second, 0.02 * per_second);
  }
}

TEST_F(DemandStory, KnowsAFloodFromNothingWithinTwoMilliseconds) {
  offer_evenly(160'000, 2ms);
  EXPECT_NEAR(packets_per_second(), 160'000, 40'000);
}

TEST_F(DemandStory, JitterInASteadyFlowLeavesLittleDoubtOfItsRate) {
  Dice dice(1);
  for (int i = 0; i < 4000; ++i) estimator.add(now + i * 700us + 1us * dice.below(300), 70 * kBytes);
  EXPECT_LT(estimator.demand().noise, 0.015);
  EXPECT_NEAR(packets_per_second(), 100'000, 1500);
}

TEST_F(DemandStory, ATrainIsOneArrival) {
  offer_evenly(50, 5s, 40);
  EXPECT_NEAR(estimator.lump(), 40 * kBytes, 4 * kBytes);
  EXPECT_NEAR(estimator.demand().arrivals(), 50, 5);
}

TEST_F(DemandStory, AStallAndItsBacklogAreNeitherASurgeNorATrain) {
  offer_evenly(2000, 2s);
  now += 20ms;
  for (int i = 0; i < 40; ++i) estimator.add(now, kBytes);
  offer_evenly(2000, 5ms);
  EXPECT_NEAR(packets_per_second(), 2000, 400);
  EXPECT_LT(estimator.lump(), 4 * kBytes);
}

TEST_F(DemandStory, SilenceEndsADenseFlowSoonAndAThinOneLate) {
  offer_evenly(10'000, 1s);
  EXPECT_LT(estimator.silent_at(), now + 25ms);
  estimator.update(now += 25ms);
  EXPECT_EQ(estimator.rate(), 0);
  EXPECT_EQ(estimator.silent_at(), kNever);
  offer_evenly(20, 5s);
  estimator.update(now + 150ms);
  EXPECT_NEAR(packets_per_second(), 20, 2);
}

// A report of no demand would cost the flow its slice.
TEST_F(DemandStory, AFlowThatSlowsDownIsNotTakenForOneThatHasEnded) {
  for (int slower = 700; slower <= 1200; slower += 50) {
    offer_evenly(3000, 1s);
    for (int i = 0; i < 100; ++i) {
      estimator.update(now + from_seconds(0.999 / slower));
      ASSERT_GT(packets_per_second(), 0.7 * slower) << slower << ", " << i;
      offer_evenly(slower, 1us);
    }
    EXPECT_NEAR(packets_per_second(), slower, 0.25 * slower);
  }
}

TEST_F(DemandStory, RandomArrivalsSeldomLookLikeAChangeAndStayWithinTheStatedError) {
  Dice dice(1);
  constexpr int kArrivals = 200'000;
  int outside = 0;
  for (int i = 0; i < kArrivals; ++i) {
    estimator.update(now += dice.gap(500));
    estimator.add(now, kBytes);
    outside += std::abs(packets_per_second() - 500) > 4 * estimator.error() * packets_per_second() ? 1 : 0;
  }
  EXPECT_LT(estimator.restarts(), kArrivals / 500);
  EXPECT_LT(outside, kArrivals / 20);
}

}  // namespace
}  // namespace tidegate
