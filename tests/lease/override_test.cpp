#include <gtest/gtest.h>

#include "lease/fleet.h"

namespace tidegate::lease {
namespace {

constexpr Override kEvenShares{OverrideMode::kEvenShares, 1h};

void expect_lasting_leases(Fleet& fleet) {
  fleet.run(3s);
  const std::uint64_t lease = fleet.server(0).terms().lease;
  fleet.run(5s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 4);
  EXPECT_EQ(fleet.server(0).terms().lease, lease);
  EXPECT_TRUE(fleet.is_vouched(0));
  EXPECT_LT(fleet.server(0).terms().headless_until, fleet.clock_of(server_id(0)));
}

TEST(Override, ServersOnEvenSharesLeaseAgainWhenTheAllocatorsReturn) {
  Fleet fleet({});
  fleet.run(2s);
  for (const NodeId node : {server_id(3), allocator_id(1), allocator_id(2)}) fleet.kill(node);
  fleet.run(2s);
  for (std::uint16_t server = 0; server < 3; ++server) fleet.set_override(server_id(server), kEvenShares);
  fleet.run(1s);
  ASSERT_EQ(fleet.count(LeaseState::kHeadless), 3);
  for (const NodeId node : {server_id(3), allocator_id(1), allocator_id(2)}) fleet.start(node);
  expect_lasting_leases(fleet);
}

TEST(Override, OneThatWasForgottenCostsAPausedServerNoMoreThanThePause) {
  Fleet fleet({});
  fleet.run(2s);
  fleet.set_override(server_id(0), kEvenShares);
  fleet.pause(server_id(0), 1s);
  expect_lasting_leases(fleet);
}

}  // namespace
}  // namespace tidegate::lease
