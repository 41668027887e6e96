#include <gmock/gmock.h>

#include "sim/random_plan.h"
#include "sim/simulation.h"

namespace tidegate::sim {
namespace {

bool is_fault(const scenario::Event& event) { return std::holds_alternative<scenario::Fault>(event.what); }

TEST(Bills, AreExactWithoutFaults) {
  Plan plan = random_plan(2, Family::kBills);
  plan.mishaps.clear();
  plan.scenario.events.clear();
  const Outcome outcome = simulate(plan, {});
  EXPECT_THAT(outcome.violations, testing::IsEmpty());
  EXPECT_GT(outcome.bills, 0);
  EXPECT_EQ(outcome.exact_bills, outcome.bills);
}

TEST(Quotas, BindWithinThreeSecondsOfTheLastByte) {
  Plan plan = random_plan(4, Family::kQuotas);
  plan.mishaps.clear();
  plan.scenario.events.clear();
  const Outcome outcome = simulate(plan, {});
  EXPECT_THAT(outcome.violations, testing::IsEmpty());
  EXPECT_THAT(outcome.slowest_quota, testing::Optional(testing::Lt(3s)));
}

TEST(Bills, ShowAGapForWhatAStormHasLost) {
  const Plan plan = random_plan(3, Family::kBills);
  ASSERT_TRUE(std::ranges::any_of(plan.scenario.events, is_fault));
  const Outcome outcome = simulate(plan, {});
  EXPECT_THAT(outcome.violations, testing::IsEmpty());
  EXPECT_LT(outcome.exact_bills, outcome.bills);
}

}  // namespace
}  // namespace tidegate::sim
