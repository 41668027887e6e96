#include "config/state/ceilings.h"

#include <gmock/gmock.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

using testing::HasSubstr;

class Ceilings : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(run({put("acme", "10.0.0.0/24 10.0.1.0 10.0.1.1"), put("zeta", "10.0.2.1")}), "");
  }

  [[nodiscard]] std::string run(const std::vector<wire::GroupChange>& changes) const {
    return std::string(to_status(machine->execute(batch(changes))).message());
  }
  [[nodiscard]] std::vector<PlacedCeiling> ceilings() const { return machine->find("acme")->ceilings; }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(Ceilings, EachHasASlotThatFollowsItsGroupsMode) {
  ASSERT_EQ(run({set_ceiling("acme", "10.0.0.9", 20 * kMbps, 0)}), "");
  const PlacedCeiling first = ceilings().at(0);
  EXPECT_EQ(machine->history({})[0].summary(),
            "set the ceiling of 10.0.0.9 to ingress 20Mbps, egress unlimited");
  (void)machine->take_update();

  wire::GroupChange change = set_ceiling("acme", "10.0.0.9", 0, 30 * kMbps);
  change.mutable_patch()->set_loose(true);
  ASSERT_EQ(run({change}), "");
  const GroupLimits expected{
      {Rate{20 * kMbps}, Rate{30 * kMbps}}, Mode::kLoose, false, first.serial, machine->find("acme")->id};
  EXPECT_EQ(limits_in(machine->take_update(), *machine).at(first.id), expected);
  EXPECT_EQ(machine->find(first.id), nullptr);
  EXPECT_EQ(machine->group_count(), 2);
}

TEST_F(Ceilings, BadOnesAreRefused) {
  ASSERT_EQ(run({set_ceiling("acme", "10.0.1.0/31")}), "");
  EXPECT_THAT(run({set_ceiling("acme", "10.0.1.1")}), HasSubstr("overlaps the ceiling of 10.0.1.0/31"));
  EXPECT_THAT(run({set_ceiling("acme", "10.0.2.1")}), HasSubstr("not wholly among"));
  EXPECT_THAT(run({set_ceiling("zeta", "10.0.2.0/31")}), HasSubstr("not wholly among"));
  EXPECT_THAT(run({set_ceiling("acme", "10.0.0.1", 9 * kMbps)}), HasSubstr("below the region's minimum"));
  wire::GroupChange removal = named("acme");
  removal.mutable_patch()->set_remove_ceilings(packed("10.0.1.1"));
  EXPECT_THAT(run({removal}), HasSubstr("no ceiling of its own"));
  EXPECT_EQ(ceilings().size(), 1);
}

TEST_F(Ceilings, OneGoesWithAllOfItsAddressesButNeverWithSome) {
  ASSERT_EQ(run({set_ceiling("acme", "10.0.0.8/30")}), "");
  EXPECT_THAT(run({patch("zeta", {.move = "10.0.0.9"})}), HasSubstr("group 'acme': ceilings: 10.0.0.8/30"));
  EXPECT_EQ(run({patch("zeta", {.move = "10.0.0.8/29"})}), "");
  EXPECT_TRUE(ceilings().empty());
}

TEST_F(Ceilings, AHundredThousandFitAndKeepTheirSlotsThroughARestore) {
  std::vector<ImportRow> rows = many_rows(10, kMaxGroupCeilings, 0x64400000);
  for (ImportRow& row : rows) {
    const std::vector<Prefix> members = unpack_members(row.spec.members()).value();
    for (const Prefix& member : members)
      *row.spec.add_ceilings() = to_spec(Ceiling{member, {Rate{10 * kMbps}, kUnlimited}});
  }
  ASSERT_EQ(finish({rows, ImportMode::kReplace, {}}, *machine), absl::OkStatus());
  EXPECT_EQ(std::ranges::count_if(limits_in(machine->take_update(), *machine),
                                  [](const auto& told) { return told.second.parent != kNoGroup; }),
            100'000);

  const ConfigView backup = read_image(machine->capture()->serialize()).value();
  ASSERT_EQ(finish({rows_of(backup.groups), ImportMode::kReplace, {}}, *machine), absl::OkStatus());
  EXPECT_TRUE(limits_in(machine->take_update(), *machine).empty());
  EXPECT_EQ(machine->find("g9")->ceilings.size(), kMaxGroupCeilings);
}

TEST_F(Ceilings, TheLargestNumberInAnOlderLogIsStillNotUnlimited) {
  wire::GroupChange change = put("acme", "", kUnlimited.bits_per_second);
  EXPECT_THAT(run({change}), HasSubstr("above the highest"));
  change.mutable_put()->set_may_be_unlimited(true);
  EXPECT_EQ(run({change}), "");
  restore_from(*machine, *machine);
  EXPECT_EQ(machine->find("acme")->limits.cap(Direction::kEgress), kUnlimited);
}

}  // namespace
}  // namespace tidegate::test
