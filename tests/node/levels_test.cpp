// Nodes that meet a level which they do not speak. tests/upgrade rolls real processes between two releases.
#include "wire/levels.h"

#include <gmock/gmock.h>

#include "node/oldest_level.h"
#include "node/small_region.h"
#include "node/upgrade.h"
#include "wire/image.pb.h"

namespace tidegate::test {
namespace {

using testing::HasSubstr;

void add_field_1000(google::protobuf::MessageLite& message) {
  ASSERT_TRUE(message.MergeFromString("\xc0\x3e\x01"));
}

class Levels : public SmallRegion {
 protected:
  Levels() { found(); }

  // Every replica must halt at the command, and again when it restarts.
  void expect_halt_at(const wire::Command& command, const std::string& cause) {
    const std::uint64_t version = s(0).server->status(now).applied_version;
    a(0).allocator->submit(now, command, [](Instant, const auto& result) { EXPECT_FALSE(result.ok()); });
    run(1s);
    const auto has_halted = [&](NodeId id) { return !hosts.at(id).allocator; };
    ASSERT_TRUE(std::ranges::any_of(allocators, has_halted));
    start(allocators);
    run(3s);
    EXPECT_GE(std::ranges::count_if(allocators, has_halted), 2)
        << "the last may never learn that it was saved";
    for (const NodeId id : allocators) {
      if (!has_halted(id)) continue;
      EXPECT_THAT(hosts.at(id).exit_status.ToString(), HasSubstr(cause));
    }
    EXPECT_EQ(s(0).server->status(now).applied_version, version);
  }

  void pose_as_newer_to(NodeId node) {
    filter = [node](NodeId, NodeId to, const wire::Envelope&) { return to != node; };
    wire::Envelope message;
    a(0).allocator->stamp(message);
    message.set_level(newest_level() + 1);
    hosts.at(node).visit(
        [&](auto& receiver) { EXPECT_FALSE(receiver.admits(now, allocator_id(0), message)); });
  }
};

TEST_F(Levels, AReplicaHaltsAtAnUnknownCommand) {
  wire::Command command;
  add_field_1000(command);
  expect_halt_at(command, "of the log: it has field 1000 of Command, which this program does not know");
}

TEST_F(Levels, AReplicaHaltsAtAnUnknownFieldOfAKnownCommand) {
  wire::GroupChange change = put("acme", "10.0.0.1");
  add_field_1000(*change.mutable_put());
  expect_halt_at(batch({change}), "field 1000 of GroupSpec");
}

TEST_F(Levels, AReplicaHaltsAtAnUnknownFieldOfACommandThatCameInParts) {
  wire::GroupChange change = put_scattered("big", 100'000, 1);
  add_field_1000(*change.mutable_put());
  expect_halt_at(batch({change}), "field 1000 of GroupSpec");
}

TEST_F(Levels, AReplicaHaltsAtAnUnknownValue) {
  wire::Command command;
  ASSERT_TRUE(command.mutable_server()->MergeFromString("\x08\x63"));
  expect_halt_at(command, "value 99 of Step");
}

TEST_F(Levels, AReplicaHaltsAtALevelThatItDoesNotKnow) {
  wire::Command command;
  command.set_raise_level(newest_level() + 1);
  expect_halt_at(command, "run a newer release");
}

TEST_F(Levels, AReplicaThatHearsOfAHigherLevelHalts) {
  pose_as_newer_to(allocator_id(1));
  run(kStep);
  EXPECT_THAT(a(1).exit_status.ToString(), HasSubstr("the region is at level"));
}

TEST_F(Levels, AServerThatHearsOfAHigherLevelIsNeverReadyAgainEvenUnderAnOverride) {
  pose_as_newer_to(server_id(1));
  filter = nullptr;
  ServerNode& server = *s(1).server;
  server.set_override(now, {OverrideMode::kForwardAll, 1h});
  for (const Instant end = now + 5s; now < end; run(10ms)) ASSERT_FALSE(server.ready(now));
  EXPECT_THAT(server.failure().ToString(), HasSubstr("the region is at level"));
  EXPECT_NE(server.status(now).lease_state, LeaseState::kLeased);
}

// The region has just started on the disks of the first level.
class FirstLevel : public SmallRegion {
 protected:
  FirstLevel() { found(kFirstLevel); }

  // What release 0.5.0 sends in the same region.
  wire::Envelope of_earlier_release(bool led) {
    wire::Envelope message;
    a(0).allocator->stamp(message);
    message.clear_level();
    message.set_led(led);
    return message;
  }

  static auto names(const std::string& node) {
    return testing::ContainsRegex(node + " runs an earlier release at level 1.*upgrade finish");
  }
};

TEST_F(FirstLevel, RisesToTheOldestThatIsSpokenWithItsGroups) {
  ASSERT_TRUE(save(put("acme", "10.0.0.1")).ok());
  kill(all);
  start(all);
  run(4s);
  EXPECT_EQ(s(0).server->region().level, kFirstLevel) << "a node of an earlier release may yet be heard";
  run(4s);
  for (int node = 0; node < 3; ++node) {
    EXPECT_EQ(a(node).allocator->region().level, kOldestLevel);
    EXPECT_EQ(s(node).server->region().level, kOldestLevel);
    EXPECT_TRUE(s(node).server->ready(now));
  }
  EXPECT_TRUE(a(0).allocator->config().find("acme"));
}

TEST_F(FirstLevel, ANodeHaltsIfAnEarlierReleaseLeadsIt) {
  start({allocator_id(1), server_id(1)});
  EXPECT_FALSE(a(1).allocator->admits(now, allocator_id(0), of_earlier_release(/*led=*/true)));
  EXPECT_FALSE(s(1).server->admits(now, allocator_id(0), of_earlier_release(/*led=*/true)));
  EXPECT_THAT(a(1).allocator->failure().ToString(), names("a0"));
  EXPECT_THAT(s(1).server->failure().ToString(), names("a0"));
}

TEST_F(FirstLevel, AReplicaHaltsRatherThanRaiseItUnderANodeOfAnEarlierRelease) {
  wire::Envelope message = of_earlier_release(/*led=*/false);
  message.mutable_lease()->mutable_heartbeat();
  EXPECT_FALSE(a(1).allocator->admits(now, server_id(2), message));
  EXPECT_THAT(a(1).allocator->failure().ToString(), names("s2"));
  message.mutable_lease()->mutable_presence()->set_newest_level(kOldestLevel);
  EXPECT_FALSE(a(2).allocator->admits(now, allocator_id(0), message));
  EXPECT_THAT(a(2).allocator->failure().ToString(), names("a0"));
}

TEST_F(FirstLevel, IsNotAssumedOfNodesThatHaveYetToLearnTheLevel) {
  run(4s);
  wire::Envelope message = of_earlier_release(/*led=*/false);
  message.mutable_lease()->mutable_presence()->set_newest_level(kOldestLevel);
  start({allocator_id(1)});
  ASSERT_EQ(a(1).allocator->region().level, kFirstLevel);
  EXPECT_TRUE(a(1).allocator->admits(now, allocator_id(0), message));
}

TEST_F(FirstLevel, OnceLeftIsNotBelievedOfALeaderThatSleptThroughTheRise) {
  run(4s);
  EXPECT_TRUE(a(1).allocator->admits(now, allocator_id(0), of_earlier_release(/*led=*/true)));
  EXPECT_TRUE(s(1).server->admits(now, allocator_id(0), of_earlier_release(/*led=*/true)));
}

TEST(StoredLevels, ASnapshotOrBackupWithAnUnknownFieldOrLevelIsRefused) {
  const auto machine = created_machine();
  ASSERT_EQ(machine->execute(batch({put("acme", "10.0.0.1")})).code(), 0);
  wire::ConfigImage image;
  ASSERT_TRUE(image.ParseFromString(machine->capture()->serialize()));
  const auto refusal = [&] { return read_image(image.SerializeAsString()).status().ToString(); };
  EXPECT_EQ(refusal(), "OK");
  image.mutable_region()->set_level(newest_level() + 1);
  EXPECT_THAT(refusal(), HasSubstr("this program knows no level above"));
  image.mutable_region()->clear_level();
  add_field_1000(*image.mutable_groups(0)->mutable_spec());
  EXPECT_THAT(refusal(), HasSubstr("field 1000 of GroupSpec"));
}

TEST(UpgradeProgress, NamesEachNodeThatItWaitsFor) {
  FleetStatus fleet{.servers = {{.id = server_id(0), .newest_level = 1},
                                {.id = server_id(1)},
                                {.id = server_id(2), .state = ServerState::kLeaving}},
                    .replicas = {{.id = allocator_id(0), .newest_level = 1}}};
  const auto refusal = [&](bool skip_silent) {
    return Upgrade(fleet, {}).check_can_finish(skip_silent).ToString();
  };
  EXPECT_EQ(Upgrade(fleet, {}).state(), "finished");
  EXPECT_EQ(refusal(false), "OK");

  fleet.replicas[0].newest_level = 2;
  EXPECT_THAT(refusal(false), testing::ContainsRegex("level 2.*: s0; these are not heard.*: s1$"));
  EXPECT_THAT(refusal(true), testing::EndsWith("upgrade them first: s0"));
  fleet.servers[0].newest_level = 2;
  EXPECT_EQ(Upgrade(fleet, {}).state(), "rolling");
  EXPECT_EQ(refusal(true), "OK");
  fleet.servers[1].newest_level = 2;
  EXPECT_EQ(Upgrade(fleet, {}).state(), "ready");
  fleet.servers[2].newest_level = 1;  // It is heard, and so has yet to finish its drain.
  EXPECT_THAT(refusal(true), testing::EndsWith("upgrade them first: s2"));
}

}  // namespace
}  // namespace tidegate::test
