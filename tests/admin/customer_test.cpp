// A token that reads one group.
#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include <future>
#include <regex>

#include "admin/customer_turns.h"
#include "admin/description.h"
#include "admin/live_region.h"

namespace tidegate {
namespace {

using nlohmann::json;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

// What each operation answers when acme's token calls it about acme. An operation that is added needs a line
// here.
const std::map<std::string, int> kAnswers = {{"getGroup", 200},
                                             {"getQuota", 200},
                                             {"explain", 200},
                                             {"getUsage", 200},
                                             {"listRates", 200},
                                             {"listEvents", 200},
                                             {"getDescription", 200},
                                             {"getHealth", 200},
                                             {"getReadiness", 200},
                                             {"listGroups", 403},
                                             {"putGroup", 403},
                                             {"editGroup", 403},
                                             {"deleteGroup", 403},
                                             {"boostGroup", 403},
                                             {"endBoost", 403},
                                             {"topUp", 403},
                                             {"getServerKey", 403},
                                             {"revokeServerKey", 403},
                                             {"endTopUps", 403},
                                             {"suspendGroup", 403},
                                             {"resumeGroup", 403},
                                             {"listGroupTokens", 403},
                                             {"addGroupToken", 403},
                                             {"revokeGroupTokens", 403},
                                             {"revokeGroupToken", 403},
                                             {"findAddress", 403},
                                             {"listChanges", 403},
                                             {"getRollout", 403},
                                             {"importGroups", 403},
                                             {"getImportProgress", 403},
                                             {"exportGroups", 403},
                                             {"backUp", 403},
                                             {"restore", 403},
                                             {"backUpUsage", 403},
                                             {"restoreUsage", 403},
                                             {"changeLimits", 403},
                                             {"placeInZone", 403},
                                             {"getUpgrade", 403},
                                             {"finishUpgrade", 403},
                                             {"getOutagePolicy", 403},
                                             {"setOutagePolicy", 403},
                                             {"addServer", 403},
                                             {"removeServer", 403},
                                             {"cordonServer", 403},
                                             {"uncordonServer", 403},
                                             {"getServerKey", 403},
                                             {"revokeServerKey", 403},
                                             {"addAllocator", 403},
                                             {"removeAllocator", 403},
                                             {"getStatus", 403},
                                             {"listForeignUsage", 403},
                                             {"adoptForeignUsage", 403},
                                             {"discardForeignUsage", 403},
                                             {"listUsage", 403},
                                             {"getOverview", 403},
                                             {"getMetrics", 403},
                                             {"listTokens", 403}};

class CustomerTest : public LiveRegion {
 protected:
  void SetUp() override {
    LiveRegion::SetUp();
    EXPECT_EQ(run("tidegate group set rival --cap blocked --members 198.51.100.7 && "
                  "tidegate group set acme --cap 100Mbps --members 100.64.0.1 --quota 1TB --over-quota "
                  "10Mbps --wait")
                  .exit_code,
              0);
    const Answer made = call("POST", "/v1/groups/acme/tokens");
    token = made.json.at("token");
    id = made.json.at("id");
  }

  Answer as_customer(const std::string& target, std::size_t replica = 0, const std::string& method = "GET") {
    return call(method, target, "", {{"authorization", "Bearer " + token}}, replica);
  }

  // A region that has just started may have no answer yet.
  Answer answered(const std::string& target, const std::string& method = "GET") {
    Answer answer;
    EXPECT_TRUE(eventually([&] { return (answer = as_customer(target, 0, method)).status < 429; })) << target;
    return answer;
  }

  std::string token;
  std::string id;
};

TEST_F(CustomerTest, EveryOperationHasItsRuleAndNoneShowsAnotherGroupOrAServer) {
  EXPECT_TRUE(eventually([&] {
    send_packets("100.64.0.1", 10, 1'000);
    return call("GET", "/v1/explain/acme").body.find("rival") != std::string::npos;
  }));
  fault("kill", "s1");  // So that there are gaps to name.
  for (const auto& [pattern, operations] : api_description()["paths"].items()) {
    for (const auto& [method, operation] : operations.items()) {
      const std::string name = operation.at("operationId");
      ASSERT_TRUE(kAnswers.contains(name)) << "say in kAnswers what a group's token gets of " << name;
      const auto about = [&, path = pattern, verb = absl::AsciiStrToUpper(method)](const char* group) {
        return answered(std::regex_replace(path, std::regex(R"(\{\w+\})"), group), verb);
      };
      const Answer own = about("acme");
      EXPECT_EQ(own.status, kAnswers.at(name)) << name;
      if (operation.contains("security")) continue;  // It needs no token.
      EXPECT_THAT(own.body, Not(ContainsRegex("rival|198\\.51|127\\.0|admin|[^a-z0-9][sa][0-9][^a-z0-9]")))
          << name;
      if (pattern.find('{') == std::string::npos) continue;
      EXPECT_EQ(about("rival").status, 403) << name;
      EXPECT_EQ(about("rival").body, about("nobody").body) << name;
    }
  }
  for (const char* target : {"/v1/rates?group=rival", "/v1/events?group=rival", "/v1/usage/acme?serial=1",
                             "/v1/explain/198.51.100.7"})
    EXPECT_EQ(as_customer(target).status, 403) << target;
  EXPECT_THAT(answered("/v1/explain/acme").body, HasSubstr("a cap at the packets' other end refused them"));
}

TEST_F(CustomerTest, ARevocationHoldsAtOnceEvenForAWaitingReaderAndAfterARestore) {
  const std::string backup = call("GET", "/v1/backup").body;
  EXPECT_THAT(backup, Not(HasSubstr(token)));
  EXPECT_EQ(run("tidegate export > all.csv && tidegate group set acme --cap 1Gbps && tidegate import "
                "--replace all.csv")
                .exit_code,
            0);
  const std::string cursor = as_customer("/v1/events?last=0", 2).json.at("next");
  auto waiting =
      std::async(std::launch::async, [&] { return as_customer("/v1/events?wait=30s&after=" + cursor, 1); });
  call("PATCH", "/v1/groups/rival", R"({"egress_cap": "1Gbps"})");
  EXPECT_THAT(run("tidegate group token acme --list").output, HasSubstr(id));
  EXPECT_EQ(run("tidegate group token acme --revoke " + id).output, "Revoked.\n");
  EXPECT_EQ(waiting.get().status, 401);
  EXPECT_EQ(call("POST", "/v1/restore?discard_later_changes=true", backup).status, 200);
  for (const std::size_t replica : {0, 1, 2}) EXPECT_EQ(as_customer("/v1/groups/acme", replica).status, 401);
}

TEST_F(CustomerTest, NoAnswerCountsTheRegionsChanges) {
  const json own = call("GET", "/v1/events?group=acme&last=1").json.at("events").at(0);
  for (const char* target : {"/v1/groups/acme", "/v1/groups/acme/quota", "/v1/usage/acme?serial=0",
                             "/v1/explain/acme", "/v1/rates", "/v1/events", "/v1/events?last=5"}) {
    Answer answer;
    EXPECT_TRUE(eventually([&] { return (answer = as_customer(target)).status == 200; })) << target;
    EXPECT_THAT(answer.json.dump(), Not(ContainsRegex("\"(version|serial)\":[1-9]"))) << target;
    EXPECT_THAT(answer.body, Not(HasSubstr(own.at("cursor").get<std::string>()))) << target;
  }
  EXPECT_EQ(as_customer("/v1/usage/acme?serial=" + own.at("serial").dump()).status, 403);
  EXPECT_EQ(as_customer("/v1/events?after=" + own.at("cursor").get<std::string>()).status, 410);

  const json page = answered("/v1/events").json;
  EXPECT_NE(answered("/v1/events").json.at("next"), page.at("next"));
  token = call("POST", "/v1/groups/acme/tokens").json.at("token");
  EXPECT_EQ(call("DELETE", "/v1/groups/acme/tokens/" + id).status, 200);
  const json later =
      as_customer("/v1/events?after=" + page.at("next").get<std::string>(), 1).json.at("events");
  ASSERT_EQ(later.size(), 2);
  EXPECT_EQ(as_customer("/v1/events?last=9&before=" + later[0].at("cursor").get<std::string>(), 1)
                .json.at("events"),
            page.at("events"));
}

TEST_F(CustomerTest, AReplicaThatIsCutOffAnswersNothing) {
  EXPECT_EQ(as_customer("/v1/events?last=5", 2).status, 200);
  fault("pause", "a0 a1");
  EXPECT_EQ(as_customer("/v1/events?last=5", 2).status, 503);
}

TEST_F(CustomerTest, ItExpiresDiesWithItsGroupAndANamesakeSeesNothingOfTheFirst) {
  const std::string lasting = std::exchange(
      token, std::string(absl::StripAsciiWhitespace(run("tidegate group token acme --for 1s").output)));
  EXPECT_TRUE(eventually([&] { return call("GET", "/v1/groups/acme/tokens").json["tokens"].size() == 1; }));
  EXPECT_EQ(as_customer("/v1/groups/acme").status, 401);
  token = lasting;
  json first = answered("/v1/explain/acme").json;
  first["serial"] = call("GET", "/v1/events?group=acme&last=1").json.at("events").at(0).at("serial");
  EXPECT_EQ(run("tidegate group delete acme && tidegate group set acme --cap 77Mbps").exit_code, 0);
  EXPECT_EQ(as_customer("/v1/groups/acme").status, 401);

  const Answer made = call("POST", "/v1/groups/acme/tokens", "", {{"idempotency-key", "once"}});
  token = call("POST", "/v1/groups/acme/tokens", "", {{"idempotency-key", "once"}}, 1).json.at("token");
  EXPECT_EQ(token, made.json.value("token", ""));
  EXPECT_EQ(as_customer("/v1/events").json["events"].size(), 2);
  EXPECT_EQ(call("GET", "/v1/events?group=acme&last=100").json["events"].size(), 7);
  for (const std::string& target :
       {"/v1/explain/acme?at=" + first.at("until").get<std::string>(), std::string("/v1/usage/acme")})
    EXPECT_THAT(answered(target).body, Not(HasSubstr(first.at("serial").dump())));
}

TEST_F(CustomerTest, AKeyThatTheRegionDoesNotKnowGivesANewSecret) {
  const http::Fields headers = {{"idempotency-key", "portal"}};
  const json first = call("POST", "/v1/groups/acme/tokens", "", headers).json;
  const std::string operators = cluster->manifest().token;
  start_another_region();
  // It takes the first region's operator too, so all is as if that had forgotten the key.
  EXPECT_EQ(run("for f in $(find another -name tokens); do echo first write " + operators + " >> $f; done")
                .exit_code,
            0);
  call("PUT", "/v1/groups/acme", R"({"ingress_cap": "1Gbps", "egress_cap": "1Gbps"})");
  http::Fields again = headers;
  again["authorization"] = "Bearer " + operators;
  Answer second;
  EXPECT_TRUE(
      eventually([&] { return (second = call("POST", "/v1/groups/acme/tokens", "", again)).status == 200; }));
  EXPECT_NE(second.json["token"], first.at("token"));
}

TEST_F(CustomerTest, TheCommandsWorkWithIt) {
  answered("/v1/usage/acme");
  const std::string as = " --token-file token --endpoint " + cluster->manifest().allocators.at(0).admin;
  ASSERT_EQ(run("tidegate group token acme > token").exit_code, 0);
  for (const char* command :
       {"group get acme", "group quota acme", "usage acme", "explain acme", "rates", "events"}) {
    const Outcome outcome = run(std::string("env -u TIDEGATE_DIR tidegate ") + command + as);
    EXPECT_EQ(outcome.exit_code, 0) << outcome.output;
  }
}

TEST(CustomerTurns, AFloodTakesOnePlaceAndThenIsRefused) {
  using admin::CustomerTurns;
  CustomerTurns turns(1);
  Instant now{1h};
  std::vector<std::uint64_t> started;
  const auto enter = [&](std::uint64_t customer) {
    return turns.enter(now, {customer}, [&, customer] { started.push_back(customer); }).ok();
  };
  const auto start = [&] { std::ranges::for_each(turns.take_due(now), [](const auto& one) { one(); }); };
  for (std::size_t i = 0; i < CustomerTurns::kMostOpen; ++i) EXPECT_TRUE(enter(1));
  EXPECT_FALSE(enter(1));
  for (std::uint64_t customer = 2; customer < 100; ++customer) EXPECT_TRUE(enter(customer));
  start();
  EXPECT_EQ(started.size(), CustomerTurns::kMostRunning);
  EXPECT_EQ(std::ranges::count(started, 1), 1);
  turns.leave(now += 11s, {1});
  EXPECT_FALSE(enter(1));  // It has had more than half of the time.
  EXPECT_TRUE(turns.enter(now, {2, /*only_waits=*/true}, [] {}).ok());
  EXPECT_FALSE(turns.enter(now, {3, /*only_waits=*/true}, [] {}).ok());
  now += 2s;
  EXPECT_TRUE(enter(1));
}

}  // namespace
}  // namespace tidegate
