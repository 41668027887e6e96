#include "allocate/hole_bridge.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

// A pool with the whole cap that sends 150 ms of it at once, and then keeps pace.
TEST(HoleBridge, QueuesThroughAHoleButLetsTheBurstBeRepeatedOnlyOnceItHasEnded) {
  Instant now{100s};
  Meter pool;
  pool.raise(now, kWholeCap, kLongAgo, kNever);
  HoleBridge bridge;
  const Limits planned{.queue = 2ms, .most_ahead = 50ms};
  const auto send = [&](Duration worth) {
    pool.settle(pool.try_reserve(now, area(kWholeCap, worth), now, kNever).value(), now);
    return bridge.widen(now, pool, 0s, planned);
  };

  Limits limits = send(150ms);
  EXPECT_GE(limits.queue, 149ms);
  EXPECT_EQ(limits.catch_up, planned.catch_up);
  EXPECT_TRUE(bridge.is_long(now));

  for (int step = 0; step < 8; ++step) {
    now += 100ms;
    limits = send(100ms);
  }
  EXPECT_GT(limits.catch_up, 100ms);
  EXPECT_LT(limits.catch_up, 120ms);

  now += 4s;
  EXPECT_EQ(send(1ms).queue, planned.queue);
  EXPECT_FALSE(bridge.is_long(now));
}

}  // namespace
}  // namespace tidegate
