#include "session/threads/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace tidegate {
namespace {

class Placement : public testing::Test {
 protected:
  // Each shard would use this much of a core. A thread has only one to give.
  void pass(Duration span, const std::vector<double>& own_demands) {
    shards.resize(own_demands.size(), {.owned = true});
    for (; span > 0s; span -= ThreadPlacement::kReviewGap) {
      const SliceThreadId threads = slice_threads_for(cores);
      std::vector<double> sums(threads);
      std::vector<double> demands = own_demands;
      for (double& demand : demands)
        demand += used() > 1 ? 0 : receiving / static_cast<double>(demands.size());
      for (std::size_t i = 0; i < shards.size(); ++i) sums.at(shards[i].thread) += demands[i];
      for (std::size_t i = 0; i < shards.size(); ++i)
        shards[i].work = demands[i] / std::max(1.0, sums[shards[i].thread]);
      busiest = std::ranges::max(sums);
      const std::vector<ThreadPlacement::Shard> before = shards;
      placement.review(shards, threads, used() > 1 ? receiving : 0);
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

  std::uint32_t cores = 8;
  double receiving = 0;  // The part of a core that it takes to read the datagrams.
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

TEST_F(Placement, ASurgeReachesAllThreadsInOneReviewAndLeavesTheReceivingOneFree) {
  pass(ThreadPlacement::kReviewGap, even(24, 6));
  EXPECT_EQ(used(), 8);
  EXPECT_EQ(std::ranges::count(shards, kReceivingThread, &ThreadPlacement::Shard::thread), 0);
}

TEST_F(Placement, ShardsThatAreTakenOverDoNotStartOnTheReceivingThread) {
  shards.resize(16);
  std::vector<double> demands(16);
  demands.resize(24, 0.2);
  pass(1s, demands);
  EXPECT_EQ(std::ranges::count(shards, kReceivingThread, &ThreadPlacement::Shard::thread), 0);
}

TEST_F(Placement, ShardsStayApartIfTheReceivingThreadCouldNotRunThemToo) {
  receiving = 0.2;
  pass(1s, even(24, 0.4));
  moves = 0;
  pass(10s, even(24, 0.4));
  EXPECT_EQ(used(), 2);
  EXPECT_EQ(moves, 0);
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
  for (cores = 1; cores <= kMostSliceCores; ++cores) {
    for (int tenths = 1; tenths < 90; ++tenths) {
      placement = {};
      shards.clear();
      std::vector<double> demands(8);
      for (int i = 0; i < 8; ++i) demands[i] = tenths * (5 + i) / 680.0;
      pass(5s, demands);
      moves = 0;
      pass(5s, demands);
      ASSERT_EQ(moves, 0) << tenths << " tenths of a core on " << cores;
      ASSERT_TRUE(busiest <= 0.5 || used() == cores || std::ranges::max(demands) > 0.5) << tenths;
    }
  }
}

}  // namespace
}  // namespace tidegate
