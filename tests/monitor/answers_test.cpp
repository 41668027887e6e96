#include "monitor/answers.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace tidegate::monitor {
namespace {

// As for one that an earlier release deleted.
TEST(AnswersTest, ADeletedGroupWithNoSettingsOnRecordHasTheCapOfItsTraffic) {
  telemetry::Explanation explanation{.span = {1000, 1003}};
  explanation.directions[0].seconds = {{}, {.cap = Rate{10'000'000}}, {}};
  const auto ingress = nlohmann::json::parse(explanation_json({.name = "acme"}, explanation))["ingress"];
  EXPECT_EQ(ingress["cap"], 10'000'000);
  EXPECT_EQ(ingress["each_second_cap"], nlohmann::json({10'000'000, 10'000'000, 10'000'000}));
}

}  // namespace
}  // namespace tidegate::monitor
