#include "config/state/identity.h"

#include <gtest/gtest.h>

#include "config/commands.h"
#include "consensus/old_disks/history.h"

namespace tidegate::test {
namespace {

class Identity : public testing::Test {
 protected:
  [[nodiscard]] Import import_of(std::vector<ImportRow> rows, ImportMode mode,
                                 const wire::Command& stamp = {}) const {
    const ConfigView view = machine->view();
    keep_identities(view, rows);
    return {std::move(rows), mode, stamp, {}, view.last_serial};
  }
  void load(std::vector<ImportRow> rows, ImportMode mode = ImportMode::kReplace) const {
    ASSERT_EQ(finish(import_of(std::move(rows), mode), *machine), absl::OkStatus());
  }
  void must(const wire::GroupChange& change) const { ASSERT_EQ(machine->execute(batch({change})).code(), 0); }
  [[nodiscard]] std::vector<ImportRow> backup() const {
    return rows_of(read_image(machine->capture()->serialize()).value().groups);
  }
  [[nodiscard]] std::map<std::string, std::uint64_t> serials() const {
    std::map<std::string, std::uint64_t> all;
    for (const GroupPtr& group : machine->list("", kMaxGroupCount)) all[group->name] = group->limits.serial;
    return all;
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(Identity, ARestoreBringsBackTheGroupsOfTheBackup) {
  load(many_rows(3, 1, 1));
  const auto before = serials();
  const std::vector<ImportRow> saved = backup();
  must(erase("g0"));
  must(erase("g1"));
  must(put("g1", "0.0.0.2"));
  ASSERT_NE(serials().at("g1"), before.at("g1"));
  load(saved);
  EXPECT_EQ(serials(), before);
}

TEST_F(Identity, AGroupThatIsDeletedWhileAnImportIsStagedComesBackAsANewOne) {
  for (const bool restore : {false, true}) {
    load(many_rows(2, 1, 1));
    const auto before = serials();
    Import import = import_of(restore ? backup() : many_rows(2, 1, 1), ImportMode::kReplace);
    if (restore) import.as_restore();
    while (!import.next_command().stage().commit()) import.on_result(machine->execute(import.next_command()));
    machine->restore(*machine->decode(machine->capture()->serialize()).value());
    must(erase("g0"));
    must(erase("g1"));
    must(put("g1", "0.0.0.2"));
    const std::uint64_t created = serials().at("g1");
    EXPECT_NE(created, before.at("g1"));
    ASSERT_EQ(finish(import, *machine), absl::OkStatus());
    EXPECT_EQ(serials().at("g0") == before.at("g0"), restore);
    EXPECT_EQ(serials().at("g1"), restore ? before.at("g1") : created);
  }
}

TEST_F(Identity, AGroupThatIsMadeWhileAnImportIsReadKeepsItsOwnUsage) {
  for (const ImportMode mode : {ImportMode::kMerge, ImportMode::kReplace}) {
    load(many_rows(2, 1, 1));
    load(many_rows(1, 1, 1));
    wire::Command stamp;
    stamp.set_rules(wire::FIFTH_RULES);
    Import import = import_of(many_rows(2, 1, 1), mode, stamp);
    must(put("g1", "0.0.0.2"));
    const std::uint64_t created = serials().at("g1");
    ASSERT_EQ(finish(import, *machine), absl::OkStatus());
    EXPECT_EQ(serials().at("g1"), created);
  }
}

TEST_F(Identity, AnImportBringsBackWhatAnImportDeleted) {
  for (const std::uint32_t groups : {5, 2500}) {
    load(many_rows(groups, 1, 1));
    const auto before = serials();
    load(many_rows(2, 1, 1));
    restore_from(*machine, *machine);
    load(many_rows(groups, 1, 1), ImportMode::kMerge);
    EXPECT_EQ(serials(), before);
  }
}

TEST_F(Identity, ANameThatWasDeletedByHandGoesToANewGroup) {
  load(many_rows(2, 1, 1));
  const auto before = serials();
  load(many_rows(1, 1, 1));
  load(many_rows(2, 1, 1));
  must(erase("g1"));
  load(many_rows(2, 1, 1));
  EXPECT_GT(serials().at("g1"), before.at("g1"));
}

TEST_F(Identity, ANewRegionTakesABackupsSerialsAndNeverGivesThemOutAgain) {
  load(many_rows(5, 1, 1));
  must(erase("g0"));
  const auto before = serials();
  const std::vector<ImportRow> saved = backup();
  machine = created_machine();
  load(saved);
  EXPECT_EQ(serials(), before);
  must(put("next", ""));
  EXPECT_EQ(serials().at("next"), 2 * consensus::kSerialStretch + 1);
}

TEST_F(Identity, AnOlderRegionsBackupLeavesAGroupThatExistsItsSerial) {
  load(many_rows(2, 1, 1));
  const std::vector<ImportRow> saved = backup();
  wire::Command create = create_region_command(small_region());
  create.set_unix_ms(1'800'000'000'000);
  machine = std::make_unique<ConfigMachine>();
  ASSERT_EQ(machine->execute(create).code(), 0);
  must(put("g1", ""));
  restore_from(*machine, *machine);
  const std::uint64_t own = serials().at("g1");
  load(saved);
  EXPECT_EQ(serials(), (std::map<std::string, std::uint64_t>{{"g0", 1}, {"g1", own}}));
}

TEST_F(Identity, ASecondRestoreIntoANewRegionGivesItsOwnSerials) {
  must(put("acme", ""));
  const std::vector<ImportRow> older = backup();
  must(erase("acme"));
  must(put("acme", ""));
  const auto before = serials();
  const std::vector<ImportRow> last = backup();
  wire::Command create = create_region_command(small_region());
  create.set_unix_ms(1'800'000'000'000);
  machine = std::make_unique<ConfigMachine>();
  ASSERT_EQ(machine->execute(create).code(), 0);
  load(older);
  ASSERT_NE(serials(), before);
  load(last);
  EXPECT_EQ(serials(), before);
}

TEST_F(Identity, ARestoreGivesBackASerialThatARecoveryGaveUp) {
  for (const bool created_again_after_it : {false, true}) {
    wire::Command create = create_region_command(small_region());
    create.set_unix_ms(1'800'000'000'000);
    machine = std::make_unique<ConfigMachine>();
    ASSERT_EQ(machine->execute(create).code(), 0);
    if (!created_again_after_it) must(put("acme", ""));
    ConfigMachine old_disk;
    restore_from(*machine, old_disk);
    if (!created_again_after_it) must(erase("acme"));
    must(put("acme", ""));
    const auto before = serials();
    const std::vector<ImportRow> saved = backup();

    restore_from(old_disk, *machine);
    wire::Command fork = fork_command();
    fork.set_unix_ms(1'800'000'100'000);
    ASSERT_EQ(machine->execute(fork).code(), 0);
    if (created_again_after_it) must(put("acme", ""));
    ASSERT_NE(serials(), before);
    load(saved);
    EXPECT_EQ(serials(), before);
  }
}

TEST_F(Identity, AnotherRegionsBackupTakesNoSerialThatIsSpokenFor) {
  load(many_rows(4, 1, 1));
  const std::vector<ImportRow> saved = backup();
  machine = created_machine();
  for (const char* name : {"gone", "g3"}) must(put(name, ""));
  must(erase("gone"));

  const Import overtaken = import_of(saved, ImportMode::kReplace);
  must(put("meanwhile", ""));
  EXPECT_TRUE(absl::IsAborted(finish(overtaken, *machine)));
  load(saved);
  EXPECT_EQ(serials(), (std::map<std::string, std::uint64_t>{{"g0", 4}, {"g1", 5}, {"g2", 6}, {"g3", 2}}));
}

TEST_F(Identity, NorDoesItRenumberAGroupWhoseRegionsSerialsHaveLeaptPastItsOwn) {
  const auto found_at = [this](std::int64_t unix_ms) {
    wire::Command create = create_region_command(small_region());
    create.set_unix_ms(unix_ms);
    machine = std::make_unique<ConfigMachine>();
    ASSERT_EQ(machine->execute(create).code(), 0);
    must(put("acme", ""));
  };
  found_at(1'800'000'100'000);
  const ConfigView younger = read_image(machine->capture()->serialize()).value();
  found_at(1'800'000'000'000);
  wire::Command elected = batch({put("later", "")});
  elected.set_least_serial(consensus::stretch_at(1'800'000'200'000, consensus::kSerialStretch));
  ASSERT_EQ(machine->execute(elected).code(), 0);
  ASSERT_GT(machine->view().last_serial, younger.last_serial);

  std::vector<ImportRow> rows = rows_of(younger.groups);
  keep_identities(machine->view(), rows, younger.first_serial);
  EXPECT_EQ(rows.at(0).serial, 0);
}

}  // namespace
}  // namespace tidegate::test
