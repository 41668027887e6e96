#include <fmt/format.h>

#include <fstream>
#include <map>

#include "absl/strings/str_replace.h"
#include "cluster/unused_address.h"
#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using testing::IsEmpty;

const std::filesystem::path kSource = TIDEGATE_SOURCE_DIR;

void expect_success(const std::string& command) {
  const Program::Outcome outcome = Program({"-c", command}, "/bin/sh").finish();
  EXPECT_EQ(outcome.exit_code, 0) << outcome.output;
}

TEST(AlertRules, PassPromtool) {
  expect_success(
      fmt::format("cd '{}' && promtool check config --syntax-only monitoring/prometheus.yml && "
                  "promtool check rules monitoring/alerts.yml && "
                  "promtool test rules tests/monitor/alerts_test.yml",
                  kSource.string()));
}

TEST(AlertRules, EachHasARunbook) {
  std::ostringstream manual;
  manual << std::ifstream(kSource / "docs/monitoring.md").rdbuf();
  std::ifstream rules(kSource / "monitoring/alerts.yml");
  int alerts = 0;
  for (std::string word, name; rules >> word;) {
    if (word != "alert:" || !(rules >> name)) continue;
    EXPECT_TRUE(manual.str().find("\n### " + name + "\n") != std::string::npos) << name;
    ++alerts;
  }
  EXPECT_GE(alerts, 4);
}

// A real Prometheus, which scrapes the region and evaluates the shipped rules.
class Prometheus : public WatchedCluster {
 protected:
  void start_prometheus() {
    const auto job = [](const char* name, const auto& nodes, auto url) {
      json targets;
      for (const auto& node : nodes) targets.push_back((node.*url).substr(std::strlen("http://")));
      return json{{"job_name", name}, {"static_configs", json::array({{{"targets", targets}}})}};
    };
    json allocators =
        job("tidegate-allocators", cluster->manifest().allocators, &ClusterManifest::Allocator::admin);
    allocators["authorization"]["credentials"] = cluster->manifest().token;
    const json servers =
        job("tidegate-servers", cluster->manifest().servers, &ClusterManifest::Server::health);
    const std::string folder = scratch.path();
    std::ofstream(folder + "/prometheus.yml") << json{{"global", {{"scrape_interval", "2s"}}},
                                                      {"rule_files", {kSource / "monitoring/alerts.yml"}},
                                                      {"scrape_configs", {allocators, servers}}};
    process_.emplace(std::vector<std::string>{"--config.file=" + folder + "/prometheus.yml",
                                              "--log.level=error", "--storage.tsdb.path=" + folder + "/tsdb",
                                              "--web.listen-address=" + address_},
                     "/usr/bin/prometheus");
  }

  json query(const std::string& expression) {
    const auto response =
        http::Connection::create("http://" + address_, {})
            .value()
            ->send({.method = "GET", .path = "/api/v1/query", .query = {{"query", expression}}}, 5s);
    return response.ok() && response->status == 200 ? json::parse(response->body)["data"]["result"]
                                                    : json::array();
  }

  testing::AssertionResult comes_true(const std::string& expression) {
    for (int second = 0; second < 120; ++second, std::this_thread::sleep_for(1s)) {
      if (!query(expression).empty()) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << query("ALERTS");
  }

  void lint(const std::string& url) {
    ApiClient client = ApiClient::create({.endpoints = {url}, .token = cluster->manifest().token}).value();
    std::ofstream(scratch.path() / "scrape") << client.get("/metrics").value();
    expect_success(fmt::format("promtool check metrics < '{}/scrape'", scratch.path().string()));
  }

 private:
  std::string address_ = unused_address();
  std::optional<Program> process_;
};

TEST_F(Prometheus, AnswersEveryQueryOfTheDashboardWithNumbers) {
  const std::array flows = {flow(0, 10), flow(2, 10)};
  start_prometheus();
  ASSERT_TRUE(comes_true("count(rate(tidegate_control_sent_bytes_total[1m])) == 6"));
  std::map<std::string, std::string> by_title;
  const json dashboard = json::parse(std::ifstream(kSource / "monitoring/dashboard.json"));
  for (const json& panel : dashboard.at("panels")) {
    for (const json& target : panel.at("targets")) {
      const std::string expression = absl::StrReplaceAll(target.at("expr").get<std::string>(),
                                                         {{"$region", ".*"}, {"$__rate_interval", "10s"}});
      ASSERT_TRUE(comes_true("(" + expression + ") >= 0")) << expression;
      by_title.emplace(panel.at("title"), expression);
    }
  }
  EXPECT_TRUE(comes_true(by_title.at("Traffic") + " > 18e6 < 22e6"));
  EXPECT_TRUE(comes_true(by_title.at("Busiest caps: offered, against the cap") + " > 1.8 < 2.2"));
  EXPECT_TRUE(comes_true(by_title.at("Servers without a lease") + " == 0"));
  fault({"kill", "s1 a2"});
  EXPECT_TRUE(comes_true(by_title.at("Servers without a lease") + " == 1"));
  EXPECT_TRUE(comes_true(by_title.at("Allocators down") + " == 1"));
}

TEST_F(Prometheus, FiresEachAlertOnItsFault) {
  const std::array flows = {flow(0, 1), flow(2, 1)};
  start_prometheus();
  ASSERT_TRUE(comes_true("count(up == 1) == 6"));
  ASSERT_TRUE(comes_true(R"(tidegate_busiest_forwarded_bytes_per_second{group="acme"} > 0)"));
  EXPECT_THAT(query(R"(ALERTS{alertstate="firing"})"), IsEmpty());
  lint(cluster->manifest().allocators[0].admin);
  lint(server(0).health);
  EXPECT_TRUE(comes_true("count(tidegate_status_problems == 0) == 3"));

  // The allocators still hear s2, but it hears nobody.
  fault({"mute", "a0 a1 a2 s0 s1", "s2"});
  ASSERT_TRUE(api->put_group(group_with_cap(Rate{20'000'000})).ok());
  EXPECT_TRUE(comes_true(R"(ALERTS{alertname="TidegateChangeNotApplied",alertstate="firing"})"));
  EXPECT_TRUE(
      comes_true(R"(ALERTS{alertname="TidegateServerWithoutLease",alertstate="firing",server="s2"})"));
  EXPECT_THAT(query(R"(ALERTS{alertname="TidegateMajorityLost",alertstate="firing"})"), IsEmpty());

  EXPECT_TRUE(comes_true(R"(ALERTS{alertname="TidegateRegionUnhealthy"})"));

  fault({"kill", "a1 a2"});
  EXPECT_TRUE(comes_true(R"(ALERTS{alertname="TidegateMajorityLost",alertstate="firing"})"));
  EXPECT_TRUE(comes_true(R"(ALERTS{alertname="TidegateDropsBelowCap",alertstate="firing"})"));

  fault({"heal"});
  fault({"start", "all"});
  EXPECT_TRUE(comes_true(R"(absent(ALERTS{alertname=~"TidegateMajorityLost|TidegateServerWithoutLease"}))"));
}

}  // namespace
}  // namespace tidegate::monitor
