// Workers serve a small cap by themselves, from a bucket that takes long to drain.
#include <gtest/gtest.h>

#include "node/worker_rig.h"

namespace tidegate {
namespace {

constexpr Rate kSmallCap{10'000'000};

std::vector<PacketHeader> train(std::size_t packets, std::uint32_t length) {
  return std::vector(packets, PacketHeader{WorkerRig::kOutside, WorkerRig::member_of(1), length});
}

TEST(SlowLane, PassesShortTrainsAtOnce) {
  for (const Share slice : {WorkerRig::kEven / 2, 2 * WorkerRig::kEven}) {
    WorkerRig rig(2, false, kSmallCap);
    rig.grant(slice);
    rig.idle(1s);
    for (std::size_t i = 0; i < 50; ++i) {
      ASSERT_EQ(rig.batch(i % 2, train(4, 1500)), 6000) << i;
      rig.idle(150ms);
    }
  }
}

TEST(SlowLane, LetsAFloodPassNoMoreThanItsSlice) {
  WorkerRig rig(2, false, kSmallCap);
  EXPECT_LE(rig.offer(1s, 1ms, 4, 1500), 10e6 * to_fraction(WorkerRig::kEven / 2));
}

TEST(SlowLane, LeavesAPacketThatIsLongerThanItsBucketToTheSlice) {
  WorkerRig rig(2, false, Rate{2'400'000});
  ASSERT_EQ(rig.batch(0, train(1, 1500)), 1500);
  rig.idle(1s);
  ASSERT_EQ(rig.batch(0, train(1, 9000)), 0);
  rig.control();
  EXPECT_EQ(rig.batch(0, {}), 9000);
}

// The queue's reserve keeps moving the slice, and each raise takes a slow lane back with its debt.
TEST(SlowLane, DoesNotKeepHoldingACapWithRoomBehindAKernelQueue) {
  WorkerRig rig(2, false, kSmallCap);
  rig.grant(WorkerRig::kEven);
  rig.idle(1s);
  BacklogBoard& queue = rig.coordinator.worker(0).backlog();
  queue.add({kNoGroup, 1}, rig.coordinator.worker(0).enforced_caps({kNoGroup, 1}), 15'000);
  std::size_t most_held = 0;
  for (int i = 0; i < 600; ++i) {
    queue.set_oldest(rig.now - 50ms);
    if (i % 10 == 0) rig.grant(WorkerRig::kEven - i / 10 % 2 * (WorkerRig::kEven / 50));
    rig.batch(0, train(1, 1500));
    rig.idle(10ms);
    rig.batch(0, {});
    if (i >= 100) most_held = std::max(most_held, rig.coordinator.worker(0).held());
  }
  EXPECT_LE(most_held, 1);
  EXPECT_EQ(rig.passed_bytes, 600 * 1500);
}

}  // namespace
}  // namespace tidegate
