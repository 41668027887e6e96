// Servers that forward on several threads.
#include <map>

#include "cluster/flooded_cluster.h"

namespace tidegate {
namespace {

class ThreadedCluster : public FloodedCluster, public testing::WithParamInterface<std::uint64_t> {
 protected:
  void SetUp() override { start(Rate{GetParam()}, 4); }
};

TEST_P(ThreadedCluster, KeepsTheCapAndEachFlowsOrderWhileTrafficMoves) {
  flood({0}, 2500ms);
  collect_the_rest();
  flood({1}, 1500ms);
  collect_the_rest();
  std::map<std::uint32_t, std::uint32_t> newest;
  for (const Arrival& arrival : arrivals_)
    ASSERT_GT(arrival.mark, std::exchange(newest[arrival.mark % kFlows], arrival.mark));
  EXPECT_EQ(newest.size(), kFlows);
  const double worst = worst_second();
  RecordProperty("worst_second", std::to_string(worst));
  EXPECT_LE(worst, 1.01);
  EXPECT_GT(worst, 0.5);  // More than a fixed part for each thread, or for each server.
  for (const auto& server : cluster_->manifest().servers) EXPECT_EQ(cluster_->report(server.id).crashes, 0);
}

// A thin cap, and a dense one.
INSTANTIATE_TEST_SUITE_P(Caps, ThreadedCluster, testing::Values(10'000'000, 500'000'000));

}  // namespace
}  // namespace tidegate
