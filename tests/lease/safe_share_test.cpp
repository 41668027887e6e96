#include <gtest/gtest.h>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

void lose_majority(Fleet& fleet) {
  fleet.kill(allocator_id(0));
  fleet.kill(allocator_id(1));
  fleet.elect(std::nullopt);
}

void cut_from_replicas(Fleet& fleet, std::uint16_t server) {
  for (const ReplicaEntry& replica : fleet.region().replicas) fleet.cut(server_id(server), replica.id);
}

bool anyone_falls_alone(Fleet& fleet, Duration span) {
  for (Duration passed = 0s; passed < span; passed += 2ms) {
    fleet.run(2ms);
    if (fleet.count(LeaseState::kAlone) > 0) return true;
  }
  return false;
}

TEST(SafeShare, ALostMajorityGoesStraightToHeadlessDespiteKDeadServers) {
  for (const Duration delay : {Duration{100us}, Duration{25ms}}) {
    Fleet fleet({.servers = 24, .tolerated_dead = 2});
    fleet.network.delay = delay;
    fleet.run(2s);
    fleet.kill(server_id(0));
    fleet.kill(server_id(1));
    lose_majority(fleet);
    EXPECT_FALSE(anyone_falls_alone(fleet, 3s));
    EXPECT_EQ(fleet.count(LeaseState::kHeadless), 22);
  }
}

// As after a recovery from old disks, in a region at level 1.
TEST(SafeShare, ARosterWhoseNumberIsGivenAgainIsCountedAnew) {
  Fleet fleet({.servers = 5});
  Region five = fleet.region();
  five.roster_version = 2;
  Region three = five;
  three.servers.resize(3);
  fleet.kill(server_id(3));
  fleet.kill(server_id(4));
  fleet.set_region(three);
  fleet.run(2s);
  fleet.set_region(five);
  fleet.run(2s);
  lose_majority(fleet);
  fleet.run(3s);
  EXPECT_EQ(fleet.count(LeaseState::kHeadless), 0);
}

TEST(SafeShare, StaysHeadlessOnALossyNetwork) {
  Fleet fleet({.servers = 12});
  fleet.run(2s);
  lose_majority(fleet);
  fleet.run(1s);
  fleet.network = {.delay = 25ms, .loss = 0.05};
  EXPECT_FALSE(anyone_falls_alone(fleet, 300s));
}

TEST(SafeShare, StaysHeadlessWhenCollectorsDie) {
  Fleet fleet({.servers = 9, .tolerated_dead = 3});
  fleet.run(2s);
  lose_majority(fleet);
  for (const std::uint16_t collector : {0, 3, 6}) {
    EXPECT_FALSE(anyone_falls_alone(fleet, 2s));
    fleet.kill(server_id(collector));
  }
  EXPECT_FALSE(anyone_falls_alone(fleet, 2s));
}

TEST(SafeShare, MoreThanKDeadServersLeaveTheRestAlone) {
  Fleet fleet({.servers = 8, .tolerated_dead = 1});
  fleet.run(2s);
  fleet.kill(server_id(2));
  fleet.kill(server_id(5));
  lose_majority(fleet);
  fleet.run(2s);
  EXPECT_EQ(fleet.count(LeaseState::kAlone), 6);
}

TEST(SafeShare, TheLargerSideOfAPartitionDecidesBetweenVouchedAndHeadless) {
  Fleet fleet({.servers = 8, .tolerated_dead = 1});
  fleet.run(2s);
  for (std::uint16_t server = 2; server < 8; ++server) cut_from_replicas(fleet, server);
  fleet.run(2s);
  EXPECT_TRUE(fleet.is_vouched(0));
  EXPECT_EQ(fleet.count(LeaseState::kAlone), 6);

  cut_from_replicas(fleet, 1);
  fleet.run(2s);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kLeased);
  EXPECT_FALSE(fleet.is_vouched(0));
  EXPECT_EQ(fleet.count(LeaseState::kHeadless), 7);
}

TEST(SafeShare, ReplicasWithoutAnOwnerLetTheRegionGoHeadless) {
  Fleet fleet({});
  fleet.run(2s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    fleet.cut(allocator_id(replica), allocator_id((replica + 1) % 3));
  EXPECT_FALSE(anyone_falls_alone(fleet, 2s));
  EXPECT_EQ(fleet.count(LeaseState::kHeadless), 4);
}

TEST(SafeShare, APledgeCountsOnlyWithItsGiversConfiguration) {
  Fleet fleet({});
  fleet.run(2s);
  lose_majority(fleet);
  fleet.set_version(server_id(3), 2);
  fleet.run(2s);
  for (std::uint16_t server = 0; server < 3; ++server)
    EXPECT_EQ(fleet.lease_state(server), LeaseState::kAlone);
  fleet.set_version(server_id(1), 2);
  fleet.run(kPledgeLength + 2 * kPledgeGap);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kAlone);
  EXPECT_EQ(fleet.lease_state(1), LeaseState::kHeadless);
}

TEST(SafeShare, ARestartedServerDoesNotPledge) {
  Fleet fleet({});
  fleet.run(2s);
  lose_majority(fleet);
  fleet.start(server_id(3));
  fleet.run(5s);
  EXPECT_EQ(fleet.lease_state(3), LeaseState::kStarting);
  EXPECT_EQ(fleet.count(LeaseState::kAlone), 3);
}

TEST(SafeShare, ServersAreVouchedForSoonAfterAMajorityReturns) {
  Fleet fleet({.servers = 24, .tolerated_dead = 2});
  fleet.run(2s);
  lose_majority(fleet);
  fleet.run(3s);
  fleet.start(allocator_id(1));
  fleet.elect(allocator_id(2));
  EXPECT_LT(fleet.run_until([&] { return fleet.is_vouched(5); }),
            kOwnerLeaseLength + kPledgeLength + 2 * kHeartbeatGap);
}

TEST(SafeShare, AThousandServersGoHeadlessWithAFewMessagesEach) {
  Fleet fleet({.servers = 1000, .tolerated_dead = 50});
  fleet.run(1300ms);
  for (std::uint16_t server = 0; server < 50; ++server) fleet.kill(server_id(server));
  lose_majority(fleet);
  EXPECT_FALSE(anyone_falls_alone(fleet, 1500ms));
  fleet.messages = 0;
  fleet.run(1s);
  EXPECT_EQ(fleet.count(LeaseState::kHeadless), 950);
  EXPECT_LT(fleet.messages / 950, 300);
}

}  // namespace
}  // namespace tidegate::lease
