#include "daemon/attach/queue_surcharge.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

namespace tidegate::attach {
namespace {

constexpr double kShare = 10'000;  // Bytes a millisecond.

// A full cap before a queue that sends `link(millisecond)` bytes at most. Returns what left in each.
std::vector<double> run(int milliseconds, const auto& link, int look_gap = 5, int burst_at = -1) {
  QueueSurcharge surcharge;
  std::vector<double> left;
  double sent = 0;
  double backlog = 0;
  std::uint32_t stops = 0;
  for (int i = 0; i < milliseconds; ++i) {
    if (i % look_gap == 0) {
      surcharge.follow(Instant{i * 1ms},
                       {static_cast<std::uint64_t>(sent), static_cast<std::uint64_t>(backlog), stops});
    }
    backlog += (i == burst_at ? 21 : 1) * kShare * (1 - surcharge.part());
    left.push_back(std::min(backlog, link(i)));
    backlog -= left.back();
    sent += left.back();
    stops += backlog > 0 ? 1 : 0;
  }
  return left;
}

double second_from(const std::vector<double>& left, std::size_t start) {
  return std::reduce(&left[start], &left[start] + 1000) / (1000 * kShare);
}

TEST(QueueSurcharge, NoSecondPassesTheCapWhateverTheLinkDoes) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 dice(seed);
    double rate = 0;
    int until = 0;
    const std::vector<double> left = run(8000, [&](int now) {
      if (now < until) return rate;
      until = now + static_cast<int>(dice() % (1U << dice() % 12));
      return rate = std::array{0.0, 0.3, 0.95, 1.5, 1000.0}[dice() % 5] * kShare;
    });
    for (std::size_t start = 0; start < 7000; start += 3) ASSERT_LE(second_from(left, start), 1.008) << seed;
  }
}

TEST(QueueSurcharge, AStallCostsAboutTwiceItsLengthAndEndsASecondLater) {
  const std::vector<double> left = run(3000, [](int now) { return now >= 500 && now < 550 ? 0 : 1e9; });
  EXPECT_GT(second_from(left, 560), 0.89);
  EXPECT_DOUBLE_EQ(second_from(left, 1570), 1);
}

TEST(QueueSurcharge, LateLooksThatMissAStallOrItsEndPassNoCap) {
  for (const int end : {535, 590}) {
    const std::vector<double> left =
        run(2000, [&](int now) { return now >= 505 && now < end ? 0 : 1e9; }, 50);
    for (std::size_t start = 0; start < 1000; ++start) ASSERT_LE(second_from(left, start), 1.005) << end;
  }
}

TEST(QueueSurcharge, PaysForABurstThatWentIntoTheStall) {
  const std::vector<double> left =
      run(2000, [](int now) { return now >= 500 && now < 600 ? 0 : 1e9; }, 5, 500);
  EXPECT_LE(second_from(left, 600), 1.005);
}

TEST(QueueSurcharge, AShortQueueIsFree) {
  QueueSurcharge surcharge;
  for (std::uint64_t i = 0; i < 100; ++i)
    surcharge.follow(Instant{i * 5ms}, {i * 50'000, i == 0 ? 0U : 10'000, static_cast<std::uint32_t>(i)});
  EXPECT_EQ(surcharge.part(), 0);
}

}  // namespace
}  // namespace tidegate::attach
