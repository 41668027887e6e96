#include <gmock/gmock.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

constexpr std::uint32_t kFirst = 0x64400000;

wire::GroupChange put_many(const std::string& name, std::uint32_t members, std::uint32_t first) {
  wire::GroupChange change = named(name);
  *change.mutable_put() = many_rows(1, members, first).front().spec;
  return change;
}

TEST(HeavyChanges, AreKnownByTheirWorkAndNotByTheirSize) {
  const auto machine = created_machine();
  ASSERT_EQ(machine->execute(batch({put_many("big", 20'000, kFirst), put("small", "2001:db8::/32")})).code(),
            0);
  std::string holes;
  for (int i = 0; i < 100; ++i) holes += fmt::format("2001:db8:{}::1 ", i);
  for (const auto& change : {put_many("new", 20'000, 1), erase("big"), patch("big", {.add = "100.64.0.0/10"}),
                             patch("small", {.move = "100.64.0.0/17"}), patch("small", {.remove = holes})}) {
    EXPECT_TRUE(machine->is_heavy(batch({change}))) << change.name();
  }
  for (const auto& change : {put_many("new", 50, 1), erase("small"), patch("small", {.move = "10.0.0.1"})})
    EXPECT_FALSE(machine->is_heavy(batch({change}))) << change.name();
}

TEST(HeavyChanges, ShowAllAtOnceThoughTheirWorkIsDoneInParts) {
  const auto machine = created_machine();
  ASSERT_EQ(machine->execute(batch({put_many("a", 20'000, kFirst), put_many("b", 10, 1)})).code(), 0);
  const auto holder_of = [&](std::uint32_t address) {
    const GroupPtr group = machine->find(Address::ipv4(address));
    return group ? group->name : "";
  };
  const std::string command =
      batch({put_many("a", 20'000, 1), put_many("b", 10, kFirst)}).SerializeAsString();
  const auto application = machine->begin(command);
  ASSERT_TRUE(application.prepare);
  application.prepare();
  EXPECT_EQ(holder_of(kFirst), "a");

  application.finish();
  int parts = 0;
  for (bool last = false; !last; machine->settle(3'000), ++parts) {
    last = machine->settled();
    ASSERT_THAT((std::vector{holder_of(kFirst), holder_of(kFirst + 19'999), holder_of(1), holder_of(20'000)}),
                testing::ElementsAre("b", "", "a", "a"));
  }
  EXPECT_GT(parts, 30);
}

TEST(HeavyChanges, OfTwoThatFollowTheSameOneTheSecondIsSentBackWithItsKeyUnspent) {
  const auto machine = created_machine();
  wire::Command first = batch({put_many("a", 20'000, kFirst)});
  wire::Command second = batch({put_many("b", 20'000, 1)}, "key");
  first.set_after_heavy_version(0);
  second.set_after_heavy_version(0);
  ASSERT_EQ(machine->execute(first).code(), 0);
  restore_from(*machine, *machine);
  EXPECT_TRUE(machine->execute(second).overtaken());
  EXPECT_EQ(machine->find("b"), nullptr);

  for (const bool repeated : {false, true}) {
    second.set_after_heavy_version(machine->last_heavy_version());
    const wire::CommandResult result = machine->execute(second);
    EXPECT_EQ(result.code(), 0);
    EXPECT_EQ(result.replayed(), repeated);
  }
}

TEST(HeavyChanges, AreAnnouncedIfTheyGrowTheTableByWhateverMeans) {
  const auto machine = created_machine();
  ASSERT_EQ(machine->execute(batch({put("wide", "2001:db8::/32"), put("other", "10.0.0.1")})).code(), 0);
  const auto is_announced = [&](const wire::GroupChange& change) {
    wire::Command command = batch({change}, std::to_string(machine->version()));
    command.set_announce(true);
    const std::size_t members = machine->member_count();
    if (!machine->execute(command).announced()) return false;
    EXPECT_EQ(machine->member_count(), members);
    command.set_announce(false);
    const wire::CommandResult result = machine->execute(command);
    EXPECT_TRUE(result.code() == 0 && !result.replayed());
    return true;
  };
  std::string holes;
  std::string moved;
  for (int i = 0; i < 1'000; ++i) {
    holes += fmt::format("2001:db8:{:x}::1 ", 2 * i);
    moved += fmt::format("2001:db8:{:x}::1 ", 2 * i + 1);
  }
  EXPECT_TRUE(is_announced(put_scattered("large", 40'000, 1)));
  EXPECT_FALSE(is_announced(put_scattered("large", 40'000, 2)));
  EXPECT_TRUE(is_announced(patch("wide", {.remove = holes})));
  EXPECT_TRUE(is_announced(patch("other", {.move = moved})));
  EXPECT_FALSE(is_announced(put_many("new", 20'000, kFirst)));
}

}  // namespace
}  // namespace tidegate::test
