#include "police/meter.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace tidegate {
namespace {

constexpr Instant kStart{100s};

// Who owned which share from when, as a sum of steps.
struct Step {
  Instant from;
  Share amount;
};

struct Spent {
  Instant at;
  Area cost;
};

Area owned(const std::vector<Step>& steps, Instant from, Instant to) {
  Area total = 0;
  for (const Step& step : steps) total += area(step.amount, to - std::clamp(step.from, from, to));
  return total;
}

// Every window's spending, against the area that the meter did not give back, by brute force.
TEST(Meter, NoWindowPassesTheAreaOwned) {
  for (unsigned seed = 0; seed < 150; ++seed) {
    std::mt19937_64 random(seed);
    const auto between = [&](std::int64_t low, std::int64_t high) {
      return std::uniform_int_distribution<std::int64_t>(low, high)(random);
    };
    Meter meter;
    std::vector<Step> steps;
    std::vector<Spent> spent;
    Instant now = kStart;
    Area total = 0;
    for (int i = 0; i < 600; ++i) {
      now += micros(between(0, between(0, 9) == 0 ? 200'000 : 5'000));
      if (between(0, 30) == 0) {
        const auto share = static_cast<Share>(between(0, 3) == 0 ? 0 : between(1, kWholeCap / 4));
        const Share before = meter.share();
        if (share > before) {
          const Instant since = now + micros(between(-1'200'000, 100'000));
          meter.raise(now, share, since, kNever);
          steps.push_back({since, share - before});
        } else if (share < before) {
          meter.cut(share);
          steps.push_back({meter.free_from(), share - before});
        }
      }
      const Area cost = between(1, area(kWholeCap, 5ms));
      const Instant at = now + micros(seed % 2 == 0 ? 0 : between(0, 100'000));  // Tokens are spent ahead.
      if (std::min(meter.unspent_at(at), meter.payable(at, now + 400ms)) >= cost &&
          (spent.empty() || at >= spent.back().at)) {
        meter.spend(at, cost);
        spent.push_back({at, cost});
        total += cost;
      }
    }
    steps.push_back({meter.free_from(), -meter.share()});

    ASSERT_GT(total, 0) << "seed " << seed;
    for (const Spent& edge : spent) {
      for (const Instant from : {edge.at - 1ns, edge.at - kWindow}) {
        Area used = 0;
        for (const Spent& other : spent)
          used += other.at > from && other.at <= from + kWindow ? other.cost : 0;
        ASSERT_LE(used, owned(steps, from, from + kWindow) + area(kWholeCap, 10ns)) << "seed " << seed;
      }
    }
  }
}

TEST(Meter, ANewShareHasNoSavings) {
  Meter meter;
  meter.raise(kStart, kWholeCap, kStart, kNever);
  EXPECT_EQ(meter.unspent(kStart), 0);
  EXPECT_EQ(meter.unspent(kStart + 10ms), area(kWholeCap, 10ms));
  EXPECT_NEAR(to_seconds(meter.guard_opens(kStart + 10ms, area(kWholeCap, 30ms)) - kStart), 0.030, 1e-6);
}

TEST(Meter, ABackdatedShareBringsItsPast) {
  Meter meter;
  meter.raise(kStart, kWholeCap / 2, kStart - 200ms, kNever);
  EXPECT_EQ(meter.unspent(kStart), area(kWholeCap, 100ms));
}

TEST(Meter, ACutShareIsFreeOnceItsDebtIsPaid) {
  Meter meter;
  meter.raise(kStart, kWholeCap, kLongAgo, kNever);
  meter.spend(kStart, area(kWholeCap, 50ms));
  meter.cut(kWholeCap / 10);
  EXPECT_EQ(meter.free_from(), kStart + 50ms);
}

TEST(Meter, BatchesThatAreLateTogetherOweTogetherAndMoveNoOthers) {
  Meter meter;
  meter.raise(kStart, kWholeCap, kLongAgo, kNever);
  for (const Duration at : {0ms, 10ms, 20ms}) meter.spend(kStart + at, area(kWholeCap, 10ms));
  meter.postpone(kStart, kStart + 200ms, area(kWholeCap, 10ms));
  meter.postpone(kStart + 10ms, kStart + 201ms, area(kWholeCap, 10ms));
  EXPECT_EQ(meter.paid_until(), kStart + 220ms);
  EXPECT_EQ(meter.unspent(kStart + kWindow + 100ms), area(kWholeCap, kWindow - 20ms));
}

TEST(Meter, LateTrafficStaysInTheWindowLonger) {
  Meter meter;
  meter.raise(kStart, kWholeCap, kLongAgo, kNever);
  meter.spend(kStart, area(kWholeCap, 100ms));
  meter.postpone(kStart, kStart + 200ms, area(kWholeCap, 100ms));
  EXPECT_EQ(meter.paid_until(), kStart + 300ms);
  EXPECT_EQ(meter.unspent(kStart + kWindow + 100ms), area(kWholeCap, kWindow - 100ms));
}

}  // namespace
}  // namespace tidegate
