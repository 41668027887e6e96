// What a replica bills when it lacks a group's name.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using AbsenceTest = UsageTest;

// Only a1 and a2 have seen acme deleted and created again, as serial 2.
class MissedGroupTest : public UsageTest {
 protected:
  MissedGroupTest() {
    region.run(10s);
    for (const NodeId other : {kA1, kA2}) region.cut_link(kA0, other, true);
    const std::array<NamedGroup, 2> created = {{{2, "acme"}, {3, "new"}}};
    for (const std::uint16_t replica : {1, 2}) region.hub(replica).name_groups(created);
    region.offer(kS1, passing(kAgain, 1000));
    region.run(30s);
    settle();
  }

  void expect_no_bill() {
    for (const UsageSubject& subject : {UsageSubject{}, stale, UsageSubject{.name = "new"}})
      EXPECT_EQ(region.usage(0, subject).status().code(), absl::StatusCode::kUnavailable);
  }

  static constexpr Key kAgain = key_of(2, Direction::kIngress);
  const UsageSubject stale{.name = "acme", .present = 1, .last_given = 1};
};

TEST_F(MissedGroupTest, AReplicaGivesNoBillUntilItHasTheNames) {
  expect_no_bill();
  for (const NodeId other : {kA1, kA2}) region.cut_link(kA0, other, false);
  region.run(40s);
  EXPECT_EQ(ingress(region.usage(0, stale).value().report).total_bytes, region.forwarded(kAgain));
  EXPECT_EQ(region.usage(0, {.name = "never"}).status().code(), absl::StatusCode::kNotFound);
}

TEST_F(MissedGroupTest, NorWhenTheServersHaveForgottenTheGroup) {
  region.stop(kS1);
  region.start(kS1);
  region.run(5s);
  expect_no_bill();
}

TEST_F(AbsenceTest, AReplicaThatCannotStoreItsPeersNamesGivesNoBill) {
  region.run(10s);
  region.fill_disk(kA0, true);
  const NamedGroup group{2, "new"};
  region.hub(1).name_groups({&group, 1});
  region.run(70s);
  EXPECT_EQ(region.usage(0, {}).status().code(), absl::StatusCode::kUnavailable);
}

TEST_F(MissedGroupTest, NorDoesOneWhoseDiskHasNoRoomForThem) {
  region.fill_disk(kA0, true);
  for (const NodeId other : {kA1, kA2}) region.cut_link(kA0, other, false);
  region.run(40s);
  expect_no_bill();
}

TEST_F(AbsenceTest, BooksWithAsManyNamesLearnEachOthers) {
  region.run(40s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    const NamedGroup group{replica + 2U, std::to_string(replica)};
    region.hub(replica).name_groups({&group, 1});
    region.offer(kS1, passing(key_of(group.serial, Direction::kIngress), 1000));
  }
  region.run(15s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    for (const char* name : {"0", "1", "2"}) EXPECT_TRUE(region.usage(replica, {.name = name}).ok());
  }
}

TEST_F(AbsenceTest, AGroupThatNoReplicaCanNameIsListedByItsSerial) {
  region.offer(kS1, passing(key_of(7, Direction::kIngress), 1000));
  region.run(30s);
  settle();
  const GroupUsage unnamed = region.usage(0, {}).value().report.groups.at(1);
  EXPECT_EQ(unnamed.group.name, "#7");
  EXPECT_EQ(unnamed.directions[0].total_bytes, region.forwarded(key_of(7, Direction::kIngress)));
}

TEST_F(AbsenceTest, SoIsOneWhoseBytesAreNotBookedYet) {
  region.name({9, "newer"});
  run_into_next_interval(1);
  for (const Serial serial : {7, 9, 11})
    region.offer(kS1, passing(key_of(serial, Direction::kIngress), 1000));
  region.run(2s);
  settle();
  const std::vector<GroupUsage> groups = region.usage(0, {}).value().report.groups;
  ASSERT_EQ(groups.size(), 4);
  for (const GroupUsage& usage : groups)
    EXPECT_EQ(usage.directions[0].total_bytes,
              region.forwarded(key_of(usage.group.serial, Direction::kIngress)));
  EXPECT_EQ(groups[1].group.name, "#7");
}

}  // namespace
}  // namespace tidegate::telemetry
