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

TEST(AnswersTest, AnOutageUnderAFloodIsToldAsTheProvidersFault) {
  const telemetry::Line line{
      .offered = 50'000, .forwarded = 2500, .dropped = {0, 0, 0, 47'500}, .cap = Rate{160'000}};
  telemetry::Explanation explanation{.span = {1000, 1001}};
  const telemetry::Traffic traffic = attribute(line, 0, false);
  explanation.directions[0] = {.seconds = {{traffic, line.cap}},
                               .total = traffic,
                               .carriers = {{.sum = line, .seconds_without_lease = 1}}};
  auto ingress = nlohmann::json::parse(explanation_json({.name = "acme"}, explanation))["ingress"];
  EXPECT_EQ(ingress["cause_below_cap"], "no_lease");
  EXPECT_EQ(ingress["episodes"][0]["cause"], "no_lease");
  EXPECT_EQ(ingress["summary"],
            "Dropped 47.5 kB (95% of the traffic), partly because s0 had no lease, and kept to a safe share. "
            "For 30 kB "
            "of it, the group was offered more than its cap. The cap had room for 17.5 kB of the drops, "
            "which are the "
            "provider's fault.");
}

}  // namespace
}  // namespace tidegate::monitor
