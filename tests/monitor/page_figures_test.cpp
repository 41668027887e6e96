// Each figure and time on the status page is true, or is called unknown.

#include "monitor/answers.h"
#include "monitor/page_fixture.h"

namespace tidegate::monitor {
namespace {

using testing::HasSubstr;

class PageFigures : public StatusPage {
 protected:
  // The page gets the answers of that call with these fields, which are JavaScript and may use `answer`.
  void amend(const std::string& call, const std::string& fields) {
    browser.evaluate(R"({
      const real = fetch;
      window.fetch = async (path, options) => {
        if (!path.startsWith("v1/)" +
                     call + R"(")) return real(path, options);
        const answer = await (await real(path, options)).json();
        return Response.json({...answer, ...)" +
                     fields + "}); }; }");
  }
};

class PageUnderAPolicy : public PageFigures {
 protected:
  PageUnderAPolicy() { tolerated_dead = "0"; }
};

TEST_F(PageUnderAPolicy, ShowsTheTrafficThatPasses) {
  run({"outage-policy", "even-shares"});
  const auto traffic = flow(0, 2);
  sign_in();
  fault({"kill", "a1 a2 s2"});
  ASSERT_TRUE(reads("#problems", "forwarding by the outage policy"));
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(wait_until(kPatience, [&] { return get("/v1/overview")["forwarded_bps"] > 0; }));
  EXPECT_TRUE(reads("#forwarded", R"(^≥ [\d.]+ [kM]bps)"));
  EXPECT_THAT(get("/v1/usage/acme").dump(), HasSubstr(R"("server":"s0")"));
}

TEST_F(PageUnderAPolicy, ATotalIsALowerBoundWhileACutOffServerMayForward) {
  run({"outage-policy", "even-shares"});
  const std::array flows = {flow(0, 2), flow(2, 2)};
  sign_in();
  fault({"partition", "s2"});
  ASSERT_TRUE(holds("document.querySelector('[title^=\"s2: silent\"]') != null"));
  EXPECT_TRUE(reads("#forwarded", R"(^≥ [\d.]+ [kM]bps)"));
  EXPECT_TRUE(reads("#forwarded-note", "≥ .* offered"));
}

TEST_F(PageFigures, AFarServerIsNamedAsAProblemAndInItsGroupsDrops) {
  fault({"degrade", "s2", "delay_ms=50"});
  const std::array flows = {flow(0, 20), flow(2, 20)};
  sign_in();
  EXPECT_TRUE(reads("#problems", "over 50 ms from a0, .*: s2"));
  EXPECT_TRUE(reads("#summary", "provider is at fault for the distance of s2 "));
}

TEST_F(PageFigures, NoTrafficIsUnknownIfARunningServerWasNotCounted) {
  sign_in();
  ASSERT_TRUE(reads("#forwarded", "^0 bps"));
  amend("overview", "{servers: answer.servers.map((server) => ({...server, counted: server.id != 's0'}))}");
  EXPECT_TRUE(reads("#forwarded", "^unknown"));
  EXPECT_TRUE(reads("#below", "^unknown"));
  EXPECT_TRUE(reads(".zones", "leased · unknown"));
}

TEST_F(PageFigures, TheBacklogOfAPausedServerIsNeitherOfferedNowNorAnOverload) {
  sign_in();
  amend("overview", R"({offered_bps: 35.4e6, forwarded_bps: 46e6,
    servers: answer.servers.map((server) => ({...server, socket_dropped_packets: server.id == 's0' ? 9 : 0}))})");
  EXPECT_TRUE(reads("#forwarded-note", "^35.4 Mbps offered, and 10.6 Mbps from earlier"));
  EXPECT_TRUE(reads("#verdict", "^1 server lost packets unread"));
}

TEST_F(PageFigures, EventsAreInOrderOfTimeAndEachHasOne) {
  sign_in();
  amend("overview", "{at: '2027-01-05T00:00:30Z'}");
  amend("events", R"({events: [
    {time: '2027-01-04T23:59:50.000Z', summary: 'A'}, {time: '2027-01-05T00:00:09.000Z', summary: 'C'},
    {time: null, summary: 'D'}, {time: '2027-01-05T00:00:01.000Z', summary: 'B'}]})");
  EXPECT_TRUE(
      reads("#events", "^after 00:00:09changeD00:00:09changeC00:00:01changeB2027-01-04 23:59:50changeA$"));
}

TEST_F(WatchedCluster, AStepThatTheRegionTakesByItselfHasATime) {
  run({"fleet", "drain", "s2"});
  nlohmann::json drained;
  ASSERT_TRUE(wait_until(kPatience, [&] {
    for (nlohmann::json page = get("/v1/events"); const nlohmann::json& event : page["events"]) {
      if (event.at("kind") == "server_drained") drained = event;
    }
    return !drained.is_null();
  }));
  EXPECT_TRUE(drained["time"].is_string());
}

TEST_F(PageFigures, AFullCapShowsEachServersPartOfThePool) {
  const std::array floods = {flow(0, 5), flow(1, 5), flow(2, 5)};
  sign_in("#group=acme");
  EXPECT_TRUE(holds(
      "[...document.querySelectorAll('#ingress .pool.bar')].some((bar) => bar.getAttribute('height') > 1"
      " && /slice 0 bps, from the pool [1-9]/.test(bar.textContent))"));
  EXPECT_TRUE(wait_until(
      kPatience, [&] { return testing::Value(run({"explain", "acme"}), HasSubstr("bps from the pool")); }));
}

TEST_F(PageFigures, AnAddressThatSeveralNetworksHaveNamesEachGroup) {
  run({"group", "set", "globex", "--cap", "10Mbps", "--members", "100.64.0.0/24@7"});
  run({"group", "set", "initech", "--cap", "10Mbps", "--members", "100.64.0.2@9", "2001:db8::1@7"});
  sign_in("#group=100.64.0.1");
  EXPECT_TRUE(reads("#summary", "100.64.0.1 is in acme.*100.64.0.1@7 is in globex[^@]*$"));
  EXPECT_THAT(run({"explain", "100.64.0.1"}), HasSubstr("100.64.0.1@7 is in globex"));
  browser.type_and_enter("#subject", "100.64.0.2");
  EXPECT_TRUE(reads("#missing", "100.64.0.2@7 is in globex, 100.64.0.2@9 is in initech"));
}

// 2,000 intervals whose ingress rises by 1 Mbps in each, and a far busier one that has not ended.
TEST_F(PageFigures, TheUsagePlotAndThePercentileCoverTheIntervalsThatHaveEnded) {
  constexpr std::uint64_t kBytesAtOneMbps = telemetry::kInterval * 1'000'000 / 8;
  constexpr telemetry::Second kStart = 1'798'761'600;  // 2027-01-01.
  constexpr telemetry::Second kEnded = 2000;
  telemetry::Database database(":memory:");
  telemetry::UsageBook book(database);
  wire::Statement statement;
  for (telemetry::Second index = 0; index <= kEnded; ++index) {
    statement.set_from(kStart + index * telemetry::kInterval);
    statement.set_until(statement.from() + telemetry::kInterval - (index == kEnded ? 100 : 0));
    *statement.mutable_tallies() = telemetry::to_wire(
        {{telemetry::key_of(1, Direction::kIngress),
          kBytesAtOneMbps * (index == kEnded ? 99'000 : index + 1)},
         {telemetry::key_of(1, Direction::kEgress), kBytesAtOneMbps * (index == 1000 ? 1000 : 5)}});
    book.add(0, statement);
  }
  const telemetry::UsageQuery query{.groups = {{1, "acme"}},
                                    .span = {kStart, statement.from() + telemetry::kInterval},
                                    .horizon = statement.until(),
                                    .roster = {0}};
  sign_in("#group=nobody");
  amend("usage", group_usage_json({}, {.report = report_usage(book, query, {})}));
  browser.type_and_enter("#subject", "acme");
  EXPECT_TRUE(reads("#usage", "ingress78.8 TB1.9 Gbpsegress413 GB5 Mbps"));
  EXPECT_TRUE(reads(".usage-plot", "^01 Gbps2 Gbps3 Gbps01-01 00:00"));
  const nlohmann::json mbps = browser.evaluate(R"({
    const levels = [...document.querySelectorAll('.usage-plot .grid')].map((line) => line.y1.baseVal.value);
    ['forwarded', 'offered'].map((tone) => [...document.querySelector(`.usage-plot .${tone}`).points]
      .map(({y}) => 1000 * (levels[0] - y) / (levels[0] - levels[1])));
  })");
  const std::vector<double> ingress = mbps.at(0);
  const std::vector<double> egress = mbps.at(1);
  EXPECT_TRUE(std::ranges::is_sorted(ingress));
  EXPECT_NEAR(ingress.back(), 2000, 5);
  EXPECT_NEAR(std::ranges::max(egress), 1000, 5);
  EXPECT_NEAR(std::ranges::max_element(egress) - egress.begin(), egress.size() / 2.0, 1);
}

}  // namespace
}  // namespace tidegate::monitor
