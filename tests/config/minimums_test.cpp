#include "config/state/minimums.h"

#include <gtest/gtest.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

wire::GroupSpec with_minimums(std::uint32_t count) {
  wire::GroupSpec group = spec("10.0.0.0/16", 10'000 * kMbps);
  for (std::uint32_t i = 0; i < count; ++i)
    *group.add_minimums() =
        to_spec(Minimum{Prefix::single(Address::ipv4(0x0a000000 + i)), {Rate{kMbps}, Rate{}}});
  return group;
}

TEST(Minimums, ReachEnforcementByAPutAnImportAndASnapshot) {
  const auto machine = created_machine();
  const auto follower = created_machine();
  const auto is_told = [](ConfigMachine& replica) {
    return limits_in(replica.take_update(), replica).contains(replica.find("acme")->id);
  };
  wire::GroupChange change = named("acme");
  for (const std::uint32_t count : {0U, 1U, std::uint32_t{kMaxGroupMinimums}}) {
    *change.mutable_put() = with_minimums(count);
    ASSERT_EQ(machine->execute(batch({change})).message(), "");
    EXPECT_TRUE(is_told(*machine));
    restore_from(*machine, *follower);
    EXPECT_TRUE(is_told(*follower));
    EXPECT_EQ(follower->find("acme")->minimums.size(), count);
  }
  *change.mutable_put() = with_minimums(kMaxGroupMinimums + 1);
  EXPECT_EQ(machine->execute(batch({change})).message(), "a group has at most 1000");
  EXPECT_FALSE(is_told(*machine));
  ASSERT_EQ(finish({std::vector<ImportRow>{{"acme", with_minimums(0)}}, ImportMode::kReplace, {}}, *machine),
            absl::OkStatus());
  EXPECT_TRUE(is_told(*machine));
}

}  // namespace
}  // namespace tidegate::test
