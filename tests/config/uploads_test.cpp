#include "config/state/uploads.h"

#include <gtest/gtest.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

class Upload : public testing::Test {
 protected:
  void save_parts() {
    for (const std::string& part : cut.parts) machine->apply(part);
  }
  wire::CommandResult join() {
    wire::CommandResult result;
    EXPECT_TRUE(result.ParseFromString(machine->apply(cut.joiner.SerializeAsString())));
    return result;
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
  wire::Command command = batch({put_scattered("large", 30'000, 1)}, "key");
  CutCommand cut = cut_command(command, allocator_id(0));
};

TEST_F(Upload, ActsAsTheWholeCommandWhateverTheOrderAndAcrossSnapshots) {
  ASSERT_GT(cut.parts.size(), 3);
  std::ranges::reverse(cut.parts);
  const ConfigVersion before = machine->version();
  for (const std::string& part : cut.parts) {
    EXPECT_TRUE(join().lacks_parts());
    machine->apply(part);
    machine->apply(part);
    restore_from(*machine, *machine);
  }
  EXPECT_EQ(machine->version(), before);

  const auto twin = created_machine();
  EXPECT_EQ(join().SerializeAsString(), twin->execute(command).SerializeAsString());
  EXPECT_TRUE(machine->capture()->serialize() == twin->capture()->serialize());
  save_parts();
  EXPECT_TRUE(join().replayed());
}

TEST_F(Upload, IsNeverMixedWithALatePartOfAnother) {
  const wire::Command other = batch({put_scattered("large", 30'000, 2)});
  save_parts();
  machine->apply(cut_command(other, allocator_id(0)).parts[1]);
  EXPECT_TRUE(join().lacks_parts());
  save_parts();
  machine->apply(cut_command(other, allocator_id(1)).parts[1]);
  EXPECT_EQ(join().code(), 0);
  EXPECT_TRUE(machine->find("large")->packed_members.bytes() == command.groups().changes(0).put().members());
}

TEST_F(Upload, IsRefusedIfAPartIsDamaged) {
  cut.parts[1].back() ^= 8;
  save_parts();
  EXPECT_NE(join().code(), 0);
  EXPECT_EQ(machine->find("large"), nullptr);
}

TEST_F(Upload, KeepsItsPartsWhenOvertaken) {
  save_parts();
  cut.joiner.set_after_heavy_version(7);
  EXPECT_TRUE(join().overtaken());
  cut.joiner.set_after_heavy_version(0);
  EXPECT_EQ(join().version(), 2);
  EXPECT_EQ(machine->last_heavy_version(), 2);
}

TEST_F(Upload, IsForgottenIfAbandoned) {
  save_parts();
  wire::Command later = batch({put("acme", "10.0.0.1")});
  later.set_unix_ms(200'000);
  ASSERT_EQ(machine->execute(later).code(), 0);
  EXPECT_LT(machine->capture()->serialize().size(), 1'000);
}

}  // namespace
}  // namespace tidegate::test
