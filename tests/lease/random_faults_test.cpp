#include <gtest/gtest.h>

#include <cstdlib>
#include <random>
#include <string>

#include "lease/fleet.h"

namespace tidegate::lease {
namespace {

// Draws faults at the scale of the protocol's own timers. The Fleet checks the promises after every event.
class Saboteur {
 public:
  Saboteur(std::uint64_t seed, ShardId shards)
      : random_(seed), options_(draw_options(shards)), fleet_(options_) {}

  Fleet& fleet() { return fleet_; }

  void strike() {
    switch (below(11)) {
      case 0:
        fleet_.kill(any_node());
        break;
      case 1:
        fleet_.start(any_node());
        break;
      case 2:
        fleet_.pause(any_node(), below(900) * 1ms);
        break;
      case 3:
        fleet_.mute(any_node(), any_node());
        break;
      case 4:
        fleet_.hint(any_replica(), any_replica());
        break;
      case 5:
        fleet_.network = {below(3) * below(60) * 1ms, below(2) * below(200) * 1ms, below(3) * 0.1,
                          below(2) * 0.1};
        break;
      case 6:
      case 7:
        cut_servers_from_replicas();
        break;
      default:
        repair();
        break;
    }
  }

  void repair() {
    fleet_.heal();
    for (const RosterEntry& entry : fleet_.region().servers) revive(entry.id);
    for (const ReplicaEntry& entry : fleet_.region().replicas) revive(entry.id);
    fleet_.elect(any_replica());
  }

  std::uint16_t below(std::uint16_t limit) { return random_() % limit; }

 private:
  FleetOptions draw_options(ShardId shards) {
    const std::uint16_t servers = 1 + below(6);
    const std::uint16_t replicas = 1 + 2 * below(3);
    return {servers, replicas, below(std::min<std::uint16_t>(3, servers)), random_(), shards};
  }

  NodeId any_replica() { return allocator_id(below(options_.replicas)); }
  NodeId any_node() { return below(2) == 0 ? any_replica() : server_id(below(options_.servers)); }

  void revive(NodeId id) {
    if (!fleet_.is_running(id)) fleet_.start(id);
  }

  void cut_servers_from_replicas() {
    const bool both_ways = below(2) == 0;
    for (const RosterEntry& server : fleet_.region().servers) {
      if (below(5) == 0) continue;
      for (const ReplicaEntry& replica : fleet_.region().replicas) {
        if (below(5) == 0) continue;
        fleet_.mute(replica.id, server.id);
        if (both_ways) fleet_.mute(server.id, replica.id);
      }
    }
  }

  std::mt19937_64 random_;
  FleetOptions options_;
  Fleet fleet_;
};

// TIDEGATE_LEASE_SEEDS asks for a longer search.
std::uint64_t seed_count() {
  const char* const count = std::getenv("TIDEGATE_LEASE_SEEDS");
  return count == nullptr ? 300 : std::stoull(count);
}

void check_random_faults(ShardId shards) {
  std::uint64_t headless_moments = 0;
  std::uint64_t proofs = 0;
  for (std::uint64_t seed = 0; seed < seed_count(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Saboteur saboteur(seed, shards);
    Fleet& fleet = saboteur.fleet();
    fleet.run(1500ms);
    for (int fault = 0; fault < 50; ++fault) {
      saboteur.strike();
      fleet.run(saboteur.below(2) * saboteur.below(1200) * 1ms);
      headless_moments += fleet.count(LeaseState::kHeadless) > 0 ? 1 : 0;
    }
    fleet.network = {};
    saboteur.repair();
    fleet.run(3s);
    ASSERT_FALSE(testing::Test::HasFatalFailure());
    ASSERT_EQ(fleet.count(LeaseState::kLeased), fleet.region().servers.size());
    ASSERT_TRUE(fleet.is_vouched(0));
    ShardSet owned;
    for (const ReplicaEntry& replica : fleet.region().replicas) owned |= fleet.owned_shards(replica.id.index);
    ASSERT_EQ(owned.count(), shards);
    proofs += fleet.proofs_checked;
  }
  EXPECT_GT(headless_moments, seed_count());
  EXPECT_GT(proofs, seed_count());
}

TEST(RandomFaults, NeverVouchedAndHeadlessAndNoLeaseSpansASilenceProof) { check_random_faults(1); }
TEST(RandomFaults, TheSameWithManyShards) { check_random_faults(24); }

}  // namespace
}  // namespace tidegate::lease
