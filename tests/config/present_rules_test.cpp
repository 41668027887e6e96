#include <gmock/gmock.h>

#include "config/commands.h"
#include "config/state/uploads.h"

// Commands as the API stamps them.
namespace tidegate::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kNow = 1'800'000'000'000;
constexpr std::uint32_t kFirst = 0x64400000;  // 100.64.0.0

wire::Command stamped(wire::Command command, std::int64_t unix_ms = kNow) {
  command.set_rules(kPresentRules);
  command.set_key_names_call(true);
  command.set_unix_ms(unix_ms);
  return command;
}

class PresentRules : public testing::Test {
 protected:
  void write_from_a_clock_ahead() const {
    ASSERT_EQ(machine->execute(stamped(batch({put("other", "192.0.2.1")}), kNow + 3'600'000)).code(), 0);
  }

  [[nodiscard]] std::string step(wire::ServerChange::Step step, std::uint32_t index,
                                 wire::Rules rules = kPresentRules) const {
    wire::Command command;
    command.set_rules(rules);
    command.mutable_server()->set_step(step);
    command.mutable_server()->set_index(index);
    command.mutable_server()->set_address(fmt::format("127.0.0.1:30{}", index));
    return machine->execute(command).message();
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(PresentRules, AnImportOutlastsWritesFromAClockThatIsAhead) {
  Import import(many_rows(1000, 1, kFirst), ImportMode::kMerge, stamped({}));
  while (!import.done()) {
    import.on_result(machine->execute(import.next_command()));
    restore_from(*machine, *machine);
    write_from_a_clock_ahead();
  }
  EXPECT_EQ(to_status(import.result()), absl::OkStatus());
}

TEST_F(PresentRules, AnUploadOutlastsThemToo) {
  const CutCommand cut = cut_command(stamped(batch({put_scattered("large", 30'000, 1)})), allocator_id(0));
  for (const std::string& part : cut.parts) machine->apply(part);
  write_from_a_clock_ahead();
  machine->apply(cut.joiner.SerializeAsString());
  EXPECT_NE(machine->find("large"), nullptr);
}

TEST_F(PresentRules, AnUploadGoesWithItsReplica) {
  const CutCommand cut = cut_command(stamped(batch({put_scattered("large", 30'000, 1)})), allocator_id(7));
  machine->apply(cut.parts.front());
  write_from_a_clock_ahead();
  EXPECT_LT(machine->capture()->serialize().size(), 1'000);
}

TEST_F(PresentRules, AStageIsAbortedOnlyOnceItHasBeenIdle) {
  Import import(many_rows(2000, 1, kFirst), ImportMode::kMerge, stamped({}));
  StageWatch watch;
  Instant now;
  for (int steps = 0; steps < 3; ++steps, now += 100s) {
    EXPECT_GT(watch.next_deadline(), now);
    import.on_result(machine->execute(import.next_command()));
    watch.follow(now, machine->stage_progress());
  }
  write_from_a_clock_ahead();
  watch.follow(now, machine->stage_progress());
  ASSERT_EQ(watch.next_deadline(), now + 20s);
  EXPECT_EQ(machine->execute(watch.take_abort(now + 20s)).code(), 0);
  EXPECT_EQ(machine->view().staged.extent(), 0);
  watch.follow(now + 21s, machine->stage_progress());
  EXPECT_EQ(watch.next_deadline(), kNever);
}

TEST_F(PresentRules, AVerdictSpendsTheKeyWhateverALateCopyPlanned) {
  wire::Command verdict = stamped(batch({}, "key"));
  verdict.mutable_verdict()->set_answer("nothing to do");
  ASSERT_EQ(machine->execute(verdict).answer(), "nothing to do");
  restore_from(*machine, *machine);
  const wire::CommandResult late = machine->execute(stamped(batch({put("acme", "")}, "key")));
  EXPECT_TRUE(late.replayed());
  EXPECT_EQ(late.SerializeAsString(), machine->result_under("key").value().SerializeAsString());
  EXPECT_EQ(machine->group_count(), 0);
}

TEST_F(PresentRules, AnImportThatHadToBeStagedKeepsItsResultUnderItsOwnKey) {
  ASSERT_TRUE(finish({many_rows(3, kMaxGroupMembers, kFirst), ImportMode::kMerge, {}}, *machine).ok());
  wire::Command stamp = stamped(batch({}, "key"));
  stamp.set_answer("3 changed");
  const Import import(many_rows(3, 1, kFirst), ImportMode::kMerge, stamp);
  ASSERT_TRUE(finish(import, *machine).ok());
  ASSERT_EQ(machine->execute(batch({erase("g1")})).code(), 0);
  EXPECT_EQ(machine->execute(import.next_command()).answer(), "3 changed");
  EXPECT_EQ(machine->find("g1"), nullptr);
}

TEST_F(PresentRules, NoServerLeavesUnlessMoreStayThanMayBeDead) {
  using Change = wire::ServerChange;
  for (const std::uint32_t tolerated_dead : {0, 1}) {
    Region region = small_region();
    region.tolerated_dead = tolerated_dead;
    region.servers.resize(tolerated_dead + 2);
    machine = std::make_unique<ConfigMachine>();
    ASSERT_EQ(machine->execute(create_region_command(region)).message(), "");
    EXPECT_EQ(step(Change::DRAIN, 0), "");
    EXPECT_THAT(step(Change::DRAIN, 1), HasSubstr("add another first"));
    EXPECT_THAT(step(Change::MARK_STOPPED, 1), HasSubstr("add another first"));
    EXPECT_EQ(step(Change::MARK_STOPPED, 0), "");
    EXPECT_EQ(step(Change::ADD, 7), "");
    EXPECT_EQ(step(Change::MARK_STOPPED, 1), "");
    EXPECT_EQ(step(Change::DRAIN, 7, wire::FIRST_RULES), "");
  }
}

std::vector<ImportRow> rows_with_ceilings(std::uint32_t groups) {
  std::vector<ImportRow> rows;
  for (std::uint32_t group = 0; group < groups; ++group) {
    rows.push_back({fmt::format("c{}", group), spec(fmt::format("10.{}.0.0/16", group))});
    for (std::uint32_t i = 1; i < kMaxGroupCeilings; ++i) {
      append_member(*rows.back().spec.add_ceilings()->mutable_member(),
                    Prefix::single(Address::ipv4(0x0a000000 + (group << 16U) + i)));
    }
  }
  return rows;
}

TEST_F(PresentRules, ADryRunCountsCeilingsAndTheGroupsThatStay) {
  const auto faults = [&](const std::vector<ImportRow>& rows, ImportMode mode) {
    return preview_import(machine->view(), rows, mode).faults;
  };
  const std::vector<ImportRow> full = rows_with_ceilings(kMaxGroupCount / kMaxGroupCeilings);
  EXPECT_TRUE(faults(full, ImportMode::kMerge).empty());
  ASSERT_EQ(machine->execute(batch({put("acme", "")})).code(), 0);
  EXPECT_TRUE(faults(full, ImportMode::kReplace).empty());
  const auto found = faults(full, ImportMode::kMerge);
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(to_status(to_result(found[0].refusal)), finish({full, ImportMode::kMerge, {}}, *machine));
}

TEST_F(PresentRules, ADryRunCountsTheMembersThatStay) {
  ConfigView view = machine->view();
  view.groups.set(
      1, std::make_shared<const Group>(Group{.name = "most", .member_count = kMaxRegionMembers - 2}));
  EXPECT_TRUE(preview_import(view, many_rows(1, 2, kFirst), ImportMode::kMerge).faults.empty());
  EXPECT_EQ(preview_import(view, many_rows(1, 3, kFirst), ImportMode::kMerge).faults.size(), 1);
}

}  // namespace
}  // namespace tidegate::test
