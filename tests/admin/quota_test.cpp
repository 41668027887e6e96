// Quotas through the API and the commands, with real packets.
#include <gmock/gmock.h>

#include <thread>

#include "admin/live_region.h"

namespace tidegate {
namespace {

using nlohmann::json;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class QuotaTest : public LiveRegion {
 protected:
  void SetUp() override {
    LiveRegion::SetUp();
    EXPECT_EQ(run("tidegate group set acme --cap 100Mbps --members 100.64.0.1 --quota 20kB --over-quota "
                  "10Mbps --wait")
                  .exit_code,
              0);
  }

  json use(const std::string& name = "acme") {
    Answer answer;
    EXPECT_TRUE(eventually(
        [&] { return (answer = call("GET", "/v1/groups/" + name + "/quota", "", {}, 1)).status == 200; }));
    return answer.json;
  }

  // Packets of 1,000 bytes, until the group has been billed for at least so many.
  void send_until(const std::string& name, const std::string& from, int thousands) {
    EXPECT_TRUE(eventually([&] {
      if (use(name)["egress_bytes"] >= 1'000 * thousands) return true;
      send_packets(from, thousands - use(name)["egress_bytes"].get<int>() / 1'000, 1'000);
      std::this_thread::sleep_for(std::chrono::milliseconds(1'500));
      return false;
    }));
  }

  json egress_in_force(const std::string& name = "acme") {
    const json group = call("GET", "/v1/groups/" + name).json;
    return group.value("in_force", group).at("egress_cap");
  }

  std::vector<std::string> kinds() {
    std::vector<std::string> kinds;
    const json events = call("GET", "/v1/events").json.at("events");
    for (const json& event : events) {
      if (event.value("group", "") == "acme" && event.contains("version")) kinds.push_back(event.at("kind"));
    }
    return kinds;
  }
};

TEST_F(QuotaTest, ItBindsShowsEverywhereAndIsLiftedByATopUp) {
  const std::string sold = call("GET", "/v1/export").body;
  EXPECT_THAT(sold, HasSubstr(",20kB,10Mbps,,,true"));
  send_until("acme", "100.64.0.1", 20);
  EXPECT_TRUE(eventually([&] { return egress_in_force() == 10'000'000; }));
  EXPECT_EQ(call("GET", "/v1/export").body, sold);
  EXPECT_EQ(call("POST", "/v1/import", sold).json["unchanged"], 1);
  EXPECT_EQ(call("PUT", "/v1/groups/acme", call("GET", "/v1/groups/acme").body).json["changed"], false);
  EXPECT_THAT(run("tidegate group quota acme").output, HasSubstr("of 20 kB since"));
  EXPECT_THAT(run("tidegate group list").output, HasSubstr("quota 20kB, then 10Mbps"));
  EXPECT_THAT(run("tidegate explain acme").output, HasSubstr("It is now over its quota until 20"));

  EXPECT_THAT(run("tidegate group top-up acme 1GB").output, HasSubstr("Topped up acme"));
  EXPECT_EQ(egress_in_force(), 100'000'000);
  EXPECT_EQ(use()["allowed_bytes"], 1'000'020'000);
  EXPECT_THAT(kinds(), ElementsAre("group_created", "quota_warning", "quota_reached", "group_topped_up",
                                   "quota_lifted"));
  EXPECT_EQ(
      run("tidegate group top-up acme --end && tidegate group set acme --quota none --members 100.64.0.2")
          .exit_code,
      0);
  EXPECT_EQ(call("GET", "/v1/groups/acme/quota").status, 404);
  EXPECT_EQ(egress_in_force(), 100'000'000);
}

TEST_F(QuotaTest, GroupsOfAPoolBindTogetherEachToItsOwnCap) {
  EXPECT_EQ(run("tidegate group set acme --quota-pool both && tidegate group set other --cap 100Mbps "
                "--members 100.64.0.2 "
                "--quota-pool both --over-quota blocked --wait")
                .exit_code,
            0);
  send_until("other", "100.64.0.2", 20);
  EXPECT_TRUE(
      eventually([&] { return egress_in_force() == 10'000'000 && egress_in_force("other") == "blocked"; }));
  EXPECT_EQ(call("PATCH", "/v1/groups/acme", R"({"quota": "1TiB"})").status, 200);
  EXPECT_TRUE(eventually([&] { return egress_in_force("other") == 100'000'000; }));
  EXPECT_EQ(use("other")["allowed_bytes"], std::uint64_t{1} << 40U);
}

TEST_F(QuotaTest, ItBindsThoughTheLeaderCannotHearTheServer) {
  const std::string leader = call("GET", "/v1/status").json.at("leader");
  fault("partition", "s0", leader);
  const auto start = std::chrono::steady_clock::now();
  EXPECT_TRUE(eventually([&] {
    send_packets("100.64.0.1", 1, 1'000);
    return egress_in_force() == 10'000'000;
  }));
  EXPECT_LT(std::chrono::steady_clock::now() - start, std::chrono::seconds(8));  // It takes about two.
}

TEST_F(QuotaTest, ABackupTakesTheCountToAnotherRegion) {
  call("PATCH", "/v1/groups/acme", R"({"quota": "1GB"})");
  send_until("acme", "100.64.0.1", 15);
  const std::string backup = call("GET", "/v1/backup").body;
  EXPECT_EQ(call("POST", "/v1/restore?dry_run=true", backup).json["changed"], 0);
  start_another_region();
  EXPECT_EQ(call("POST", "/v1/restore?discard_later_changes=true", backup).status, 200);
  const int carried = use()["used_bytes"];
  EXPECT_GE(carried, 15'000);
  send_until("acme", "100.64.0.1", carried / 1'000 + 5);
}

TEST_F(QuotaTest, AnImportChangesOnlyTheTermsThatItHasColumnsFor) {
  const auto import = [&](const std::string& titles, const std::string& cells) {
    return run("printf 'name,mode,ingress_cap,egress_cap,members" + titles + "\\nacme,strict,1Gbps,1Gbps," +
               cells + "\\n' | tidegate import - 2>&1 && tidegate group list")
        .output;
  };
  EXPECT_THAT(import("", ""), HasSubstr("quota 20kB, then 10Mbps"));
  EXPECT_THAT(import(",Monthly Quota", ",5TB"),
              testing::AllOf(HasSubstr("'Monthly Quota' is ignored"), HasSubstr("quota 20kB, then 10Mbps")));
  EXPECT_THAT(import(",quota,pool", ",5TB,x"),
              testing::AllOf(HasSubstr("'pool' is ignored"), HasSubstr("quota 5TB, then 10Mbps")));
  EXPECT_THAT(import(",quota", ","),
              testing::AllOf(HasSubstr("1 changed"), testing::Not(HasSubstr("quota"))));
}

TEST_F(QuotaTest, BadInputNamesItsCauseAndChangesNothing) {
  for (const auto& [body, cause] : std::vector<std::pair<std::string, std::string>>{
           {R"({"quota": 0})", "quota: '0' is too little"},
           {R"({"quota": null})", "quota: must be"},
           {R"({"quota": -1})", "quota: must be"},
           {R"({"quota": "20Tb"})", "can mean bits"},
           {R"({"quota": "20Mbps"})", "unknown unit"},
           {R"({"quota": "1,500GB"})", "ambiguous"},
           {R"({"quota": "2000PB"})", "at most 1000PB"},
           {R"({"quota": "99999PiB"})", "too large"},
           {R"({"over_quota": "1Mbps"})", "over_quota: 1Mbps is below the region's minimum"},
           {R"({"over_quota": "none"})", "over_quota: a quota needs"},
           {R"({"quota": "none", "over_quota": "20Mbps"})", "over_quota: it needs a quota"},
           {R"({"over_quota": "blocked", "shadow": true})", "shadow mode"},
           {R"({"quota_direction": "out"})", "neither both nor"},
           {R"({"quota_pool": "a b"})", "quota_pool: 'a b' may hold only"}}) {
    EXPECT_THAT(call("PATCH", "/v1/groups/acme", body).error(), HasSubstr(cause));
  }
  EXPECT_THAT(call("POST", "/v1/groups/acme/top-up", R"({"bytes": 0})").error(), HasSubstr("more than 0"));
  EXPECT_EQ(call("POST", "/v1/groups/nobody/top-up", R"({"bytes": 1})").status, 404);
  EXPECT_THAT(run("tidegate group set plain --cap 1Gbps --quota 1TB").output, HasSubstr("over_quota"));
  EXPECT_THAT(kinds(), ElementsAre("group_created"));
}

}  // namespace
}  // namespace tidegate
