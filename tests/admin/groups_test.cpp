#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <regex>

#include "absl/strings/ascii.h"
#include "admin/description.h"
#include "admin/live_region.h"

namespace tidegate {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using ::testing::Not;

class Api : public LiveRegion {};

const std::string kAcme =
    R"({"mode": "strict", "ingress_cap": "200Mbps", "egress_cap": 400000000000, "members": ["100.64.0.1", "100.64.8.0/24"]})";
const std::string kEmpty = R"({"ingress_cap": "10Mbps", "egress_cap": "10Mbps"})";

TEST_F(Api, EveryReplicaShowsWhatAnyHasAcknowledged) {
  EXPECT_EQ(call("PUT", "/v1/groups/acme", kAcme).json["created"], true);
  const Answer got = call("GET", "/v1/groups/acme", "", {}, 2);
  EXPECT_EQ(got.json["ingress_cap"], 200'000'000);
  EXPECT_EQ(got.json["egress_cap"], 400'000'000'000);
  EXPECT_EQ(got.json["members"], json({"100.64.0.1", "100.64.8.0/24"}));
  EXPECT_EQ(call("PUT", "/v1/groups/acme", got.body).status, 200);

  for (std::size_t i = 0; i < 30; ++i) {
    ASSERT_EQ(call("PATCH", "/v1/groups/acme", json{{"egress_cap", 10'000'000 + i}}.dump(), {}, i % 3).status,
              200);
    ASSERT_EQ(call("GET", "/v1/groups/acme", "", {}, (i + 1) % 3).json["egress_cap"], 10'000'000 + i);
  }
  EXPECT_EQ(call("DELETE", "/v1/groups/acme").status, 200);
  EXPECT_EQ(call("GET", "/v1/groups/acme", "", {}, 1).status, 404);
}

TEST_F(Api, BadInputNamesItsFieldAndChangesNothing) {
  call("PUT", "/v1/groups/acme", kAcme);
  call("PUT", "/v1/groups/zeta", kEmpty);
  const std::string before = call("GET", "/v1/export").body;
  for (const auto& [patch, field] :
       std::vector<std::pair<json, std::string>>{{{{"egress_cap", nullptr}}, "egress_cap"},
                                                 {{{"egress_cap", -5}}, "egress_cap"},
                                                 {{{"egress_cap", 1.5}}, "egress_cap"},
                                                 {{{"ingress_cap", "9Mbps"}}, "ingress_cap"},
                                                 {{{"ingress_cap", "fast"}}, "ingress_cap"},
                                                 {{{"mode", "tight"}}, "mode"},
                                                 {{{"member", json::array()}}, "member"},
                                                 {{{"members", "10.0.0.1"}}, "members"},
                                                 {{{"members", {"10.0.0.1/8"}}}, "members"},
                                                 {{{"members", json::parse("[[[]]]")}}, "members"},
                                                 {{{"members", {"10.0.0.1", "100.64.8.9"}}}, "acme"}}) {
    json body = json::parse(kEmpty);
    body.update(patch);
    const Answer answer = call("PUT", "/v1/groups/zeta", body.dump());
    EXPECT_EQ(answer.status / 100, 4) << body;
    EXPECT_THAT(answer.error(), HasSubstr(field));
  }
  EXPECT_THAT(call("PUT", "/v1/groups/zeta", R"({"ingress_cap": "1Gbps"})").error(), HasSubstr("egress_cap"));
  EXPECT_THAT(call("PATCH", "/v1/groups/zeta", R"({"mode": "loose", "mode": "strict"})").error(),
              HasSubstr("twice"));
  EXPECT_THAT(call("PUT", "/v1/groups/zeta", "{").error(), HasSubstr("JSON"));
  EXPECT_THAT(call("PUT", "/v1/groups/%3Cb%3E%FF", kEmpty).error(), HasSubstr("name"));
  EXPECT_THAT(call("DELETE", "/v1/groups/zeta?dry_run=true").error(), HasSubstr("dry_run"));
  EXPECT_EQ(call("GET", "/v1/export").body, before);
}

TEST_F(Api, AnUnknownFieldIsNamedWhateverItHolds) {
  call("PUT", "/v1/groups/zeta", kEmpty);
  for (const char* value : {R"({"a": {"b": 1}, "b": 2})", R"([{"member": "10.0.0.1"}])", "[[1]]"}) {
    EXPECT_THAT(call("PATCH", "/v1/groups/zeta", fmt::format(R"({{"labels": {}}})", value)).error(),
                HasSubstr("'labels': no such field"));
  }
  EXPECT_THAT(call("PATCH", "/v1/groups/zeta", R"({"mode": {"is": "loose"}})").error(),
              HasSubstr("mode: must be strict"));
  EXPECT_THAT(call("PATCH", "/v1/groups/zeta", R"({"labels": )" + std::string(100'000, '[')).error(),
              HasSubstr("nested too deeply"));
}

TEST_F(Api, AWriteThatChangesNothingSaysSoAndMakesNoVersion) {
  const json first = call("PUT", "/v1/groups/acme", kAcme).json;
  EXPECT_EQ(first["changed"], true);
  const json again = call("PUT", "/v1/groups/acme", kAcme, {}, 1).json;
  EXPECT_EQ(again["changed"], false);
  EXPECT_EQ(again["version"], first["version"]);
  EXPECT_THAT(run("tidegate group set acme --ingress-cap 200Mbps --wait").output,
              HasSubstr("Nothing to change in acme at version " + first["version"].dump()));
  EXPECT_EQ(run("tidegate export > all.csv && tidegate import all.csv").exit_code, 0);
  EXPECT_EQ(call("PUT", "/v1/groups/zeta", kEmpty).json["version"], first["version"].get<int>() + 1);
}

TEST_F(Api, TakesTheLargestGroupAndNoLarger) {
  json body = json::parse(kEmpty);
  for (int i = 0; i < 200'000; ++i)
    body["members"].push_back(fmt::format("10.{}.{}.{}", i >> 16, i >> 8 & 255, i & 255));
  EXPECT_EQ(call("PUT", "/v1/groups/large", body.dump()).status, 200);
  EXPECT_EQ(call("PATCH", "/v1/groups/large", R"({"add_members": ["192.0.2.1"]})").status, 413);
  body["members"].push_back("192.0.2.1");
  EXPECT_EQ(call("PUT", "/v1/groups/large", body.dump()).status, 413);
  EXPECT_EQ(call("GET", "/v1/addresses/10.3.0.0").json["member_count"], 200'000);
}

TEST_F(Api, PreconditionsAndKeysMakeWritesSafe) {
  EXPECT_EQ(call("PUT", "/v1/groups/acme", kAcme, {{"if-none-match", "*"}}).status, 200);
  EXPECT_EQ(call("PUT", "/v1/groups/acme", kAcme, {{"if-none-match", "*"}}).status, 412);
  const http::Fields once{{"if-match", call("GET", "/v1/groups/acme").headers.at("etag")},
                          {"idempotency-key", "k"}};
  const Answer first = call("PATCH", "/v1/groups/acme", R"({"mode": "loose"})", once);
  call("PATCH", "/v1/groups/acme", R"({"mode": "strict"})");

  const Answer again = call("PATCH", "/v1/groups/acme", R"({"mode": "loose"})", once, 1);
  EXPECT_EQ(again.json["version"], first.json["version"]);
  EXPECT_EQ(again.json["replayed"], true);
  EXPECT_EQ(call("GET", "/v1/groups/acme").json["mode"], "strict");
  EXPECT_EQ(call("DELETE", "/v1/groups/acme", "", once).status, 412)
      << "another call must not pass for the first";
}

TEST_F(Api, MovesAnAddressInOneRecordedChange) {
  call("PUT", "/v1/groups/acme", kAcme);
  call("PUT", "/v1/groups/zeta", kEmpty);
  EXPECT_EQ(call("PATCH", "/v1/groups/zeta", R"({"add_members": ["100.64.8.7"]})").status, 409);
  const json version =
      call("PATCH", "/v1/groups/zeta", R"({"move_members": ["100.64.8.7"]})").json["version"];
  EXPECT_EQ(call("GET", "/v1/addresses/100.64.8.7").json["name"], "zeta");
  EXPECT_EQ(call("GET", "/v1/addresses/100.64.8.6").json["name"], "acme");
  EXPECT_EQ(call("GET", "/v1/groups/acme").json["version"], version);

  const json change = call("GET", "/v1/changes?group=zeta&limit=1").json["changes"].at(0);
  EXPECT_EQ(change["version"], version);
  EXPECT_THAT(change["summary"].get<std::string>(), HasSubstr("100.64.8.7"));
  EXPECT_EQ(change["actor"], call("GET", "/v1/tokens").json["tokens"].at(0)["name"]);
}

TEST_F(Api, PagesThroughGroups) {
  for (const char* name : {"d", "b", "a", "c"}) call("PUT", fmt::format("/v1/groups/{}", name), kEmpty);
  EXPECT_EQ(call("GET", "/v1/groups?limit=2").json["next"], "b");
  const json last = call("GET", "/v1/groups?limit=2&after=b").json;
  EXPECT_EQ(last["groups"].at(1)["name"], "d");
  EXPECT_EQ(last["next"], nullptr);
  EXPECT_EQ(call("GET", "/v1/groups?limit=0").status, 400);
}

TEST_F(Api, ACutOffReplicaRefusesRatherThanAnswerStale) {
  call("PUT", "/v1/groups/acme", kAcme);
  fault("partition", "a0");
  ASSERT_TRUE(eventually(
      [&] { return call("DELETE", "/v1/groups/acme", "", {{"idempotency-key", "k"}}, 1).status == 200; }));
  EXPECT_EQ(call("GET", "/v1/groups/acme").status, 503);
  EXPECT_EQ(call("PUT", "/v1/groups/zeta", kEmpty).status, 503);
  EXPECT_EQ(call("GET", "/healthz").status, 200);
  EXPECT_EQ(call("GET", "/readyz").status, 503);
  EXPECT_EQ(call("GET", "/v1/status").json["healthy"], false);

  fault("heal");
  EXPECT_TRUE(eventually([&] { return call("GET", "/v1/groups/acme").status == 404; }));
  EXPECT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == true; }));
}

TEST_F(Api, TokensRotateWithoutARestart) {
  const Outcome added = run("tidegate token add cluster/tokens dashboard read");
  ASSERT_EQ(added.exit_code, 0) << added.output;
  const std::string secret(absl::StripAsciiWhitespace(added.output));
  const http::Fields reader{{"authorization", "Bearer " + secret}};
  EXPECT_EQ(call("GET", "/v1/groups", "", reader).status, 200);
  EXPECT_EQ(call("PUT", "/v1/groups/acme", kAcme, reader).status, 403);
  EXPECT_THAT(run("tidegate token list").output,
              ::testing::AllOf(HasSubstr("dashboard"), Not(HasSubstr(secret))));

  EXPECT_EQ(run("tidegate token remove cluster/tokens dashboard").exit_code, 0);
  EXPECT_EQ(call("GET", "/v1/groups", "", reader).status, 401);

  std::ofstream(scratch / "cluster/tokens") << "a slip";
  EXPECT_THAT(call("GET", "/v1/tokens").json["problem"].get<std::string>(), HasSubstr("line 1"));
  EXPECT_EQ(run(fmt::format("grep -r -e {} -e {} cluster/logs", secret, cluster->manifest().token)).exit_code,
            1);
}

TEST_F(Api, ServesEveryOperationThatItDescribes) {
  EXPECT_EQ(call("GET", "/v1/openapi.json").json, api_description());
  for (const auto& [pattern, operations] : api_description()["paths"].items()) {
    const std::string path = std::regex_replace(pattern, std::regex(R"(\{\w+\})"), "1");
    for (const auto& [method, operation] : operations.items()) {
      const bool open = operation.contains("security");
      const std::string verb = absl::AsciiStrToUpper(method);
      EXPECT_EQ(call(verb, path, "", {{"authorization", ""}}).status, open ? 200 : 401)
          << verb << ' ' << path;
      EXPECT_LT(call(verb, path).status, 500) << verb << ' ' << path;
    }
  }
}

}  // namespace
}  // namespace tidegate
