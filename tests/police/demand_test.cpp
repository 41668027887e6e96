#include "police/demand.h"

#include <gtest/gtest.h>

#include <random>

#include "police/demand_watch.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};

// Feeds Poisson arrivals of 1,000 bytes for `span`, and returns the time reached.
template <typename Visit>
Instant poisson(std::mt19937_64& random, Instant from, Duration span, double per_second, Visit visit) {
  std::exponential_distribution<double> gap(per_second);
  for (Instant now = from + from_seconds(gap(random)); now < from + span; now += from_seconds(gap(random)))
    visit(now);
  return from + span;
}

TEST(Demand, FollowsAStepEitherWay) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    DemandEstimator estimator;
    const auto add = [&](Instant now) {
      estimator.add(now, 1000);
      std::ignore = estimator.estimate(now);  // As a server does.
    };
    Instant now = poisson(random, kStart, 5s, 500, add);
    EXPECT_NEAR(estimator.estimate(now).rate, 500e3, 50e3) << seed;
    now = poisson(random, now, 100ms, 5000, add);
    EXPECT_NEAR(estimator.estimate(now).rate, 5000e3, 1500e3) << seed;
    now = poisson(random, now, 1s, 200, add);
    EXPECT_NEAR(estimator.estimate(now).rate, 200e3, 80e3) << seed;
    EXPECT_EQ(estimator.estimate(now + 200ms).rate, 0) << seed;
  }
}

TEST(Demand, ATrainIsOneArrival) {
  DemandEstimator estimator;
  for (int train = 0; train < 30; ++train) {
    for (int packet = 0; packet < 20; ++packet) estimator.add(kStart + train * 100ms + packet * 2us, 1500);
  }
  const Demand demand = estimator.estimate(kStart + 2990ms);
  EXPECT_NEAR(demand.rate, 300e3, 10e3);
  EXPECT_DOUBLE_EQ(demand.lump, 30000);
}

TEST(DemandWatch, SteadyDemandSettlesIntoSilence) {
  std::mt19937_64 random(1);
  DemandWatch watch;
  int reports = 0;
  const auto add = [&](Instant now) {
    watch.add(now, 1000);
    if (!watch.has_news(now, Regime::kOver, 200e3, true)) return;
    watch.report(now, Regime::kOver);
    ++reports;
  };
  const Instant now = poisson(random, kStart, 5s, 300, add);
  EXPECT_GT(std::exchange(reports, 0), 0);
  poisson(random, now, 30s, 300, add);
  EXPECT_LE(reports, 4);
}

}  // namespace
}  // namespace tidegate
