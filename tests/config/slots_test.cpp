// Which slots new groups and ceilings get.
#include <gtest/gtest.h>

#include <algorithm>

#include "config/commands.h"
#include "config/state/change_planner.h"

namespace tidegate::test {
namespace {

class Slots : public testing::Test {
 protected:
  // The group is 10.N.0.0/16.
  [[nodiscard]] static wire::Command create(int group, int ceilings, wire::Rules rules = kPresentRules) {
    wire::GroupChange change = put(fmt::format("g{}", group), fmt::format("10.{}.0.0/16", group));
    for (int i = 0; i < ceilings; ++i) {
      *change.mutable_put()->add_ceilings() =
          set_ceiling("", fmt::format("10.{}.{}.{}", group, i / 256, i % 256)).patch().set_ceilings(0);
    }
    wire::Command command = batch({change});
    command.set_rules(rules);
    return command;
  }

  [[nodiscard]] GroupPtr add(int group, int ceilings, wire::Rules rules = kPresentRules) const {
    EXPECT_EQ(machine->execute(create(group, ceilings, rules)).message(), "");
    return machine->find(fmt::format("g{}", group));
  }

  [[nodiscard]] static std::ptrdiff_t ceilings_beside(const Group& group) {
    return std::ranges::count_if(group.ceilings, [&](const PlacedCeiling& ceiling) {
      return ceiling.id % kSlotColumns == group.id % kSlotColumns;
    });
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(Slots, CeilingsShareTheirGroupsShardAndGroupsSpreadEvenly) {
  for (const int ceilings : {0, 1, 5, 23}) {
    machine = created_machine();
    std::array<int, kSlotColumns> groups{};
    for (int i = 0; i < 240; ++i) {
      const GroupPtr group = add(i, ceilings);
      ASSERT_EQ(ceilings_beside(*group), ceilings);
      ++groups.at(group->id % kSlotColumns);
    }
    EXPECT_LE(std::ranges::max(groups) - std::ranges::min(groups), 2) << ceilings;
  }
}

TEST_F(Slots, AGroupWithTooManyCeilingsForItsShardLeavesFewGaps) {
  const GroupPtr group = add(0, kMaxGroupCeilings);
  ASSERT_EQ(group->ceilings.size(), kMaxGroupCeilings);
  EXPECT_GE(ceilings_beside(*group), 1000);
  EXPECT_LT(std::ranges::max(group->ceilings, {}, &PlacedCeiling::id).id, 35'000);
}

TEST_F(Slots, AnEarlierLogReplaysToTheSlotsThatItHad) {
  const GroupPtr group = add(0, 2, wire::SECOND_RULES);
  EXPECT_EQ(group->ceilings[0].id, 1);
  EXPECT_EQ(group->ceilings[1].id, 2);
  EXPECT_EQ(group->id, 3);
  EXPECT_EQ(group->limits.serial, group->ceilings[1].serial + 1);
}

TEST_F(Slots, ADeletedCeilingsSlotRestsEvenAcrossASnapshot) {
  const GroupId first = add(0, 1)->ceilings[0].id;
  ASSERT_TRUE(add(0, 0)->ceilings.empty());
  const std::unique_ptr<ConfigMachine> replica = created_machine();
  restore_from(*machine, *replica);
  ASSERT_EQ(replica->execute(create(0, 1)).message(), "");
  const GroupId second = add(0, 1)->ceilings[0].id;
  EXPECT_NE(second, first);
  EXPECT_EQ(replica->find("g0")->ceilings[0].id, second);
}

}  // namespace
}  // namespace tidegate::test
