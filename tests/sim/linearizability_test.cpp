#include "sim/linearizability.h"

#include <gtest/gtest.h>

#include <vector>

namespace tidegate::sim {
namespace {

using Kind = Call::Kind;

bool linearizable(const std::vector<Call>& history) { return !find_unexplained_call(0, history); }

TEST(Linearizability, AReadDuringAWriteMaySeeEitherValue) {
  for (const std::uint64_t seen : {0, 1}) {
    EXPECT_TRUE(linearizable({{Kind::kWrite, 1, 0, 1ms, 9ms}, {Kind::kRead, seen, 0, 2ms, 3ms}}));
  }
}

TEST(Linearizability, NamesAStaleRead) {
  const std::vector<Call> history{{Kind::kWrite, 1, 0, 1ms, 2ms}, {Kind::kRead, 0, 0, 3ms, 4ms}};
  EXPECT_EQ(find_unexplained_call(0, history).value_or(Call{}).sent, 3ms);
}

TEST(Linearizability, AnUnansweredWriteMayLandLateButStaysOnceSeen) {
  std::vector<Call> history{{Kind::kWrite, 1, 0, 1ms}, {Kind::kRead, 0, 0, 2ms, 3ms}};
  history.push_back({Kind::kRead, 1, 0, 4ms, 5ms});
  EXPECT_TRUE(linearizable(history));
  history.push_back({Kind::kRead, 0, 0, 6ms, 7ms});
  EXPECT_FALSE(linearizable(history));
}

TEST(Linearizability, CatchesARetryThatIsAppliedTwice) {
  EXPECT_FALSE(linearizable({{Kind::kWrite, 1, 0, 1ms, 20ms},
                             {Kind::kRead, 1, 0, 2ms, 3ms},
                             {Kind::kWrite, 2, 0, 4ms, 5ms},
                             {Kind::kRead, 1, 0, 6ms, 7ms}}));
}

TEST(Linearizability, OnlyOneOfTwoRacingSwapsWins) {
  EXPECT_TRUE(linearizable({{Kind::kRefusedSwap, 1, 0, 1ms, 5ms}, {Kind::kSwap, 2, 0, 2ms, 6ms}}));
  EXPECT_FALSE(linearizable({{Kind::kSwap, 1, 0, 1ms, 5ms}, {Kind::kSwap, 2, 0, 2ms, 6ms}}));
  EXPECT_FALSE(linearizable({{Kind::kRefusedSwap, 1, 0, 1ms, 5ms}}));
}

}  // namespace
}  // namespace tidegate::sim
