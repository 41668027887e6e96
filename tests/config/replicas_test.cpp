// The outcome of a command depends on nothing but what a snapshot holds.
#include <gtest/gtest.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

constexpr std::uint32_t kFirst = 0x64400000;

// One replica has run since the region began. The other is started from its snapshot before every command.
class TwoReplicas : public testing::TestWithParam<Level> {
 protected:
  wire::CommandResult commit(wire::Command command) {
    command.set_rules(kPresentRules);
    command.set_unix_ms(1'800'000'000'000 + ++commands_);
    fit_to_level(GetParam(), command);
    const auto next = std::make_shared<ConfigMachine>();
    restore_from(*restarted_, *next);
    restarted_ = next;
    const ConfigVersion before = running->version();
    const wire::CommandResult result = running->execute(command);
    EXPECT_EQ(restarted_->execute(command).SerializeAsString(), result.SerializeAsString()) << commands_;
    EXPECT_TRUE(restarted_->capture()->serialize() == running->capture()->serialize()) << commands_;
    EXPECT_EQ(restarted_->digest_at(running->version()), running->digest_at(running->version()).value());
    if (!command.has_fork() && running->version() != before)
      EXPECT_TRUE(last_delta(*restarted_).SerializeAsString() == last_delta(*running).SerializeAsString());
    return result;
  }

  // The first page of slots is full, and its last group fills a step of carrying by itself.
  void fill_a_page() {
    std::vector<wire::GroupChange> changes;
    for (int slot = 1; slot < 511; ++slot) changes.push_back(put(fmt::format("filler{}", slot), ""));
    commit(batch(changes));
    wire::GroupChange last = named("last");
    *last.mutable_put() = many_rows(1, 4000, kFirst).front().spec;
    commit(batch({last}));
    ASSERT_EQ(running->find("last")->id, 511);
  }

  // Rows that are too many for one command.
  static std::vector<ImportRow> staged(std::vector<ImportRow> rows) {
    for (ImportRow& row : many_rows(2, 2600, kFirst + 0x10000))
      rows.push_back({"large-" + row.name, row.spec});
    return rows;
  }

  std::unique_ptr<ConfigMachine> running = created_machine(GetParam());

 private:
  std::shared_ptr<ConfigMachine> restarted_ = created_machine(GetParam());
  int commands_ = 0;
};

TEST_P(TwoReplicas, BothCommitAnImportThoughOneHasSeenAHigherSlot) {
  fill_a_page();
  commit(batch({put("brief", "")}));
  commit(batch({erase("brief")}));
  Import import(staged({}), ImportMode::kMerge, {});
  int carries = 0;
  while (!import.done()) {
    carries += import.next_command().stage().carry() ? 1 : 0;
    import.on_result(commit(import.next_command()));
  }
  EXPECT_EQ(import.result().message(), "");
  EXPECT_EQ(running->group_count(), 513);
  EXPECT_EQ(carries, 2) << "a replica of 0.4.0 that has seen the higher slot needs the second";
}

// The log of a split under 0.4.0: most replicas refused the commit as too early, and so took the last write.
TEST_P(TwoReplicas, ALogThatSplitEarlierReplicasShowsTheWriteThatItsReplayLoses) {
  fill_a_page();
  commit(batch({put("brief", "")}));
  commit(batch({erase("brief")}));
  Import import(staged({}), ImportMode::kMerge, {});
  while (!import.done()) {
    wire::CommandResult result = commit(import.next_command());
    result.clear_more();  // As the importing replica of 0.4.0 answered.
    import.on_result(result);
  }
  EXPECT_TRUE(running->import_doubts().check_no_write_is_lost().ok());
  commit(batch({put("acknowledged", to_string(Address::ipv4(kFirst + 0x10000)))}));
  ASSERT_GE(running->group_count(), 512) << "only writes that clash with the import are lost";
  EXPECT_EQ(running->import_doubts().check_no_write_is_lost().ok(), GetParam() > kFirstLevel);
}

wire::PassingChange random_passing(RandomChanges& random) {
  wire::PassingChange change;
  const auto when = static_cast<std::int64_t>(1 + random.below(9));
  const std::uint64_t kind = random.below(3);
  if (kind == 0) *change.mutable_boost() = to_spec(Boost{{Rate{20 * kMbps}, Rate{}}, when});
  if (kind == 1) change.set_suspended(random.below(2) == 0);
  if (kind == 2) change.set_reached_unix_ms(when);
  return change;
}

wire::Command random_command(RandomChanges& random, const ConfigMachine& machine) {
  const std::string name = fmt::format("g{}", random.below(12));
  const GroupPtr group = machine.find(name);
  wire::Command command = random.command();
  switch (random.below(12)) {
    case 0:
      command.mutable_server()->set_step(static_cast<wire::ServerChange::Step>(random.below(7)));
      command.mutable_server()->set_index(random.below(5));
      command.mutable_server()->set_address(fmt::format("127.0.0.1:30{}", random.below(9)));
      return command;
    case 1:
      command.mutable_limits()->set_min_cap((9 + random.below(3)) * kMbps);
      command.mutable_limits()->set_finish(random.below(2) == 0);
      return command;
    case 2:
      return random.below(4) == 0 ? fork_command() : batch({erase(name)}, "key" + name);
    case 3:
    case 4:
      if (!group || group->member_count == 0) return command;
      return batch({set_ceiling(name, to_string(group->members().back()))});
    case 5:
      command = batch({named(name)});
      command.mutable_groups()->mutable_changes(0)->mutable_patch()->set_is_protected(random.below(3) == 0);
      return command;
    case 6:
      if (machine.region().level < kPassingStates.since) return command;
      command = batch({named(name)});
      *command.mutable_groups()->mutable_changes(0)->mutable_passing() = random_passing(random);
      return command;
    default:
      return command;
  }
}

wire::Command erase_all_past_the_page(const ConfigMachine& machine) {
  std::vector<wire::GroupChange> changes;
  for (const GroupPtr& group : machine.list("", kMaxGroupCount)) {
    if (group->id < 512) continue;
    changes.emplace_back(named(group->name)).mutable_patch()->set_is_protected(false);
    changes.push_back(erase(group->name));
  }
  return batch(changes);
}

TEST_P(TwoReplicas, AgreeAfterEveryEntryOfARandomLog) {
  fill_a_page();
  RandomChanges random(GetParam());
  int imported = 0;
  for (int round = 0; round < 24 && !HasFailure(); ++round) {
    for (int i = 0; i < 15; ++i) commit(random_command(random, *running));
    if (random.below(2) == 0) commit(erase_all_past_the_page(*running));
    std::vector<ImportRow> rows = staged(random.rows());
    for (ImportRow& row : rows) {
      if (random.below(3) == 0) row.spec.set_is_protected(random.below(3) == 0);
    }
    Import import(std::move(rows), round < 20 ? ImportMode::kMerge : ImportMode::kReplace, {});
    for (; !import.done(); import.on_result(commit(import.next_command()))) {
      if (random.below(3) == 0) commit(random_command(random, *running));
    }
    imported += import.result().code() == 0 ? 1 : 0;
  }
  EXPECT_GT(imported, 5);
}

INSTANTIATE_TEST_SUITE_P(Levels, TwoReplicas, testing::Range(kFirstLevel, newest_level() + 1));

}  // namespace
}  // namespace tidegate::test
