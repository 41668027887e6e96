// The level and the outage policy, through the API, the commands and backups.
#include <gmock/gmock.h>

#include "admin/live_region.h"

namespace tidegate {
namespace {

using testing::HasSubstr;

TEST_F(LiveRegion, TheOutagePolicyIsSavedShownAndRestored) {
  const auto policy = [&] { return call("GET", "/v1/outage-policy", "", {}, 1).json; };
  EXPECT_EQ(policy(), R"({"policy": "stop", "waives": []})"_json);
  for (const char* body :
       {"{}", R"({"policy": "forward-all"})", R"({"policy": 1})", R"({"policy": "even-shares", "for": 1})"})
    EXPECT_THAT(call("PUT", "/v1/outage-policy", body).error(),
                HasSubstr("stop, pass-uncapped, even-shares or keep-slices"));
  EXPECT_EQ(run("tidegate outage-policy open").exit_code, 2);
  EXPECT_EQ(policy()["policy"], "stop");

  EXPECT_THAT(run("tidegate outage-policy even-shares").output, HasSubstr("the strict and loose caps"));
  EXPECT_EQ(policy()["policy"], "even-shares");
  EXPECT_EQ(call("GET", "/v1/status", "", {}, 1).json["outage_policy"], "even-shares");
  EXPECT_THAT(run("tidegate changes").output, HasSubstr("outage policy stop -> even-shares"));
  ASSERT_EQ(run("tidegate backup saved").exit_code, 0);

  EXPECT_EQ(call("PUT", "/v1/outage-policy", R"({"policy": "pass-uncapped"})").status, 200);
  EXPECT_THAT(run("tidegate restore saved --dry-run").output, HasSubstr("goes back to even-shares"));
  EXPECT_EQ(policy()["policy"], "pass-uncapped");
  EXPECT_EQ(run("tidegate restore saved --discard-later-changes").exit_code, 0);
  EXPECT_EQ(policy()["policy"], "even-shares");
}

TEST_F(LiveRegion, FinishingWithoutAnUpgradeChangesNothing) {
  const nlohmann::json upgrade = call("GET", "/v1/upgrade").json;
  EXPECT_EQ(upgrade["state"], "finished");
  EXPECT_EQ(upgrade["nodes"].size(), 6);
  EXPECT_EQ(call("POST", "/v1/upgrade/finish").status, 200);
  EXPECT_EQ(call("POST", "/v1/upgrade/finish", R"({"level": 7})").status, 400);
  EXPECT_EQ(call("POST", "/v1/upgrade/finish?skip_silent=perhaps").status, 400);
  EXPECT_THAT(run("tidegate upgrade finish").output, HasSubstr("The region stays at level"));
  EXPECT_EQ(call("GET", "/v1/status").json["level"], upgrade["level"]);
}

}  // namespace
}  // namespace tidegate
