// What a book learns about a server's beginning from another replica's book.
#include <random>

#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

TEST(AdoptionTest, AnIntervalOutranksAGuessAtAServersBeginning) {
  Database database(":memory:");
  UsageBook book(database);
  wire::Answer::Inventory guess;
  *guess.add_tenures() = ServerAccount{.began = FakeRegion::kStart - 900}.tenure(4);
  book.adopt_tenures(guess);
  Coverage coverage;
  ASSERT_TRUE(coverage.admit(4, {.span = {FakeRegion::kStart + 250, FakeRegion::kStart + kInterval}}));
  wire::Answer::Interval theirs;
  *theirs.mutable_coverage() = coverage.to_wire();
  theirs.mutable_tallies();
  book.adopt(FakeRegion::kStart, theirs);
  EXPECT_EQ(book.accounts().at(4).began, FakeRegion::kStart + 250);
}

TEST(AdoptionTest, ACoverageKeepsEverySecondOnTheWire) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    Coverage coverage;
    for (Second second = 0, length = 0; second < kInterval; second += length) {
      length = std::min<Second>(1 + random() % 70, kInterval - second);
      const Span span{FakeRegion::kStart + second, FakeRegion::kStart + second + length};
      ASSERT_TRUE(coverage.admit(4, {.span = span, .idle = random() % 2 == 0}));
    }
    ASSERT_EQ(Coverage(coverage.to_wire()), coverage);
  }
}

TEST(AdoptionTest, AnIntervalShowsTheSecondInWhichAServerBegan) {
  Database database(":memory:");
  UsageBook book(database);
  Coverage coverage;
  ASSERT_TRUE(coverage.admit(4, {.span = {FakeRegion::kStart + 250, FakeRegion::kStart + kInterval}}));
  wire::Answer::Interval theirs;
  *theirs.mutable_coverage() = coverage.to_wire();
  theirs.mutable_tallies();
  book.adopt(FakeRegion::kStart, theirs);
  EXPECT_EQ(book.accounts().at(4).began, FakeRegion::kStart + 250);
}

}  // namespace
}  // namespace tidegate::telemetry
