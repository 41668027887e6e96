// The running sums that quotas go by.
#include <gmock/gmock.h>

#include "telemetry/billing/usage_book.h"

namespace tidegate::telemetry {
namespace {

constexpr Second kStart = 1'800'000'000;
constexpr Span kMonth{kStart, kStart + 31 * 86'400};
constexpr Key kKey = 1'000;

wire::Statement statement(Second from, std::uint64_t bytes) {
  wire::Statement made;
  made.set_from(from);
  made.set_until(from + 10);
  *made.mutable_tallies() = to_wire({{kKey, bytes}});
  return made;
}

class SpanSums : public testing::Test {
 protected:
  std::optional<std::uint64_t> sum(std::int64_t effort = 0) {
    auto sums = book->summed(kMonth, kKey, effort);
    return sums ? std::optional((*sums)[kKey]) : std::nullopt;
  }

  Database database{":memory:"};
  std::optional<UsageBook> book{std::in_place, database};
};

TEST_F(SpanSums, AreMadeOnceAndThenFollowTheBookThroughARestart) {
  book->add(0, statement(kStart - kInterval, 1));
  book->add(0, statement(kStart, 10));
  EXPECT_EQ(sum(), std::nullopt);
  EXPECT_THAT(book->take_changed_pages(), testing::IsEmpty());
  EXPECT_EQ(sum(1), 10);
  book.emplace(database);
  for (int copy = 0; copy < 2; ++copy) book->add(0, statement(kStart + kInterval, 100));
  book->add(0, statement(kMonth.until, 1'000));
  EXPECT_THAT(book->take_changed_pages(), testing::ElementsAre(UsageBook::page_of(kKey).first));
  EXPECT_EQ(sum(), 110);
}

TEST_F(SpanSums, CountNoByteTwiceWhenAnIntervalIsCopiedFromAnotherBook) {
  Database other_database(":memory:");
  UsageBook other(other_database);
  for (UsageBook* each : {&*book, &other}) each->add(0, statement(kStart, 10));
  other.add(1, statement(kStart, 100));
  EXPECT_EQ(sum(1), 10);
  wire::Answer::Interval theirs;
  *theirs.mutable_coverage() = other.coverage(kStart).to_wire();
  *theirs.mutable_tallies() = to_wire(other.tallies(kStart));
  book->adopt(kStart, theirs);
  EXPECT_EQ(sum(), 110);
}

TEST_F(SpanSums, ADamagedOneIsMadeAnew) {
  book->add(0, statement(kStart, 10));
  EXPECT_EQ(sum(1), 10);
  database.run(
      "UPDATE span_sums SET tallies = CAST(substr(tallies, 1, length(tallies) - 1) || x'7f' AS BLOB)");
  book->add(0, statement(kStart + 10, 100));
  EXPECT_EQ(sum(1), 110);
}

}  // namespace
}  // namespace tidegate::telemetry
