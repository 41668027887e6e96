#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/scratch_dir.h"
#include "telemetry/billing/statement_writer.h"
#include "telemetry/billing/usage_report.h"
#include "telemetry/explain/membership_log.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::Pair;

class ReleasedFileTest : public testing::Test {
 protected:
  Database open(const char* name, const char* folder = "telemetry-v1") {
    std::filesystem::copy(std::filesystem::path(TIDEGATE_SOURCE_DIR) / "tests/fixtures" / folder / name,
                          scratch.path());
    return Database(scratch.path() / name);
  }

  static void expect_all_usage(const Tallies& tallies) {
    EXPECT_THAT(tallies, ElementsAre(Pair(key_of(1, Direction::kIngress), 3'825'000),
                                     Pair(key_of(2, Direction::kEgress), 375'000)));
  }

  ScratchDir scratch;
};

TEST_F(ReleasedFileTest, AServersOpensWholeAndTakesNewSeconds) {
  Database database = open("s0.db");
  ServerLog log(database);
  const Span held = log.seconds_from(0);
  Line sum;
  for (Second second = held.from; second < held.until; ++second) {
    for (const Line& line : log.lines(second, keys_of(1, 1))) sum.add(line);
  }
  EXPECT_EQ(sum.offered, 7'498'750);
  EXPECT_EQ(sum.forwarded, 3'825'000);
  EXPECT_EQ(sum.all_dropped(), 3'673'750);

  StatementWriter writer(log);
  writer.resume(held.until);
  EXPECT_FALSE(writer.next_is_partial());
  Tallies tallies;
  const wire::Answer answer = writer.answer({});
  for (const wire::Statement& statement : answer.statements().statements())
    add_to(tallies, statement.tallies());
  expect_all_usage(tallies);

  const std::vector<Line> lines = {{.key = 2, .forwarded = 9, .longest_wait_micros = 7}};
  const std::vector<Talker> talkers = {
      {.key = 2, .address = Address::ipv6(1, 2), .forwarded = 9, .samples = 1}};
  log.append(held.until, {}, lines, talkers);
  EXPECT_EQ(log.lines(held.until), lines);
  EXPECT_EQ(log.talkers(held.until, {}), talkers);
}

TEST_F(ReleasedFileTest, AReplicasOpensWholeAndKeepsADeletedGroupForItsTime) {
  Database database = open("a0.db");
  UsageBook book(database);
  const MembershipLog members(database);
  const Second now = book.accounts().at(0).until;
  book.keep_only({1}, now);
  book.prune(now + kBookRetention - kInterval);
  EXPECT_TRUE(book.is_whole());
  EXPECT_THAT(book.groups_after(0, 9), ElementsAre(NamedGroup{1, "acme"}, NamedGroup{2, "gone"}));
  expect_all_usage(book.tallies(interval_of(now)));

  book.prune(now + kBookRetention + 1);
  EXPECT_THAT(book.groups_after(0, 9), ElementsAre(NamedGroup{1, "acme"}));
}

TEST_F(ReleasedFileTest, ABillOfTheFourthReleaseIsTheSameToTheByteAndTheGap) {
  Database database = open("a0.db", "telemetry-0.4.0");
  UsageBook book(database);
  constexpr Second kEnd = 1'799'492'400;
  const UsageQuery query{.groups = {{117'931'492'966'401, "acme"}},
                         .span = {kEnd - 86400, kEnd},
                         .horizon = book.booked_until(),
                         .roster = {0, 1, 2}};
  const UsageReport report = report_usage(book, query, {});
  EXPECT_THAT(report.groups.at(0).directions[0].bytes, ElementsAre(800'000, 600'000, 0));
  EXPECT_THAT(report.intervals.at(0).gaps, ElementsAre(Gap{1, 4}));
  EXPECT_THAT(report.intervals.at(1).gaps, ElementsAre(Gap{2, 7}, Gap{kUnknownServer, 3}));
  EXPECT_THAT(report.intervals.at(2).gaps, ElementsAre());
}

}  // namespace
}  // namespace tidegate::telemetry
