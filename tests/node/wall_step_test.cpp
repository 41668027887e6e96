#include <gtest/gtest.h>

#include "node/small_region.h"

namespace tidegate::test {
namespace {

using WallStep = SmallRegion;

TEST_F(WallStep, AHeadlessServerStaysReadyOnlyWhileItsProofMayStillCome) {
  found();
  kill(allocators);
  run(2s);
  ServerNode& server = *s(0).server;
  ASSERT_EQ(server.status(now).lease_state, LeaseState::kHeadless);
  kill({servers[1], servers[2]});
  ASSERT_TRUE(server.judge_clock(now, true));
  EXPECT_TRUE(server.ready(now));
  run(200ms);
  ASSERT_FALSE(server.judge_clock(now, false));
  EXPECT_FALSE(server.ready(now));
}

}  // namespace
}  // namespace tidegate::test
