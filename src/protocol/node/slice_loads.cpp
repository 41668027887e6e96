#include "node/slice_loads.h"

#include <algorithm>
#include <cmath>

#include "lease/timing.h"
#include "node/fleet_status.h"

namespace tidegate {

wire::SliceLoad SliceLoads::measure(Instant now, const SliceService& slices, bool may_be_deaf) {
  wire::SliceLoad report;
  report.set_threads(slices.thread_count());
  report.set_receiving_thousandths(std::lround(1000 * slices.receiving_load()));
  bool owns = false;
  for (ShardId shard = 0; shard < slices.shards().count; ++shard) {
    const ShardLoad load = slices.load(now, shard);
    report.add_shard_threads(load.thread);
    report.add_shard_thousandths(std::lround(1000 * load.busy));
    owns |= load.owned;
  }
  const bool is_closed = owns && (!slices.allocating() || slices.overdue().deaf.any());
  // Deaf replicas take turns at the shards.
  closed_since_ = is_closed || may_be_deaf ? std::min(closed_since_, now) : kNever;
  // The threads have shared any pause of this one.
  if (now > std::exchange(measured_at_, now) + kSilentAfter) awake_since_ = now;
  if (now < awake_since_ + kSilentAfter) return report;
  report.set_stuck(slices.lag(now) > lease::kSettleTime);
  report.set_closed(is_closed && closed_since_ < now - lease::kSettleTime);
  return report;
}

void SliceLoads::add_problems(Instant now, std::vector<std::string>& lines) const {
  for (const auto& [replica, report] : loads_) {
    if (now >= report.heard + kSilentAfter) continue;
    if (report.load.stuck()) {
      lines.push_back(to_string(replica) + " has a stuck slice thread; restart it");
    } else if (report.load.closed()) {
      lines.push_back(to_string(replica) +
                      " cannot open its shards: a server with a lease does not answer it");
    }
  }
}

void SliceLoads::describe(FleetReplica& replica) const {
  const auto found = loads_.find(replica.id);
  if (found == loads_.end()) return;
  const wire::SliceLoad& load = found->second.load;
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
