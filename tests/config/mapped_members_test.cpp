#include <gtest/gtest.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

// As an earlier release packed `::ffff:` and each of these.
wire::GroupChange put_mapped(const std::string& name, const std::string& members, const std::string& plain) {
  wire::GroupChange change = put(name, plain);
  const std::vector<Prefix> dotted = unpack_members(packed(members)).value();
  for (const Prefix& member : dotted) {
    append_member(
        *change.mutable_put()->mutable_members(),
        {Address::ipv6(0, 0xffff00000000 | member.base.low), static_cast<std::uint8_t>(96 + member.length)});
  }
  return change;
}

class MappedMembers : public testing::Test {
 protected:
  void SetUp() override {
    for (const auto& change : {put_mapped("a", "10.0.0.0/30 10.0.1.1", "2001:db8::1"), put("b", "10.0.0.1"),
                               put_mapped("c", "10.0.2.1", "")}) {
      ASSERT_EQ(machine->execute(batch({change})).code(), 0);
    }
  }

  static constexpr const char* kRewritten = "2001:db8::1 10.0.0.0 10.0.0.2/31 10.0.1.1";
  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(MappedMembers, AreRewrittenAndTheDottedHolderKeepsItsOwn) {
  restore_from(*machine, *machine);
  ASSERT_TRUE(machine->needs_upgrade());
  ASSERT_EQ(machine->execute(machine->upgrade_command()).code(), 0);
  EXPECT_FALSE(machine->needs_upgrade());
  EXPECT_EQ(members_of(machine->find("a")), kRewritten);
  EXPECT_EQ(members_of(machine->find("b")), "10.0.0.1");
  EXPECT_EQ(machine->find(parse_address("10.0.2.1").value()), machine->find("c"));
}

TEST_F(MappedMembers, RewritingUndoesNoLaterChange) {
  const wire::Command late = machine->upgrade_command();
  ASSERT_EQ(machine->execute(batch({put("a", "10.9.9.9")})).code(), 0);
  EXPECT_NE(machine->execute(late).code(), 0);
  EXPECT_EQ(members_of(machine->find("a")), "10.9.9.9");
  EXPECT_TRUE(machine->needs_upgrade());
}

TEST_F(MappedMembers, AreRewrittenInABackup) {
  const ConfigView backup = read_image(machine->capture()->serialize()).value();
  EXPECT_EQ(backup.version, machine->version());
  EXPECT_EQ(members_of(sorted_by_name(backup.groups).front()), kRewritten);
}

}  // namespace
}  // namespace tidegate::test
