#include "daemon/relay/hop_watch.h"

#include <gtest/gtest.h>

#include "net/clock.h"
#include "net/socket.h"

namespace tidegate {
namespace {

// A longer reach would mark the interval before, which may have been answered as whole.
TEST(HopWatch, ADropInTheDevicesQueueDoubtsOnlyTheSecondBeforeIt) {
  const Fd sink = bind_udp(Endpoint::loopback(0)).value();
  std::vector<NextHop> hops;
  hops.push_back(NextHop::open(Endpoint::loopback(0), Endpoint::of_socket(sink.get()), 1 << 20).value());
  HopWatch watch(hops);
  const Instant dropped_at = local_now();
  hops[0].signs().unproved = true;
  hops[0].signs().dropped_at = dropped_at;
  ASSERT_TRUE(watch.can_send(dropped_at + 100ms));
  EXPECT_EQ(watch.take_loss() / 1ms, 1100);
}

}  // namespace
}  // namespace tidegate
