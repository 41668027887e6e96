// No number means two things: a version on two replicas, or a roster or a serial across a recovery.
#include <gmock/gmock.h>

#include "base/roster_key.h"
#include "node/small_region.h"
#include "wire/image.pb.h"

namespace tidegate::test {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

class Numbers : public SmallRegion {
 protected:
  std::uint64_t create(const std::string& name) {
    EXPECT_EQ(save(put(name, "")), absl::OkStatus());
    return a(0).allocator->config().find(name)->limits.serial;
  }
};

TEST_F(Numbers, ReplicasOnOldDisksGiveNoSerialAgainWhileTheServersAreOff) {
  found();
  create("acme");
  std::map<NodeId, consensus::DiskContents> images;
  for (const NodeId id : allocators) images[id] = hosts.at(id).log;
  const std::uint64_t lost = create("lost");
  kill(all);
  run(1s);
  for (const NodeId id : allocators) hosts.at(id).log = images[id];
  start(allocators);
  const std::uint64_t stranger = create("stranger");
  EXPECT_GT(stranger, lost);
  run(3s);
  EXPECT_EQ(create("next"), stranger + 1) << "bills are kept in pages of consecutive serials";
}

TEST_F(Numbers, OneWrongWallClockPutsNoSerialAhead) {
  found();
  wall_clocks_ahead = 30 * 24h;
  start({allocators[0]});
  run(1s);
  a(0).allocator->note_region_time(now, unix_ms() / 1000 * 1s);
  const std::uint64_t serial = create("acme");
  EXPECT_LT(serial, consensus::stretch_at(unix_ms() + 1000, consensus::kSerialStretch));
}

TEST_F(Numbers, AFirstGroupWaitsBrieflyForTheRegionsTime) {
  found();
  wall_clocks_ahead = 30 * 24h;
  region_time_wait = 1s;
  start({allocators[0]});
  a(0).allocator->submit(now, batch({put("acme", "")}),
                         [](Instant, const auto& result) { EXPECT_TRUE(result.ok()); });
  const std::stop_source caller;
  a(0).allocator->submit(
      now, batch({put("called-off", "")}), [](Instant, const auto&) {}, caller.get_token());
  run(900ms);
  caller.request_stop();
  a(0).allocator->note_region_time(now, unix_ms() / 1000 * 1s);
  run(2s);
  EXPECT_FALSE(a(0).allocator->config().find("called-off"));
  ASSERT_TRUE(a(0).allocator->config().find("acme"));
  EXPECT_LT(a(0).allocator->config().find("acme")->limits.serial,
            consensus::stretch_at(unix_ms() + 1000, consensus::kSerialStretch));

  start({allocators[0]});
  EXPECT_EQ(save(put("untimed", "")), absl::OkStatus());
}

TEST_F(Numbers, AReplicaWhoseGroupsDifferIsNamedUntilItIsStartedOnAnEmptyDisk) {
  snapshot_after_bytes = 500;
  found();
  for (int i = 0; i < 30; ++i) create(fmt::format("g{}", i));
  run(1s);
  for (int replica = 0; replica < 3; ++replica) EXPECT_THAT(a(replica).allocator->problems(now), IsEmpty());

  // As if it had come to another result.
  auto& config = const_cast<ConfigMachine&>(a(1).allocator->config());  // NOLINT(*-const-cast)
  wire::ConfigImage image;
  ASSERT_TRUE(image.ParseFromString(config.capture()->serialize()));
  image.mutable_groups(7)->mutable_spec()->set_egress_cap(20 * kMbps);
  config.restore(*config.decode(image.SerializeAsString()).value());
  for (int i = 0; i < 100; ++i) ASSERT_EQ(save(put("busy", "", (10 + i) * kMbps)), absl::OkStatus());
  run(500ms);
  EXPECT_THAT(a(0).allocator->problems(now), ElementsAre(EndsWith(": a1")));
  EXPECT_THAT(a(1).allocator->problems(now), ElementsAre(EndsWith(": a0 a2")));

  kill({allocators[1]});
  run(2s);
  a(1).log = {};
  start({allocators[1]});
  run(3s);
  ASSERT_EQ(read(1), absl::OkStatus());
  for (int replica = 0; replica < 3; ++replica) EXPECT_THAT(a(replica).allocator->problems(now), IsEmpty());
}

wire::Command random_fleet_change(RandomChanges& random) {
  wire::Command command;
  if (random.below(4) == 0) {
    command.mutable_limits()->set_tolerated_dead(random.below(2));
    command.mutable_limits()->set_max_servers(10 + random.below(100));
    return command;
  }
  constexpr std::array kSteps = {wire::ServerChange::ADD, wire::ServerChange::MARK_STOPPED,
                                 wire::ServerChange::REMOVE};
  command.mutable_server()->set_step(kSteps.at(random.below(kSteps.size())));
  command.mutable_server()->set_index(2 + random.below(4));
  command.mutable_server()->set_address(fmt::format("127.0.0.1:30{}", command.server().index()));
  return command;
}

// One history goes on, and each of its entries is also the disk of a recovery that goes another way.
TEST(RosterNumbers, EqualOnesMeanEqualServersAndLimits) {
  RandomChanges random(1);
  std::map<std::uint64_t, RosterKey> rosters;
  std::map<std::uint64_t, std::vector<RegionLimits>> limits;
  const auto step = [&](ConfigMachine& machine) {
    std::ignore = machine.execute(random_fleet_change(random));
    const Region& region = machine.region();
    EXPECT_TRUE(rosters.try_emplace(region.roster_version, region).first->second == RosterKey(region));
    EXPECT_TRUE(limits.try_emplace(region.limits_version, region.obeyed_limits()).first->second ==
                region.obeyed_limits());
  };
  const auto first = created_machine();
  for (std::int64_t second = 1'800'000'000; second < 1'800'000'050; ++second) {
    ConfigMachine recovered;
    restore_from(*first, recovered);
    wire::Command fork = fork_command();
    fork.set_unix_ms(1000 * second);
    ASSERT_EQ(recovered.execute(fork).code(), 0);
    for (int i = 0; i < 20; ++i) step(recovered);
    step(*first);
  }
  EXPECT_GT(rosters.size(), 200);
}

TEST(RosterNumbers, AForkAtTheFirstLevelLeavesThemAsEarlierReleasesDo) {
  const auto machine = created_machine(kFirstLevel);
  ASSERT_EQ(machine->execute(fork_command()).code(), 0);
  EXPECT_EQ(machine->region(), small_region(kFirstLevel));
}

}  // namespace
}  // namespace tidegate::test
