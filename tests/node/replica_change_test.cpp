#include "config/state/fleet.h"
#include "lease/timing.h"
#include "node/small_region.h"

namespace tidegate::test {
namespace {

class ReplicaChanges : public SmallRegion {
 protected:
  const Region& region() { return a(0).allocator->region(); }

  absl::Status remove_the_last() {
    wire::Command removal;
    *removal.mutable_replicas()->mutable_replicas() = to_spec(region()).replicas();
    *removal.mutable_replicas()->mutable_next_replicas() = removal.replicas().replicas();
    removal.mutable_replicas()->mutable_next_replicas()->RemoveLast();
    return await([&](auto& outcome) {
      a(0).allocator->submit(now, removal, [&](Instant, const auto& result) {
        outcome = result.ok() ? to_status(*result) : result.status();
      });
    });
  }
};

TEST_F(ReplicaChanges, TheNextWaitsUntilNoLeaseRestsOnTheListBeforeTheLast) {
  found();
  ASSERT_EQ(remove_the_last(), absl::OkStatus());
  for (const Instant limit = now + 10s; region().replicas.size() == 3 && now < limit;) run(kStep);
  ASSERT_EQ(region().replicas.size(), 2);
  const Instant changed = now;
  ASSERT_EQ(remove_the_last(), absl::OkStatus());
  EXPECT_GE(now - changed, lease::kSettleTime - 2 * kStep);
}

}  // namespace
}  // namespace tidegate::test
