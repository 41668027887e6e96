#include "node/slice_loads.h"

#include <algorithm>
#include <cmath>

namespace tidegate {

wire::SliceLoad SliceLoads::measure(Instant now, const SliceService& slices) {
  wire::SliceLoad report;
  report.set_threads(slices.thread_count());
  report.set_receiving_thousandths(std::lround(1000 * slices.receiving_load()));
  for (ShardId shard = 0; shard < slices.shards().count; ++shard) {
    const ShardLoad load = slices.load(now, shard);
    report.add_shard_threads(load.thread);
    report.add_shard_thousandths(std::lround(1000 * load.busy));
  }
  return report;
}

void SliceLoads::describe(FleetReplica& replica) const {
  const auto found = loads_.find(replica.id);
  if (found == loads_.end()) return;
  const wire::SliceLoad& load = found->second;
  replica.threads.resize(std::min(load.threads(), kMostSliceThreads));
  if (!replica.threads.empty())
    replica.threads[kReceivingThread].busy = load.receiving_thousandths() / 1000.0;
  const int shards = std::min({load.shard_threads_size(), load.shard_thousandths_size(), int{kMaxShards}});
  for (int shard = 0; shard < shards; ++shard) {
    if (!replica.shards[shard] || load.shard_threads(shard) >= replica.threads.size()) continue;
    FleetThread& thread = replica.threads[load.shard_threads(shard)];
    thread.shards.set(shard);
    thread.busy += load.shard_thousandths(shard) / 1000.0;
  }
}

}  // namespace tidegate
