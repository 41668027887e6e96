// Allocators that are restarted one at a time, each as soon as the one before is ready.
#include "node/small_region.h"

namespace tidegate::test {
namespace {

using RollingRestart = SmallRegion;

TEST_F(RollingRestart, CostsNoServerItsLease) {
  found();
  run(3s);
  for (int turn = 0; turn < 9; ++turn) {
    Host& host = a(turn % 3);
    const Instant latest = now + 5s;
    host.allocator->leave(now);
    while (!host.allocator->has_left() && now < latest) run(kStep);
    kill({host.self});
    run(turn * 10ms);
    start({host.self});
    while (!host.allocator->can_stand_in(now) && now < latest) run(kStep);
    ASSERT_LT(now, latest);
  }
  for (int i = 0; i < 3; ++i) EXPECT_EQ(s(i).server->status(now).counters.leases_lost, 0);
}

}  // namespace
}  // namespace tidegate::test
