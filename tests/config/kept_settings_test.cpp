// A change leaves alone what it does not name.
#include <gmock/gmock.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

wire::Command under(wire::Rules rules, wire::Command command = {}) {
  command.set_rules(rules);
  return command;
}

wire::GroupChange acme_with(const std::function<void(wire::GroupPatch&)>& edit) {
  wire::GroupChange change = named("acme");
  edit(*change.mutable_patch());
  return change;
}

wire::GroupChange protect(bool is_protected) {
  return acme_with([=](auto& patch) { patch.set_is_protected(is_protected); });
}

wire::GroupChange set_minimum(const std::string& member) {
  return acme_with([&](wire::GroupPatch& patch) {
    wire::MinimumSpec& minimum = *patch.add_set_minimums();
    minimum.set_member(packed(member));
    minimum.set_ingress_rate(10 * kMbps);
  });
}

struct Race {
  bool was_protected = false;
  std::optional<bool> row_protects;
  std::vector<wire::GroupChange> changes;
  wire::Rules rules = kPresentRules;

  // The group as the import leaves it, if the changes come after so many of its steps.
  [[nodiscard]] wire::GroupSpec outcome(int steps) const {
    const auto machine = created_machine();
    EXPECT_EQ(machine->execute(batch({put("acme", "10.0.0.0/24"), protect(was_protected)})).code(), 0);
    ImportRow row{"acme", spec("10.0.1.0/24")};
    if (row_protects) row.spec.set_is_protected(*row_protects);
    Import import({row}, ImportMode::kReplace, under(rules));
    for (int i = 0; i < steps; ++i) import.on_result(machine->execute(import.next_command()));
    restore_from(*machine, *machine);
    for (const wire::GroupChange& change : changes)
      std::ignore = machine->execute(under(rules, batch({change})));
    EXPECT_EQ(finish(import, *machine), absl::OkStatus());
    return machine->find("acme")->spec();
  }
};

TEST(KeptSettings, AChangeOfAnyFieldDuringAnImportCountsAsMadeBeforeIt) {
  const std::vector<std::vector<wire::GroupChange>> all_changes = {
      {protect(false)},
      {protect(true)},
      {protect(true), protect(false)},
      {protect(false), erase("acme")},
      {protect(false), erase("acme"), put("acme", "")},
      {acme_with([](auto& patch) { patch.set_ingress_cap(20 * kMbps); })},
      {acme_with([](auto& patch) { patch.set_egress_cap(kBlocked.bits_per_second); })},
      {acme_with([](auto& patch) { patch.set_loose(true); })},
      {acme_with([](auto& patch) { patch.set_shadow(true); })},
      {patch("acme", {.remove = "10.0.0.1", .add = "10.0.2.1"})},
      {set_ceiling("acme", "10.0.0.1")},
      {set_minimum("10.0.0.1")}};
  for (std::size_t i = 0; i < all_changes.size(); ++i) {
    for (const bool was_protected : {false, true}) {
      for (const std::optional<bool> row_protects : {std::optional<bool>(), {false}, {true}}) {
        const Race race{was_protected, row_protects, all_changes[i]};
        for (int steps = 1; steps <= 3; ++steps) {
          EXPECT_EQ(race.outcome(steps).SerializeAsString(), race.outcome(0).SerializeAsString())
              << "change " << i << " after " << steps << " steps";
        }
      }
    }
  }
}

TEST(KeptSettings, AnImportInAnEarlierLogStillEndsAsItDid) {
  EXPECT_TRUE((Race{true, std::nullopt, {protect(false)}, wire::FOURTH_RULES}.outcome(2).is_protected()));
  EXPECT_TRUE((Race{false, false, {protect(true)}, wire::FOURTH_RULES}.outcome(2).is_protected()));
}

TEST(KeptSettings, APatchKeepsTheCeilingAndMinimumOfAnAddressThatStays) {
  const auto kept_after = [](const MemberEdit& edit, wire::Rules rules = kPresentRules) {
    const auto machine = created_machine();
    EXPECT_EQ(machine
                  ->execute(batch({put("acme", "10.0.0.0/24"), set_ceiling("acme", "10.0.0.8/30"),
                                   set_minimum("10.0.0.1")}))
                  .message(),
              "");
    EXPECT_EQ(machine->execute(under(rules, batch({patch("acme", edit)}))).message(), "");
    return std::pair(machine->find("acme")->ceilings.size(), machine->find("acme")->minimums.size());
  };
  using testing::Pair;
  EXPECT_THAT(kept_after({.remove = "10.0.0.0/24", .add = "10.0.0.0/23"}), Pair(1, 1));
  EXPECT_THAT(kept_after({.remove = "10.0.0.9", .move = "10.0.0.8/29"}), Pair(1, 1));
  EXPECT_THAT(kept_after({.remove = "10.0.0.0/24", .add = "10.0.0.8/29"}), Pair(1, 0));
  EXPECT_THAT(kept_after({.remove = "10.0.0.0/24"}), Pair(0, 0));
  EXPECT_THAT(kept_after({.remove = "10.0.0.0/24", .add = "10.0.0.0/23"}, wire::FOURTH_RULES), Pair(0, 0));
}

std::vector<std::string> last_summaries(const ConfigMachine& machine) {
  std::vector<std::string> summaries;
  for (const wire::ChangeRecord& record : machine.history({.limit = 1}))
    summaries.push_back(record.summary());
  return summaries;
}

TEST(KeptSettings, ASmallImportChangesAndReportsOnlyTheRowsThatDiffer) {
  const auto machine = created_machine();
  std::vector<ImportRow> rows = many_rows(100, 1, 0x0a000000);
  ASSERT_EQ(finish({rows, ImportMode::kMerge, under(kPresentRules)}, *machine), absl::OkStatus());
  const ConfigVersion version = machine->version();
  rows[0].spec.set_ingress_cap(20 * kMbps);
  rows.push_back({"new", spec("")});
  const wire::CommandResult result =
      machine->execute(Import(rows, ImportMode::kMerge, under(kPresentRules)).next_command());
  EXPECT_EQ(std::tuple(result.counts().created(), result.counts().changed(), result.counts().unchanged()),
            std::tuple(1, 1, 99));
  EXPECT_EQ(machine->find("g7")->version, version);
  EXPECT_THAT(last_summaries(*machine),
              testing::ElementsAre("import: 1 groups created, 1 changed, 0 deleted",
                                   testing::StartsWith("created"), "ingress_cap 100Mbps -> 20Mbps"));
}

TEST(KeptSettings, AMemberIsNotCalledRemovedWhenAPrefixIsAddedRoundIt) {
  const auto machine = created_machine();
  const auto told_of = [&](const wire::GroupChange& change) {
    EXPECT_EQ(machine->execute(under(kPresentRules, batch({change}))).code(), 0);
    return last_summaries(*machine).at(0);
  };
  told_of(put("acme", "10.0.0.5"));
  EXPECT_EQ(told_of(patch("acme", {.add = "10.0.0.0/24"})), "added 10.0.0.0/24");
  EXPECT_EQ(told_of(put("acme", "10.0.0.0/24")), "removed 10.0.0.5");
}

}  // namespace
}  // namespace tidegate::test
