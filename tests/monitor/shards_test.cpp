// Any replica says who owns each shard, on which thread, and how busy that is.
#include <gmock/gmock.h>

#include "base/shard_map.h"
#include "monitor/metrics.h"
#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;

class ShardStatus : public WatchedCluster {
 protected:
  [[nodiscard]] bool shows_each_shard_on_one_thread(std::size_t replica) {
    std::vector<int> owners(ShardMap{}.count);
    std::vector<int> threads(owners.size());
    double busy = 0;
    const nlohmann::json status = get("/v1/status", {}, replica);
    for (const nlohmann::json& allocator : status.at("allocators")) {
      for (const std::size_t shard : allocator.at("shards")) ++owners.at(shard);
      for (const nlohmann::json& thread : allocator.at("slice_threads")) {
        for (const std::size_t shard : thread.at("shards")) ++threads.at(shard);
        busy += thread.at("busy").get<double>();
      }
    }
    return status.at("shards") == owners.size() && owners == std::vector(owners.size(), 1) &&
           threads == owners && busy > 0;
  }
};

TEST_F(ShardStatus, EveryReplicaShowsAllShards) {
  const auto traffic = flow(0, 8);
  for (std::size_t replica = 0; replica < 3; ++replica)
    EXPECT_TRUE(wait_until(kPatience, [&] { return shows_each_shard_on_one_thread(replica); })) << replica;
  EXPECT_THAT(run({"status", "--all"}),
              AllOf(ContainsRegex("ROLE +SHARDS +THREADS +BUSIEST"), ContainsRegex(" 1 of [1-9] +[0-9]+%"),
                    ContainsRegex("THREAD +SHARDS +BUSY\na[0-2] +[0-8] +[0-9]")));
}

TEST(ShardMetrics, AReplicaExportsOnlyItsOwn) {
  AllocatorMetrics metrics;
  metrics.fleet = {.self = allocator_id(1),
                   .replicas = {{.id = allocator_id(0), .shards = 0b001, .threads = {{0b001, 0.9}}},
                                {.id = allocator_id(1), .shards = 0b110, .threads = {{}, {0b110, 0.25}}}},
                   .shards = {.count = 3}};
  EXPECT_THAT(render_metrics(metrics).body,
              AllOf(HasSubstr("shard_owned{shard=\"0\"} 0\n"), HasSubstr("shard_owned{shard=\"2\"} 1\n"),
                    HasSubstr("slice_thread_shards{thread=\"1\"} 2\n"),
                    HasSubstr("busy_ratio{thread=\"0\"} 0\n"), HasSubstr("busy_ratio{thread=\"1\"} 0.25\n")));
}

}  // namespace
}  // namespace tidegate::monitor
