#include "scenario/hard_cases.h"

#include <gtest/gtest.h>

namespace tidegate::scenario {
namespace {

TEST(HardCases, HaveNoFaultsAndNumbersThatDependOnTheSeedAlone) {
  for (const Case& known : hard_cases()) {
    const Scenario made = case_alone(known.name, 1).value();
    EXPECT_TRUE(made == case_alone(known.name, 1).value()) << known.name;
    EXPECT_NE(made.rows.at(0).rate, case_alone(known.name, 2)->rows.at(0).rate) << known.name;
    EXPECT_EQ(made.servers, known.servers) << known.name;
    EXPECT_TRUE(made.events.empty()) << known.name;
    EXPECT_LE(made.watched.size(), 5) << known.name;
  }
}

}  // namespace
}  // namespace tidegate::scenario
