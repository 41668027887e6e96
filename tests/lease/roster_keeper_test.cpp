#include "lease/voter/roster_keeper.h"

#include <gtest/gtest.h>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

constexpr std::uint64_t kChangeVersion = 2;

class RosterSteps : public testing::Test {
 protected:
  RosterSteps() { fleet.run(2s); }

  void change(const Region& next) {
    fleet.set_region(next);
    fleet.set_version(allocator_id(0), kChangeVersion);
    keeper.set_region(fleet.clock_of(allocator_id(0)), next, kChangeVersion);
  }

  Duration until_step() {
    return fleet.run_until([&] {
      step = keeper.next_step(fleet.clock_of(allocator_id(0)), fleet.replica(0));
      return step.has_value();
    });
  }

  Fleet fleet{{.servers = 5, .tolerated_dead = 1}};
  Region region = fleet.region();
  RosterKeeper keeper;
  std::optional<wire::ServerChange> step;
};

TEST_F(RosterSteps, ANewcomerWaitsForKPlusOneServersAndThenTwoSeconds) {
  region.servers.push_back({server_id(5), "", ServerState::kJoining});
  change(region);
  fleet.set_version(server_id(0), kChangeVersion);
  until_step();
  EXPECT_FALSE(step);

  fleet.set_version(server_id(1), kChangeVersion);
  EXPECT_GE(until_step(), 2s);
  ASSERT_TRUE(step);
  EXPECT_EQ(step->step(), wire::ServerChange::ADMIT);
  EXPECT_EQ(step->index(), 5);
  EXPECT_EQ(step->if_region_version(), kChangeVersion);
}

// A restart could take such a server back to the smaller roster.
TEST_F(RosterSteps, ANewcomerDoesNotCountOnServersWhoseOutageIsStillOnDisk) {
  for (const std::uint16_t replica : {1, 2}) fleet.kill(allocator_id(replica));
  fleet.run(2s);
  ASSERT_EQ(fleet.count(LeaseState::kHeadless), 5);
  for (const std::uint16_t replica : {1, 2}) fleet.start(allocator_id(replica));
  fleet.run(2s);
  ASSERT_EQ(fleet.count(LeaseState::kLeased), 5);

  region.servers.push_back({server_id(5), "", ServerState::kJoining});
  change(region);
  for (const std::uint16_t server : {0, 1}) fleet.set_version(server_id(server), kChangeVersion);
  until_step();
  EXPECT_FALSE(step);

  for (const std::uint16_t server : {0, 1}) fleet.start(server_id(server));
  until_step();
  EXPECT_TRUE(step);
}

TEST_F(RosterSteps, ALeaverIsRemovedTwoSecondsAfterItHasConfirmed) {
  region.servers[3].state = ServerState::kLeaving;
  change(region);
  fleet.set_version(server_id(3), kChangeVersion);
  EXPECT_GT(until_step(), kLowLease);
  ASSERT_TRUE(step);
  EXPECT_EQ(step->step(), wire::ServerChange::MARK_STOPPED);

  region.servers[3].stopped = true;
  change(region);
  EXPECT_GE(until_step(), 2s);
  ASSERT_TRUE(step);
  EXPECT_EQ(step->step(), wire::ServerChange::REMOVE);
}

// An earlier release let such a drain begin.
TEST_F(RosterSteps, ARemovalThatWouldLeaveTooFewWaitsForANewcomer) {
  region.servers.resize(2);
  region.servers[1].state = ServerState::kLeaving;
  region.servers[1].stopped = true;
  change(region);
  until_step();
  EXPECT_FALSE(step);

  region.servers.push_back({server_id(2), ""});
  change(region);
  until_step();
  ASSERT_TRUE(step);
  EXPECT_EQ(step->step(), wire::ServerChange::REMOVE);
}

TEST_F(RosterSteps, ARemovalWaitsForAnotherServersGraceToEnd) {
  region.servers[3].state = ServerState::kLeaving;
  region.servers[3].stopped = true;
  change(region);
  fleet.run(kSettleTime - 300ms);
  fleet.kill(server_id(1));
  const Duration wait = until_step();
  EXPECT_GT(wait, kLeaseLength + kGraceLength - 2 * kHeartbeatGap);
  EXPECT_LT(wait, kLeaseLength + kGraceLength + kHeartbeatGap);
}

TEST_F(RosterSteps, ASilentLeaverIsNeverTakenForStopped) {
  fleet.kill(server_id(3));
  region.servers[3].state = ServerState::kLeaving;
  change(region);
  until_step();
  EXPECT_FALSE(step);
}

}  // namespace
}  // namespace tidegate::lease
