// A region at its limit of groups and ceilings. Ceilings fill it fastest.
#include <gmock/gmock.h>

#include "config/commands.h"
#include "config/state/change_planner.h"
#include "wire/image.pb.h"

namespace tidegate::test {
namespace {

using testing::HasSubstr;

// Groups of 10,000 slots each.
std::vector<ImportRow> rows_of_slots(const char* stem, std::size_t slots) {
  std::vector<ImportRow> rows;
  for (std::uint32_t group = 0; group < slots / kMaxGroupCeilings; ++group) {
    rows.push_back({fmt::format("{}{}", stem, group), spec(fmt::format("10.{}.0.0/16", group))});
    for (std::uint32_t i = 1; i < kMaxGroupCeilings; ++i) {
      append_member(*rows.back().spec.add_ceilings()->mutable_member(),
                    Prefix::single(Address::ipv4(0x0a000000 + (group << 16U) + i)));
    }
  }
  return rows;
}

wire::Command under(wire::Rules rules, wire::Command command = {}) {
  command.set_rules(rules);
  return command;
}

class FullRegion : public testing::Test {
 protected:
  [[nodiscard]] absl::Status replace_with(std::vector<ImportRow> rows) const {
    return finish({std::move(rows), ImportMode::kReplace, under(kPresentRules)}, *machine);
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(FullRegion, RefusesOneMoreAndAnImportThatWouldRunOutOfSlots) {
  ASSERT_EQ(replace_with(rows_of_slots("old", 1'200'000)), absl::OkStatus());
  EXPECT_THAT(machine->execute(under(kPresentRules, batch({put("one", "")}))).message(),
              HasSubstr("at most 1200000 groups and ceilings"));

  const std::vector<ImportRow> others = rows_of_slots("new", 1'200'000);
  const auto faults = preview_import(machine->view(), others, ImportMode::kReplace).faults;
  ASSERT_EQ(faults.size(), 1);
  EXPECT_EQ(faults[0].row, 80);
  EXPECT_EQ(faults[0].refusal.message, too_many_replaced().message);
  EXPECT_EQ(replace_with(others).message(), too_many_replaced().message);
  EXPECT_NE(machine->find("old0"), nullptr);
}

TEST_F(FullRegion, ASavedCommandThatAnEarlierLimitRefusedStaysRefused) {
  ASSERT_EQ(replace_with(rows_of_slots("old", 450'000)), absl::OkStatus());
  EXPECT_NE(machine->execute(under(wire::SECOND_RULES, batch({put("one", "")}))).code(), 0);
  EXPECT_EQ(machine->execute(under(kPresentRules, batch({put("one", "")}))).code(), 0);
}

TEST_F(FullRegion, AnImportThatAnEarlierReleaseHadFinishedStagingCommits) {
  ASSERT_EQ(machine->execute(batch({put("stays", "10.0.0.1")})).code(), 0);
  Import import(many_rows(600, 1, 0x64400000), ImportMode::kMerge, {});
  while (!import.next_command().stage().commit()) import.on_result(machine->execute(import.next_command()));
  wire::ConfigImage image;
  ASSERT_TRUE(image.ParseFromString(machine->capture()->serialize()));
  image.mutable_customers()->set_carried_below(1'000'000);
  machine->restore(*machine->decode(image.SerializeAsString()).value());
  EXPECT_EQ(finish(import, *machine), absl::OkStatus());
  EXPECT_EQ(machine->group_count(), 601);
}

TEST_F(FullRegion, ALargeSwitchIsPassedOnInPartsAndEndsWithTheNewestLimits) {
  std::ignore = machine->take_update();
  ASSERT_EQ(machine->execute(batch({put("old0", "", 20 * kMbps)})).code(), 0);
  ASSERT_EQ(replace_with(rows_of_slots("old", 50'000)), absl::OkStatus());
  std::map<GroupId, GroupLimits> told;
  const auto tell = [&](GroupId id, const GroupLimits& limits) { told[id] = limits; };
  ASSERT_TRUE(machine->apply_some_of_update(tell));
  EXPECT_LT(told.size(), 10'000);
  std::vector<ImportRow> rows = rows_of_slots("old", 40'000);
  for (ImportRow& row : rows) row.spec.set_loose(true);
  ASSERT_EQ(replace_with(rows), absl::OkStatus());
  while (machine->apply_some_of_update(tell)) {
  }
  machine->take_update().apply(*machine, tell);
  for (GroupId id = 1; id < 100'000; ++id) ASSERT_EQ(told[id], machine->limits(id)) << id;
}

}  // namespace
}  // namespace tidegate::test
