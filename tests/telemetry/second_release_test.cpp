// The telemetry that releases 0.2.0 and later wrote. The README beside it says how.

#include <gmock/gmock.h>

#include "config/state/members.h"
#include "support/scratch_dir.h"
#include "telemetry/billing/statement_writer.h"
#include "telemetry/billing/usage_book.h"
#include "telemetry/explain/membership_log.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::Pair;

struct Release {
  std::string folder;
  Serial acme;
  Serial bolt;

  friend std::ostream& operator<<(std::ostream& out, const Release& release) { return out << release.folder; }
};

class ReleasedTelemetry : public testing::TestWithParam<Release> {
 protected:
  Database open(const char* node) {
    std::filesystem::copy(
        std::filesystem::path(TIDEGATE_SOURCE_DIR) / "tests/fixtures" / GetParam().folder / node,
        scratch.path());
    return Database(scratch.path() / "telemetry.db");
  }

  static void expect_all_usage(const Tallies& tallies) {
    EXPECT_THAT(tallies, ElementsAre(Pair(key_of(GetParam().acme, Direction::kIngress), 250'000),
                                     Pair(key_of(GetParam().bolt, Direction::kEgress), 125'000)));
  }

  ScratchDir scratch;
};

TEST_P(ReleasedTelemetry, AServersStatementsOpenWhole) {
  Database database = open("s0");
  ServerLog log(database);
  Tallies tallies;
  const wire::Answer answer = StatementWriter(log).answer({});
  for (const wire::Statement& statement : answer.statements().statements())
    add_to(tallies, statement.tallies());
  expect_all_usage(tallies);
}

TEST_P(ReleasedTelemetry, AReplicasBookOpensWhole) {
  Database database = open("a0");
  UsageBook book(database);
  EXPECT_TRUE(book.is_whole());
  Tallies tallies;
  const auto& account = book.accounts().at(0);
  for (Second start = interval_of(account.began); start < account.until; start += kInterval)
    add_to(tallies, to_wire(book.tallies(start)));
  expect_all_usage(tallies);
}

TEST_P(ReleasedTelemetry, AReplicasLogOfMembersOpensWholeAndTakesSettings) {
  Database database = open("a0");
  MembershipLog members(database);
  constexpr Second kLater = 4'000'000'000;
  wire::Question::Holder question;
  question.set_prefix(pack_members(std::array{parse_prefix("100.65.0.9").value()}));
  question.set_until(kLater);
  EXPECT_EQ(members.answer(question).holder().name(), "bolt");

  const MemberChange change{
      .serial = GetParam().bolt, .name = "bolt", .former = GroupLimits{.serial = GetParam().bolt}};
  members.append(database.integer("SELECT max(second) FROM member_changes"), 99, {&change, 1});
  EXPECT_EQ(members.answer(question).holder().settings_size(), 1);
}

INSTANTIATE_TEST_SUITE_P(, ReleasedTelemetry,
                         testing::Values(Release{"release-0.2.0", 1, 4},
                                         Release{"release-0.3.0", 117'927'157'235'713, 117'927'157'235'717},
                                         Release{"release-0.4.0", 117'935'489'875'969, 117'935'489'875'973},
                                         Release{"release-0.5.0", 117'935'490'662'401, 117'935'490'662'405}));

}  // namespace
}  // namespace tidegate::telemetry
