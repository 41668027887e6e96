#include "session/threads/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace tidegate {
namespace {

class Placement : public testing::Test {
 protected:
  // Each shard would use this much of a core. A thread has only one to give.
  void pass(Duration span, const std::vector<double>& demands) {
    shards.resize(demands.size(), {.owned = true});
    for (; span > 0s; span -= ThreadPlacement::kReviewGap) {
      std::vector<double> sums(threads);
      for (std::size_t i = 0; i < shards.size(); ++i) sums.at(shards[i].thread) += demands[i];
      for (std::size_t i = 0; i < shards.size(); ++i)
        shards[i].work = demands[i] / std::max(1.0, sums[shards[i].thread]);
      busiest = std::ranges::max(sums);
      const std::vector<ThreadPlacement::Shard> before = shards;
      std::vector<ThreadPlacement::Arrivals> arrivals;
      arrivals.reserve(sums.size());
      for (const double sum : sums) {
        const bool is_late = sum > 1 || used() > network_carries;
        if (sum > 0) arrivals.push_back({.lateness = is_late ? 100 : -100, .busy = std::min(sum, 1.0)});
      }
      placement.watch_network(arrivals);
      placement.review(shards, threads);
      for (std::size_t i = 0; i < shards.size(); ++i) moves += shards[i].thread != before[i].thread ? 1 : 0;
    }
  }

  [[nodiscard]] std::size_t used() const {
    std::set<SliceThreadId> all;
    for (const ThreadPlacement::Shard& shard : shards) all.insert(shard.thread);
    return all.size();
  }

  static std::vector<double> even(std::size_t count, double sum) {
    std::vector<double> demands(count, sum / static_cast<double>(count));
    return demands;
  }

  SliceThreadId threads = 8;
  std::size_t network_carries = 8;  // The datagrams of so many threads.
  ThreadPlacement placement;
  std::vector<ThreadPlacement::Shard> shards;
  double busiest = 0;
  int moves = 0;
};

TEST_F(Placement, UnderHalfACoreAllShardsShareAThread) {
  pass(10s, even(24, 0.49));
  EXPECT_EQ(moves, 0);
}

TEST_F(Placement, ShardsSpreadNoFurtherThanTheyMust) {
  pass(10s, even(24, 0.6));
  EXPECT_EQ(used(), 2);
}

TEST_F(Placement, ASurgeReachesAllThreadsInThreeReviews) {
  pass(3 * ThreadPlacement::kReviewGap, even(24, 6));
  EXPECT_EQ(used(), 8);
}

TEST_F(Placement, ShardsGatherAtOnceOnACongestedNetworkAndStayThroughBriefSurges) {
  network_carries = 2;
  pass(100ms, even(24, 6));
  pass(500ms, even(24, 1.2));
  EXPECT_EQ(used(), 2);
  for (int surge = 0; surge < 20; ++surge) {
    pass(ThreadPlacement::kReviewGap, even(24, 6));
    EXPECT_EQ(used(), 2);
    pass(1s, even(24, 1.2));
  }
}

TEST_F(Placement, LastingWorkSpreadsThoughDatagramsAreAlwaysLate) {
  network_carries = 0;
  pass(1s, even(24, 0.3));
  pass(2s, even(24, 5));
  EXPECT_LT(busiest, 0.8);
}

TEST_F(Placement, ShardsGatherAgainButOnlyAfterSeconds) {
  pass(1s, even(24, 3));
  pass(2s, even(24, 0.2));
  EXPECT_GT(used(), 1);
  pass(2s, even(24, 0.2));
  EXPECT_EQ(used(), 1);
}

TEST_F(Placement, OneHotShardGetsAThreadAndTheRestShareAnother) {
  std::vector<double> demands = even(8, 0.3);
  demands[5] = 0.9;
  pass(10s, demands);
  EXPECT_EQ(used(), 2);
  EXPECT_DOUBLE_EQ(busiest, 0.9);
}

TEST_F(Placement, NoSteadyLoadKeepsShardsMoving) {
  for (threads = 1; threads <= kMostSliceThreads; ++threads) {
    for (int tenths = 1; tenths < 90; ++tenths) {
      placement = {};
      shards.clear();
      std::vector<double> demands(8);
      for (int i = 0; i < 8; ++i) demands[i] = tenths * (5 + i) / 680.0;
      pass(5s, demands);
      moves = 0;
      pass(5s, demands);
      ASSERT_EQ(moves, 0) << tenths << " tenths of a core on " << threads;
      ASSERT_TRUE(busiest <= 0.5 || used() == threads || std::ranges::max(demands) > 0.5) << tenths;
    }
  }
}

}  // namespace
}  // namespace tidegate
