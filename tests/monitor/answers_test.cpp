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

TEST(AnswersTest, AShadowGroupsRealDropsAreKeptApartFromThoseThatItWasSpared) {
  const telemetry::Line line{.offered = 10'000,
                             .forwarded = 9000,
                             .dropped = {4000},
                             .cap = Rate{40'000},
                             .shadow = true,
                             .unsent = 1000};
  telemetry::Explanation explanation{.span = {1000, 1001}};
  const telemetry::Traffic traffic = attribute(line, 0, false);
  explanation.directions[0] = {
      .seconds = {{traffic, line.cap, true}}, .total = traffic, .carriers = {{.sum = line}}};
  auto ingress = nlohmann::json::parse(explanation_json({.name = "acme"}, explanation))["ingress"];
  EXPECT_EQ(ingress["real_drops"]["dropped"]["bytes"], 1000);
  EXPECT_EQ(ingress["shadow_drops"]["dropped"]["bytes"], 4000);
  EXPECT_EQ(ingress["episodes"].size(), 2);
  EXPECT_EQ(
      ingress["summary"],
      "Dropped 1 kB (10% of the traffic), because s0 could not send them to the next hop. Enforcing the cap "
      "would have dropped another 4 kB (40% of the traffic), because the group was offered more than its "
      "cap.");
}

}  // namespace
}  // namespace tidegate::monitor
