#include "config/import/import.h"

#include <gmock/gmock.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

using testing::HasSubstr;

constexpr std::uint32_t kFirst = 0x64400000;  // 100.64.0.0

class Importing : public testing::Test {
 protected:
  // Runs every step but the commit.
  void stage(Import& import) const {
    while (!import.next_command().stage().commit()) {
      import.on_result(machine->execute(import.next_command()));
      ASSERT_FALSE(import.done());
    }
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(Importing, LeavesTheOldGroupsForAnotherThreadToFree) {
  const auto replace_all = [&](std::uint32_t first_address) {
    for (Import import(many_rows(20, 100, first_address), ImportMode::kReplace, {}); !import.done();)
      import.on_result(machine->execute(import.next_command()));
  };
  replace_all(0x64400000);
  const std::weak_ptr<const Group> old = machine->find("g5");
  replace_all(0x64500000);
  ConfigUpdate update = machine->take_update();
  EXPECT_FALSE(old.expired());
  update.spent.clear();
  EXPECT_TRUE(old.expired());
}

TEST_F(Importing, ShowsNothingBeforeOneSmallLastChange) {
  ASSERT_TRUE(finish({many_rows(3000, 10, kFirst), ImportMode::kMerge, {}}, *machine).ok());
  const GroupPtr before = machine->find("g5");
  const GroupPtr untouched = machine->find("g2999");
  (void)machine->take_update();

  Import import(many_rows(1500, 11, kFirst - 1500), ImportMode::kMerge, {});
  stage(import);
  EXPECT_EQ(machine->find("g5"), before);
  ASSERT_TRUE(finish(import, *machine).ok());
  EXPECT_LT(last_delta(*machine).ByteSizeLong(), 32);
  EXPECT_EQ(machine->find("g5")->member_count, 11);
  EXPECT_EQ(machine->find("g5")->id, before->id);
  EXPECT_EQ(machine->find("g2999"), untouched);
  EXPECT_TRUE(limits_in(machine->take_update(), *machine).empty());
  EXPECT_EQ(machine->history({})[0].summary(), "import: 0 groups created, 1500 changed, 0 deleted");
}

// A server that has applied a group's version must enforce what the group says.
TEST_F(Importing, GivesWhatItChangesTheVersionOfTheSwitch) {
  ASSERT_TRUE(finish({many_rows(1000, 2, kFirst), ImportMode::kMerge, {}}, *machine).ok());
  const ConfigVersion first = machine->version();
  std::vector<ImportRow> rows = many_rows(1001, 2, kFirst);
  rows[5].spec.set_shadow(true);
  rows.erase(rows.begin());
  Import import(rows, ImportMode::kMerge, {});
  stage(import);
  ASSERT_EQ(machine->execute(batch({put("g7", "")})).code(), 0);
  ASSERT_EQ(machine->execute(batch({put("acme", "")})).code(), 0);
  const ConfigVersion meanwhile = machine->version();
  ASSERT_EQ(machine->execute(batch({put("globex", "")})).code(), 0);
  ASSERT_TRUE(finish(import, *machine).ok());
  for (const char* name : {"g5", "g7", "g1000"}) EXPECT_EQ(machine->find(name)->version, machine->version());
  for (const char* name : {"g0", "g6"}) EXPECT_EQ(machine->find(name)->version, first);
  EXPECT_EQ(machine->find("acme")->version, meanwhile);

  ASSERT_TRUE(finish({rows, ImportMode::kMerge, {}}, *machine).ok());
  EXPECT_EQ(machine->history({})[0].summary(), "import: 0 groups created, 0 changed, 0 deleted");
}

TEST_F(Importing, ShowsInTheRecordOfEachGroupThatItMayHaveChanged) {
  std::vector<ImportRow> rows = many_rows(3000, 2, kFirst);
  ASSERT_TRUE(finish({rows, ImportMode::kMerge, {}}, *machine).ok());
  rows[5].spec.set_shadow(true);
  ASSERT_TRUE(finish({rows, ImportMode::kReplace, {}}, *machine).ok());

  const auto says = [](const char* text) { return testing::Property(&wire::ChangeRecord::summary, text); };
  const auto first = says("import: 3000 groups created, 0 changed, 0 deleted");
  EXPECT_THAT(machine->history({.group = "g5"}), testing::ElementsAre(says("shadow on"), first));
  EXPECT_THAT(machine->history({.group = "g6"}), testing::ElementsAre(first));
}

TEST_F(Importing, AConflictingChangeWinsAndFailsTheImport) {
  Import import(many_rows(1000, 2, kFirst), ImportMode::kMerge, {});
  stage(import);
  ASSERT_EQ(machine->execute(batch({put("acme", "100.64.0.1")})).code(), 0);
  EXPECT_THAT(std::string(finish(import, *machine).message()),
              HasSubstr("a change made during the import conflicts"));
  EXPECT_EQ(machine->group_count(), 1);
  EXPECT_EQ(machine->view().staged.extent(), 0);
}

TEST_F(Importing, CountsAndGuardsTheGroupsThatAreCreatedWhileItIsStaged) {
  std::vector<ImportRow> rows = many_rows(20, 1, kFirst);
  ASSERT_TRUE(finish({rows, ImportMode::kMerge, {}}, *machine).ok());
  rows[0].spec.set_shadow(true);
  for (const bool allowed : {false, true}) {
    Import import(rows, ImportMode::kReplace, {});
    import.count_at_switch(allowed);
    stage(import);
    for (int i = 0; i < 11; ++i)
      ASSERT_EQ(machine->execute(batch({put("new" + std::to_string(i), "")})).code(), 0);
    const wire::CommandResult result = machine->execute(import.next_command());
    EXPECT_EQ(machine->group_count(), allowed ? 20 : 31);
    EXPECT_EQ(machine->view().staged.extent(), 0);
    EXPECT_EQ(result.counts().deleted(), allowed ? 11 : 0);
    EXPECT_EQ(result.counts().unchanged(), allowed ? 19 : 0);
    EXPECT_EQ(result.message().starts_with("this would delete 11 of the 31 groups"), !allowed);
  }
}

TEST_F(Importing, AnAbandonedStageIsDiscarded) {
  Import import(many_rows(1000, 2, kFirst), ImportMode::kMerge, {});
  stage(import);
  wire::Command later = batch({put("acme", "")});
  later.set_unix_ms(600'000);
  ASSERT_EQ(machine->execute(later).code(), 0);
  EXPECT_EQ(machine->view().staged.extent(), 0);
  EXPECT_TRUE(absl::IsAborted(finish(import, *machine)));
}

TEST_F(Importing, ARetriedImportUndoesNothing) {
  const Import import(many_rows(1000, 2, kFirst), ImportMode::kMerge, batch({}, "key"));
  ASSERT_TRUE(finish(import, *machine).ok());
  ASSERT_EQ(machine->execute(batch({erase("g1")})).code(), 0);
  ASSERT_TRUE(finish(import, *machine).ok());
  EXPECT_EQ(machine->find("g1"), nullptr);
  EXPECT_EQ(machine->view().staged.extent(), 0);
}

TEST_F(Importing, AFewRowsMayReplaceTheLargestGroups) {
  ASSERT_TRUE(finish({many_rows(3, kMaxGroupMembers, kFirst), ImportMode::kMerge, {}}, *machine).ok());
  EXPECT_THAT(machine->execute(batch({patch("g0", {.add = "10.0.0.1"})})).message(),
              HasSubstr("at most 200000"));
  ASSERT_TRUE(finish({many_rows(3, 1, kFirst), ImportMode::kMerge, batch({}, "key")}, *machine).ok());
  EXPECT_EQ(machine->member_count(), 3);
}

TEST_F(Importing, RestoresABackupAtANewVersion) {
  ASSERT_EQ(machine->execute(batch({put("acme", "10.0.0.1")})).code(), 0);
  const std::string backup = machine->capture()->serialize();
  const ConfigVersion later = machine->execute(batch({put("acme", ""), put("zeta", "10.0.0.1")})).version();
  ASSERT_TRUE(finish({rows_of(read_image(backup).value().groups), ImportMode::kReplace, {}}, *machine).ok());
  EXPECT_EQ(members_of(machine->find("acme")), "10.0.0.1");
  EXPECT_GT(machine->find("acme")->version, later);
  EXPECT_EQ(machine->find("zeta"), nullptr);
}

TEST_F(Importing, ADryRunListsDifferencesAndEveryFault) {
  ASSERT_EQ(
      machine->execute(batch({put("a", "10.0.0.1"), put("b", "10.0.0.2"), put("c", "10.0.0.3")})).code(), 0);
  const std::vector<ImportRow> rows = {{"a", spec("10.0.0.1")}, {"b", spec("10.0.0.4")},
                                       {"d", spec("10.0.0.2")}, {"e", spec("10.0.0.3")},
                                       {"a", spec("")},         {"f", spec("", 2)}};
  const ImportPreview merge = preview_import(machine->view(), rows, ImportMode::kMerge);
  EXPECT_EQ(merge.unchanged, 1);
  EXPECT_EQ(merge.changed.at(0).summary, "removed 10.0.0.2; added 10.0.0.4");
  EXPECT_EQ(merge.created.at(0).name, "d");
  ASSERT_EQ(merge.faults.size(), 3);
  EXPECT_EQ(merge.faults[0].row, 3);
  EXPECT_EQ(merge.faults[0].refusal.message, "10.0.0.3 overlaps 10.0.0.3 of group 'c'");
  EXPECT_EQ(merge.faults[1].refusal.field, "name");
  EXPECT_EQ(merge.faults[2].refusal.field, "ingress_cap");

  const ImportPreview replace = preview_import(machine->view(), rows, ImportMode::kReplace);
  EXPECT_EQ(replace.deleted.at(0).name, "c");
  EXPECT_EQ(replace.faults.size(), 2);
}

}  // namespace
}  // namespace tidegate::test
