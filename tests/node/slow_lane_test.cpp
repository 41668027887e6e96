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

}  // namespace
}  // namespace tidegate
