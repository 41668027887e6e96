// Boosts and suspensions, through the API and the commands.
#include <gmock/gmock.h>

#include "admin/live_region.h"

namespace tidegate {
namespace {

using nlohmann::json;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class PassingStatesTest : public LiveRegion {
 protected:
  void SetUp() override {
    LiveRegion::SetUp();
    call("PUT", "/v1/groups/acme", R"({
      "ingress_cap": "100Mbps", "egress_cap": "50Mbps", "shadow": true, "members": ["100.64.0.0/24"],
      "ceilings": [{"member": "100.64.0.9", "ingress_cap": "20Mbps"}],
      "minimums": [{"member": "100.64.0.7", "ingress_rate": "30Mbps"}]})");
    sold = call("GET", "/v1/export").body;
  }

  json in_force() { return call("GET", "/v1/groups/acme", "", {}, 1).json.value("in_force", json()); }

  std::vector<std::string> kinds() {
    std::vector<std::string> kinds;
    const json events = call("GET", "/v1/events").json.at("events");
    for (const json& event : events) {
      if (event.contains("after")) kinds.push_back(event.at("kind"));
    }
    return kinds;
  }

  std::string sold;
};

TEST_F(PassingStatesTest, ABoostShowsEverywhereButInExportsAndEndsByItself) {
  EXPECT_EQ(call("PUT", "/v1/groups/acme/boost", R"({"egress_cap": "2Gbps", "for": "7d"})").status, 200);
  EXPECT_EQ(in_force()["ingress_cap"], 100'000'000);
  EXPECT_EQ(in_force()["egress_cap"], 2'000'000'000);
  EXPECT_EQ(call("GET", "/v1/export").body, sold);
  EXPECT_EQ(call("PUT", "/v1/groups/acme", call("GET", "/v1/groups/acme").body).json["changed"], false);
  EXPECT_EQ(call("GET", "/v1/groups").json["groups"][0]["in_force"], in_force());
  EXPECT_THAT(run("tidegate group list").output, HasSubstr("boosted to egress_cap 2Gbps until 20"));
  EXPECT_THAT(run("tidegate group boost acme --end").output, HasSubstr("Ended the boost of acme"));
  EXPECT_EQ(call("DELETE", "/v1/groups/acme/boost").json["changed"], false);

  EXPECT_EQ(run("tidegate group boost acme --cap 2Gbps --for 1s").exit_code, 0);
  EXPECT_TRUE(eventually([&] { return in_force().is_null(); }));
  EXPECT_THAT(kinds(), ElementsAre("group_created", "group_boosted", "group_boost_ended", "group_boosted",
                                   "group_boost_ended"));
}

TEST_F(PassingStatesTest, ASuspensionOutlastsWritesOfThePlanAndIsInBackups) {
  EXPECT_THAT(run("tidegate group suspend acme --wait").output, HasSubstr("Suspended acme"));
  EXPECT_EQ(call("PUT", "/v1/groups/acme/suspension").json["changed"], false);
  EXPECT_EQ(call("GET", "/v1/export").body, sold);
  const std::string backup = call("GET", "/v1/backup").body;
  EXPECT_EQ(
      run("tidegate export > sold.csv && tidegate group set acme --cap 1Gbps --members 100.64.0.0/25 && "
          "tidegate import --replace sold.csv")
          .exit_code,
      0);
  EXPECT_EQ(in_force()["egress_cap"], "blocked");
  EXPECT_TRUE(eventually([&] { return call("GET", "/v1/explain/acme").status == 200; }));
  EXPECT_THAT(run("tidegate explain acme").output,
              HasSubstr("It is now suspended. Its plan has ingress 100 Mbps and egress 50 Mbps."));

  EXPECT_THAT(run("tidegate group resume acme").output, HasSubstr("Resumed acme"));
  EXPECT_TRUE(in_force().is_null());
  EXPECT_EQ(call("GET", "/v1/export").body, sold);
  EXPECT_THAT(kinds(), ElementsAre("group_created", "group_suspended", "group_changed", "group_changed",
                                   "group_resumed"));
  EXPECT_EQ(call("POST", "/v1/restore?discard_later_changes=true", backup).json["changed"], 1);
  EXPECT_EQ(in_force()["suspended"], true);
  EXPECT_EQ(call("DELETE", "/v1/groups/acme/suspension").status, 200);
}

TEST_F(PassingStatesTest, ARestoreBringsBackNoBoostThatHasRunOut) {
  call("PUT", "/v1/groups/acme/boost", R"({"egress_cap": "2Gbps", "for": "2s"})");
  const std::string backup = call("GET", "/v1/backup").body;
  EXPECT_TRUE(eventually([&] {
    return in_force().is_null() && call("POST", "/v1/restore?dry_run=true", backup).json["changed"] == 0;
  }));
}

TEST_F(PassingStatesTest, BadInputNamesItsCauseAndChangesNothing) {
  for (const auto& [body, cause] : std::vector<std::pair<std::string, std::string>>{
           {R"({"ingress_cap": "1Gbps"})", "for: is required"},
           {R"({"for": "1h"})", "needs an ingress_cap"},
           {R"({"ingress_cap": "1Gbps", "for": 60})", "for: must be"},
           {R"({"ingress_cap": "1Gbps", "for": "0s"})", "for: must be"},
           {R"({"ingress_cap": "1Gbps", "for": "-1h"})", "for: must be"},
           {R"({"ingress_cap": "1Gbps", "for": "inf"})", "for: must be"},
           {R"({"ingress_cap": "1Gbps", "for": "4000000000d"})", "for: must be"},
           {R"({"ingress_cap": "blocked", "for": "1h"})", "ingress_cap: must be higher"},
           {R"({"ingress_cap": "100Mbps", "for": "1h"})", "would raise neither cap"},
           {R"({"cap": "1Gbps", "for": "1h"})", "no such field"}}) {
    EXPECT_THAT(call("PUT", "/v1/groups/acme/boost", body).error(), HasSubstr(cause));
  }
  EXPECT_EQ(call("PUT", "/v1/groups/nobody/suspension").status, 404);
  EXPECT_EQ(call("PUT", "/v1/groups/acme/suspension", R"({"suspended": false})").status, 400);
  EXPECT_EQ(call("PUT", "/v1/groups/acme/suspension", "", {{"if-match", "\"999\""}}).status, 412);
  EXPECT_THAT(call("PATCH", "/v1/groups/acme", R"({"suspended": true})").error(), HasSubstr("no such field"));
  EXPECT_THAT(run("tidegate group boost acme --cap 1Gbps").output, HasSubstr("--for 6h"));
  EXPECT_THAT(kinds(), ElementsAre("group_created"));
}

}  // namespace
}  // namespace tidegate
