#include "node/small_region.h"
#include "session/service.h"

namespace tidegate::test {
namespace {

// Its one slice thread never runs.
class StuckThread : public SmallRegion, public SliceHost {
  [[nodiscard]] SliceThreadId thread_count() const override { return 1; }
  [[nodiscard]] Outbox& outbox(SliceThreadId /*thread*/) override { return a(0); }
  void wake_thread(SliceThreadId /*thread*/) override {}
  [[nodiscard]] Duration time_used(SliceThreadId /*thread*/) const override { return {}; }
  void flush_node() override {}
};

TEST_F(StuckThread, CostsItsAllocatorItsShardsForGood) {
  start(allocators, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
  a(0).allocator->slices().use_threads(*this);
  start(servers);
  for (const Duration span : {3s, 10s}) {
    run(span);
    EXPECT_TRUE(a(0).allocator->serving(now));
    EXPECT_EQ(a(1).allocator->owned_shards(now) | a(2).allocator->owned_shards(now), all_shards_of({}));
    for (const NodeId id : servers) EXPECT_TRUE(hosts.at(id).server->status(now).ready);
  }
}

}  // namespace
}  // namespace tidegate::test
