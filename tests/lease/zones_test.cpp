#include <gtest/gtest.h>

#include <random>

#include "lease/fleet.h"
#include "lease/server_quorum.h"
#include "lease/timing.h"
#include "lease/voter/roster_keeper.h"

namespace tidegate::lease {
namespace {

Region in_zones(Region region, const std::vector<std::string>& zones, std::uint32_t dead) {
  for (RosterEntry& server : region.servers) server.zone = zones[server.id.index % zones.size()];
  region.zones = zones;
  region.tolerated_dead = dead;
  ++region.roster_version;
  return region;
}

bool is_met(const Region& region, ServerQuorum::Word word, unsigned servers) {
  ServerQuorum quorum(region, word);
  for (const RosterEntry& server : region.servers) {
    if ((servers >> server.id.index & 1U) != 0) quorum.add(server.id.index, kNever);
  }
  return quorum.until() == kNever;
}

RegionLimits random_limits(std::mt19937& random) {
  RegionLimits limits{.tolerated_dead = static_cast<std::uint32_t>(random() % 3)};
  const std::size_t zones = random() % 2 == 0 ? 0 : 3 + random() % 3;
  for (std::size_t zone = 0; zone < zones; ++zone) limits.zones.push_back(std::to_string(zone));
  return limits;
}

// Some servers are in no zone that counts, and some zones are empty.
TEST(ServerQuorum, NoSplitOfTheServersBothVouchesAndPledgesWithinOneStepOfAChange) {
  std::mt19937 random(1);
  int vouched = 0;
  int pledged = 0;
  for (int round = 0; round < 60; ++round) {
    Region before{random_limits(random)};
    for (std::uint16_t i = 0; i < 10; ++i)
      before.servers.push_back({.id = server_id(i), .zone = std::to_string(random() % 4)});
    Region during = before;
    during.next_limits = random_limits(random);
    Region after{*during.next_limits};
    after.servers = before.servers;
    for (const auto& [one, other] :
         {std::pair(&before, &before), std::pair(&before, &during), std::pair(&during, &before),
          std::pair(&during, &after), std::pair(&after, &during)}) {
      for (unsigned split = 0; split < 1U << 10U; ++split) {
        const bool vouches = is_met(*one, ServerQuorum::Word::kVouch, split);
        const bool pledges = is_met(*other, ServerQuorum::Word::kPledge, ~split);
        ASSERT_FALSE(vouches && pledges) << round << ' ' << split;
        vouched += vouches ? 1 : 0;
        pledged += pledges ? 1 : 0;
      }
    }
  }
  EXPECT_GT(std::min(vouched, pledged), 10'000);
}

// Twelve servers take three zones in turn, and one more may be dead in each.
class Zones : public testing::Test {
 protected:
  Zones() {
    fleet.set_region(in_zones(fleet.region(), {"a", "b", "c"}, 1));
    fleet.run(2s);
  }

  void kill(std::initializer_list<std::uint16_t> servers) {
    for (const std::uint16_t server : servers) fleet.kill(server_id(server));
  }

  void lose_the_majority() {
    fleet.kill(allocator_id(0));
    fleet.kill(allocator_id(1));
    fleet.run(2s);
  }

  Fleet fleet{{.servers = 12}};
};

TEST_F(Zones, TheRestTakeEvenSharesThoughAWholeZoneAndOneServerOfEachOtherAreDead) {
  kill({0, 3, 6, 9, 1, 2});
  lose_the_majority();
  EXPECT_EQ(fleet.count(LeaseState::kHeadless), 6);
}

TEST_F(Zones, OneMoreDeadServerIsTooMany) {
  kill({0, 3, 6, 9, 1, 4});
  lose_the_majority();
  EXPECT_EQ(fleet.count(LeaseState::kHeadless), 0);
}

TEST_F(Zones, TwoServersInEachOfTwoZonesVouch) {
  kill({0, 3, 6, 9, 1, 4, 2, 5});
  fleet.run(2s);
  EXPECT_TRUE(fleet.is_vouched(7));
}

TEST_F(Zones, OneZoneAloneDoesNot) {
  kill({0, 3, 6, 9, 1, 4, 7});
  fleet.run(2s);
  EXPECT_EQ(fleet.count(LeaseState::kLeased), 5);
  EXPECT_FALSE(fleet.is_vouched(2));
}

// K goes from 0 to 3 among five servers.
class NewLimits : public testing::Test {
 protected:
  NewLimits() {
    fleet.run(2s);
    region.next_limits = {.tolerated_dead = 3};
    ++region.limits_version;
    ++region.roster_version;
  }

  Duration until_finished() {
    return fleet.run_until([&] {
      return keeper.next_limits_step(fleet.clock_of(allocator_id(0)), fleet.replica(0)).has_value();
    });
  }

  Fleet fleet{{.servers = 5}};
  Region region = fleet.region();
  RosterKeeper keeper;
};

TEST_F(NewLimits, EndTheOldOnlyTwoSecondsAfterEveryServerHasObeyedThem) {
  fleet.set_region(region);
  keeper.set_region(fleet.clock_of(allocator_id(0)), region, 2);
  for (std::uint16_t server = 0; server < 4; ++server) fleet.set_version(server_id(server), 2);
  for (std::uint16_t replica = 0; replica < 3; ++replica) fleet.set_version(allocator_id(replica), 2);
  EXPECT_GE(until_finished(), 10s);
  fleet.kill(server_id(0));  // It has been seen.
  fleet.set_version(server_id(4), 2);
  const Duration took = until_finished();
  EXPECT_GE(took, kSettleTime);
  EXPECT_LT(took, kSettleTime + 1s);
}

// The replicas would take the three servers that they hear for enough, while the other two pledge.
TEST_F(NewLimits, AreNotVouchedForByReplicasThatLackThem) {
  const Region old = fleet.region();
  region.tolerated_dead = 3;
  region.next_limits.reset();
  ++region.limits_version;
  fleet.set_region(region);
  fleet.set_region_of_replicas(old);
  for (const std::uint16_t server : {0, 1}) {
    for (const ReplicaEntry& replica : region.replicas) fleet.cut(server_id(server), replica.id);
  }
  fleet.run(3s);
  EXPECT_EQ(fleet.count(LeaseState::kHeadless), 2);
  EXPECT_FALSE(fleet.is_vouched(2));
}

}  // namespace
}  // namespace tidegate::lease
