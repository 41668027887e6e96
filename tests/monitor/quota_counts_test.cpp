// What a deleted group leaves in its pool.
#include "watch/quota_counts.h"

#include <gtest/gtest.h>

#include "config/commands.h"
#include "config/state/identity.h"
#include "support/known_issue.h"

namespace tidegate::monitor {
namespace {

constexpr telemetry::Second kNow = 1'800'000'000;

class PoolCounts : public testing::Test, public Outbox {
 protected:
  void SetUp() override {
    sell("web", 1'000);
    sell("backup", 0);
    sell("mail", 100);
    wire::Statement statement;
    statement.set_from(kNow);
    statement.set_until(kNow + 1);
    telemetry::Tallies tallies;
    for (const auto& [name, bytes] : {std::pair("web", 10), {"backup", 700}, {"mail", 130}})
      tallies[telemetry::key_of(machine->find(name)->limits.serial, Direction::kEgress)] = bytes;
    *statement.mutable_tallies() = telemetry::to_wire(tallies);
    telemetry::UsageBook(database).add(0, statement);
    hub.emplace(allocator_id(0), database, *this, 1,
                [](const auto& error) { ADD_FAILURE() << error.what(); });
    ASSERT_EQ(use(), Use(840, 1'100));
  }

  void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}

  wire::CommandResult run(wire::Command command) {
    command.set_rules(kPresentRules);
    command.set_unix_ms(1000 * kNow);
    wire::CommandResult result = machine->execute(command);
    EXPECT_EQ(result.message(), "");
    return result;
  }

  void sell(const std::string& name, std::uint64_t quota, const std::string& pool = "acme") {
    wire::GroupChange change = test::put(name, "");
    write_edit(PlanEdit{.quota = quota, .over_quota = kBlocked, .quota_pool = pool}, *change.mutable_put());
    run(test::batch({change}));
  }

  ImportRow row(const std::string& name) { return {name, machine->find(name)->spec()}; }

  void replace_with(std::vector<ImportRow> rows, bool is_called_off = false) {
    keep_identities(machine->view(), rows);
    Import import(std::move(rows), ImportMode::kReplace, wire::Command());
    while (!import.done() && !(is_called_off && import.next_command().stage().commit())) {
      import.on_result(run(import.next_command()));
      use();
    }
    if (is_called_off) run(import.abort_command());
  }

  // The bytes and the allowance of that group's pool. A replica that starts from a snapshot must agree.
  using Use = std::pair<std::uint64_t, std::uint64_t>;
  Use use(const std::string& name = "web") {
    const auto count = [&](QuotaCounts& counts, const ConfigView& view) {
      counts.follow(view.groups, view.departures);
      counts.set_time(now);
      counts.read_book(*hub);
      const auto sharers = counts.sharers(counts.members().at(machine->find(name)->limits.serial));
      const QuotaUse all = counts.use_of(std::vector(sharers.begin(), sharers.end()));
      return Use(all.used, all.allowance);
    };
    QuotaCounts restarted;
    const Use seen = count(running, machine->view());
    EXPECT_EQ(count(restarted, *read_image(machine->capture()->serialize())), seen);
    return seen;
  }

  std::unique_ptr<ConfigMachine> machine = test::created_machine();
  telemetry::Database database{":memory:"};
  std::optional<telemetry::Hub> hub;
  QuotaCounts running;
  telemetry::Second now = kNow;
};

TEST_F(PoolCounts, ADeletedGroupLeavesWhatItsOwnQuotaDidNotCoverUntilTheMonthEnds) {
  run(test::batch({test::erase("backup")}));
  EXPECT_EQ(use(), Use(840, 1'100));
  run(test::batch({test::erase("mail")}));
  EXPECT_EQ(use(), Use(740, 1'000));
  now = start_of_month(kNow, 1);
  EXPECT_EQ(use(), Use(0, 1'000));
  EXPECT_EQ(running.members().size(), 1);
}

TEST_F(PoolCounts, AGroupThatAnImportBringsBackCountsOnce) {
  std::vector rows = {row("web"), row("backup"), row("mail")};
  replace_with({row("web")});
  EXPECT_EQ(use(), Use(740, 1'000));
  replace_with(rows);
  EXPECT_EQ(use(), Use(840, 1'100));
  replace_with({row("web")});
  rows[1].spec = test::spec("");
  replace_with(rows);
  EXPECT_EQ(use(), Use(140, 1'100));
}

TEST_F(PoolCounts, AnImportThatIsCalledOffLeavesNothing) {
  replace_with({row("web")}, /*is_called_off=*/true);
  EXPECT_EQ(use(), Use(840, 1'100));
  sell("backup", 5, "other");
  EXPECT_EQ(use(), Use(140, 1'100));
  run(test::batch({test::put("mail", "")}));
  run(test::batch({test::erase("mail")}));
  EXPECT_EQ(use(), Use(10, 1'000));
}

TEST_F(PoolCounts, ANewPoolOfTheSameNameStartsFromZero) {
  run(test::batch({test::erase("web"), test::erase("backup"), test::erase("mail")}));
  sell("web", 500);
  EXPECT_EQ(use(), Use(0, 500));
}

// A week of the month has passed, and the last of 4,000 groups used up its quota in it.
TEST_F(PoolCounts, KnownIssueManyFirstQuotasAreAllCountedWithinThreeSeconds) {
  constexpr GroupId kGroups = 4'000;
  GroupSlots groups;
  for (GroupId id = 1; id <= kGroups; ++id)
    groups.set(id, std::make_shared<Group>(Group{.id = id, .limits = {.serial = id}, .plan = {.quota = 1}}));
  telemetry::Database late(":memory:");
  telemetry::UsageBook book(late);
  wire::Statement statement;
  *statement.mutable_tallies() = telemetry::to_wire({{telemetry::key_of(kGroups, Direction::kEgress), 1}});
  for (telemetry::Second from = kNow - 7 * 86'400; from < kNow; from += telemetry::kInterval) {
    statement.set_from(from);
    statement.set_until(from + 1);
    book.add(0, statement);
  }
  telemetry::Hub books(allocator_id(0), late, *this, 1,
                       [](const auto& error) { ADD_FAILURE() << error.what(); });
  QuotaCounts counts;
  counts.follow(groups, {});
  counts.set_time(kNow);
  const auto is_over_after = [&](int looks) {  // Ten to a second.
    for (; looks > 0; --looks) counts.read_book(books);
    return counts.own_use(counts.members().at(kGroups)).is_over();
  };
  known_issue::fails("first-quotas-bind-late", [&] { EXPECT_TRUE(is_over_after(30)); });
  EXPECT_TRUE(is_over_after(10));
}

}  // namespace
}  // namespace tidegate::monitor
