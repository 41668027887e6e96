#include "daemon/attach/queue_surcharge.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "support/known_issue.h"

namespace tidegate::attach {
namespace {

constexpr double kShare = 10'000;  // Bytes a millisecond.

using Scope = QueueSurcharge::Scope;

// A full cap before a queue that sends `link(millisecond)` bytes at most. Returns what left in each. With a
// `crowd`, so many caps do the same in the one queue.
struct Case {
  int look_gap = 5;
  int burst_at = -1;
  double crowd = 1;
  Scope scope = Scope::kDevice;
};
std::vector<double> run(int milliseconds, const auto& link, Case with = {}) {
  const auto [look_gap, burst_at, crowd, scope] = with;
  QueueSurcharge surcharge(scope, Instant{});
  std::vector<double> left;
  double sent = 0;
  double backlog = 0;
  std::uint32_t stops = 0;
  for (int i = 0; i < milliseconds; ++i) {
    if (i % look_gap == 0) {
      surcharge.follow(Instant{i * 1ms}, {static_cast<std::uint64_t>(crowd * sent),
                                          static_cast<std::uint64_t>(crowd * backlog), stops});
    }
    backlog +=
        (i == burst_at ? 21 : 1) * (kShare - std::min(kShare * surcharge.part(), surcharge.bytes() / 1000));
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
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 dice(seed);
    double rate = 0;
    int until = 0;
    const std::vector<double> left =
        run(8000,
            [&](int now) {
              if (now < until) return rate;
              until = now + static_cast<int>(dice() % (1U << dice() % 12));
              return rate = std::array{0.0, 0.3, 0.95, 1.5, 1000.0}[dice() % 5] * kShare;
            },
            {.crowd = seed % 2 == 0 ? 1.0 : 100.0});
    for (std::size_t start = 0; start < 7000; start += 3) ASSERT_LE(second_from(left, start), 1.008) << seed;
  }
}

TEST(QueueSurcharge, AStallCostsWhatTheQueueHeldAndEndsASecondLater) {
  const auto link = [](int now) { return now >= 500 && now < 550 ? 0 : 1e9; };
  const std::vector<double> left = run(3000, link);
  EXPECT_GT(second_from(left, 560), 0.94);
  EXPECT_DOUBLE_EQ(second_from(left, 1570), 1);
  EXPECT_GT(second_from(run(3000, link, {.crowd = 100}), 560), 0.89);
}

TEST(QueueSurcharge, KnownIssueAFullCapKeepsItsFloorAfterALongStall) {
  const auto link = [](int now) { return now >= 500 && now < 700 ? 0 : 1e9; };
  const double second = second_from(run(3000, link), 710);
  EXPECT_GT(second, 0.75);
  known_issue::fails("kernel-queues", [&] { EXPECT_GT(second, 0.9); });
}

TEST(QueueSurcharge, LateLooksThatMissAStallOrItsEndPassNoCap) {
  for (const int end : {535, 590}) {
    const std::vector<double> left =
        run(2000, [&](int now) { return now >= 505 && now < end ? 0 : 1e9; }, {.look_gap = 50});
    for (std::size_t start = 0; start < 1000; ++start) ASSERT_LE(second_from(left, start), 1.005) << end;
  }
}

TEST(QueueSurcharge, PaysForAStallBetweenReadingTheCountsAndTheClock) {
  QueueSurcharge surcharge(Scope::kDevice, Instant{});
  surcharge.follow(Instant{5ms}, {.sent = 50'000});
  surcharge.follow(Instant{1s}, {.sent = 100'000}, 200ms);
  surcharge.follow(Instant{1005ms}, {.sent = 10'050'000, .stops = 1});
  EXPECT_NEAR(surcharge.part(), 0.23, 0.02);
}

TEST(QueueSurcharge, PaysOnlyOnceForADelayThatABacklogHasInIt) {
  for (const std::uint64_t entered : {0, 50'000}) {
    QueueSurcharge surcharge(Scope::kDevice, Instant{});
    surcharge.follow(Instant{5ms}, {.backlog = 50'000});
    surcharge.follow(Instant{405ms}, {.backlog = 50'000 + entered, .stops = 1});
    surcharge.follow(Instant{410ms}, {.sent = 4'000'000, .stops = 2});
    EXPECT_NEAR(surcharge.part(), 0.37, 0.02) << entered;
  }
}

TEST(QueueSurcharge, PaysForABurstThatWentIntoTheStall) {
  for (const int end : {506, 600}) {
    const auto link = [&](int now) { return now >= 500 && now < end ? 0 : 1e9; };
    EXPECT_LE(second_from(run(2000, link, {.burst_at = 500, .crowd = 100}), end), 1.005) << end;
  }
}

TEST(QueueSurcharge, ABacklogFromBeforeTheFirstLookIsPaidFor) {
  QueueSurcharge surcharge(Scope::kDevice, Instant{});
  surcharge.follow(Instant{3s}, {.sent = 1'000'000'000, .backlog = 700'000});
  EXPECT_GT(surcharge.part(), 0.9);
  EXPECT_EQ(surcharge.bytes(), 700'000);
}

TEST(QueueSurcharge, SoIsATimedStallOfANewQueueThatIsEmptyAgain) {
  QueueSurcharge surcharge(Scope::kDevice, Instant{});
  surcharge.follow(Instant{1s}, {.sent = 2'000'000, .stops = 1}, 200ms);
  EXPECT_NEAR(surcharge.part(), 0.23, 0.02);
}

TEST(QueueSurcharge, AClassIsPaidForOnceItEmptiesInARush) {
  for (const int end : {530, 700, 1200}) {
    const auto link = [&](int now) { return now >= 500 && now < end ? kShare / 20 : 1e9; };
    const std::vector<double> left = run(3000, link, {.crowd = 100, .scope = Scope::kClass});
    for (std::size_t start = 0; start < 2000; ++start) ASSERT_LE(second_from(left, start), 1.008) << end;
  }
}

TEST(QueueSurcharge, AClassThatFillsFastAndDrainsSlowlyCostsNobodyAnything) {
  QueueSurcharge surcharge(Scope::kClass, Instant{});
  for (std::uint64_t i = 0; i < 2000; ++i) {
    surcharge.follow(Instant{i * 5ms}, {i * 500, std::min<std::uint64_t>(i, 100) * 10'000 - i * 500});
    ASSERT_EQ(surcharge.part(), 0) << i;
  }
}

TEST(QueueSurcharge, AShortQueueIsFree) {
  QueueSurcharge surcharge(Scope::kDevice, Instant{});
  for (std::uint64_t i = 0; i < 100; ++i)
    surcharge.follow(Instant{i * 5ms}, {i * 50'000, i == 0 ? 0U : 10'000, static_cast<std::uint32_t>(i)});
  EXPECT_EQ(surcharge.part(), 0);
}

}  // namespace
}  // namespace tidegate::attach
