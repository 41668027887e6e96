// Blocked caps, protection, exempt groups and the scopes of members, in the replicated state.
#include <gmock/gmock.h>

#include "config/commands.h"
#include "config/feed/gap_code.h"

namespace tidegate::test {
namespace {

using testing::HasSubstr;

class Settings : public testing::Test {
 protected:
  // The cause of the refusal, if there is one.
  [[nodiscard]] std::string change(const wire::GroupChange& one) const {
    wire::Command command = batch({one});
    command.set_rules(kPresentRules);
    return machine->execute(command).message();
  }

  void protect(const std::string& name, bool is_protected = true) const {
    wire::GroupChange one = named(name);
    one.mutable_patch()->set_is_protected(is_protected);
    ASSERT_EQ(change(one), "");
  }

  [[nodiscard]] std::string holder_of(const char* address) const {
    const GroupPtr group = machine->find(machine->as_held(parse_member(address).value()).base);
    return group ? group->name : "";
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(Settings, ACapOfOneInAnEarlierLogIsStillRefused) {
  ASSERT_EQ(change(put("acme", "10.0.0.1")), "");
  for (const wire::GroupChange& one : {put("acme", "10.0.0.1", 1), set_ceiling("acme", "10.0.0.1", 1)}) {
    EXPECT_THAT(machine->execute(batch({one})).message(), HasSubstr("below the region's minimum"));
    EXPECT_EQ(change(one), "");
  }
}

TEST_F(Settings, TheMinimumCapRisesPastABlockedCapButNotPastItsOtherDirection) {
  wire::GroupChange one = put("acme", "", 50 * kMbps);
  one.mutable_put()->set_ingress_cap(kBlocked.bits_per_second);
  ASSERT_EQ(change(one), "");
  wire::Command raise;
  raise.mutable_limits()->set_min_cap(60 * kMbps);
  EXPECT_THAT(machine->execute(raise).message(), HasSubstr("a cap of 50Mbps"));
  raise.mutable_limits()->set_min_cap(50 * kMbps);
  EXPECT_EQ(machine->execute(raise).message(), "");
}

TEST_F(Settings, ProtectionOutlastsAPutAnImportAndASnapshotThatDoNotNameIt) {
  ASSERT_EQ(change(put("g1", "")), "");
  protect("g1");
  ASSERT_EQ(change(put("g1", "10.0.0.1")), "");
  ASSERT_TRUE(finish({many_rows(3, 1, 100), ImportMode::kReplace, {}}, *machine).ok());
  restore_from(*machine, *machine);
  EXPECT_THAT(change(erase("g1")), HasSubstr("protected"));
  protect("g1", false);
  EXPECT_EQ(change(erase("g1")), "");
}

TEST_F(Settings, ProtectionThatIsSetDuringAnImportHolds) {
  for (const std::string name : {"g1", "absent"}) {
    ASSERT_EQ(change(put(name, "")), "");
    Import import(many_rows(3, 1, 100), ImportMode::kReplace, {});
    while (!import.next_command().stage().commit()) import.on_result(machine->execute(import.next_command()));
    protect(name);
    EXPECT_EQ(finish(import, *machine).ok(), name == "g1");
    EXPECT_THAT(change(erase(name)), HasSubstr("protected"));
  }
}

TEST_F(Settings, MembersOverlapOnlyWithinTheirScope) {
  ASSERT_EQ(change(put("plain", "10.0.0.0/24")), "");
  ASSERT_EQ(change(put("seven", "10.0.0.0/25@7 2001:db8::/32@7")), "");
  ASSERT_EQ(change(put("rest", "default:10.0.0.0/8")), "");
  ASSERT_EQ(change(put("rest7", "default:10.0.0.0/16@7")), "");
  EXPECT_EQ(change(put("x", "10.0.0.1@7")), "10.0.0.1@7 overlaps 10.0.0.0/25@7 of group 'seven'");
  EXPECT_THAT(change(put("x", "default:10.9.0.0/16")), HasSubstr("default:10.0.0.0/8 of group 'rest'"));
  ASSERT_EQ(change(patch("rest", {.move = "10.0.0.32/27@7"})), "");
  restore_from(*machine, *machine);
  EXPECT_EQ(members_of(machine->find("seven")), "10.0.0.0/27@7 10.0.0.64/26@7 2001:db8::/32@7");
  for (const auto& [address, name] : {std::pair{"10.0.0.1@7", "seven"},
                                      {"10.0.0.33@7", "rest"},
                                      {"10.0.0.200@7", "plain"},
                                      {"10.0.0.1@8", "plain"},
                                      {"10.0.0.1", "plain"},
                                      {"10.0.1.1@7", "rest7"},
                                      {"10.1.0.1@7", "rest"},
                                      {"10.0.1.1", "rest"},
                                      {"2001:db8::1", ""}})
    EXPECT_EQ(holder_of(address), name) << address;
}

TEST(ScopedMembers, ReachServersUnchanged) {
  const std::string members =
      packed("10.0.0.9 10.0.0.1@0 10.0.0.2@0 ::1@0 default:::/0@16777215 default:1.0.0.0/8 ::2");
  const std::string gaps = to_gaps(members);
  GapReader reader(gaps);
  std::string read;
  for (Prefix member; reader.read(member);) append_member(read, member);
  EXPECT_EQ(read, members);
}

}  // namespace
}  // namespace tidegate::test
