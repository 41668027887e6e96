// What an operator looks for on the status page: who is losing, which server is busy, and what has happened.

#include <deque>

#include "monitor/page_fixture.h"

namespace tidegate::monitor {
namespace {

TEST_F(StatusPage, ASmallGroupThatLosesAFifthStandsOutBesideLargerOnes) {
  std::vector<GroupDefinition> large;
  for (std::uint32_t index = 0; index < 22; ++index) {
    large.push_back(group_with_cap(Rate{1'000'000'000}));
    large.back().name = "large" + std::to_string(index);
    large.back().members = {Prefix::single(Address::ipv4(0x64400100 + index))};
  }
  ASSERT_TRUE(api->load_groups(large).ok());
  run({"fleet", "limits", "--min-cap", "1Mbps"});
  ASSERT_TRUE(set_cap(Rate{1'000'000}));
  const Flow small(server(0).data, Rate{1'250'000});
  std::deque<Flow> flows;
  for (std::size_t index = 0; index < large.size(); index += 2)
    flows.emplace_back(server(1).data, Rate{2'000'000}, large[index].members[0].base,
                       large[index + 1].members[0].base);
  sign_in("#group=large0");
  EXPECT_TRUE(holds(
      R"(/acmeingress[12]\d%.*cap of 1 Mbps/.test(losing.textContent) && !/acme/.test(busiest.textContent))"));
  EXPECT_TRUE(reads(R"(.zones [data-load="10"])", R"(^s1[\d.]+ Mbps)"));
  EXPECT_TRUE(reads(".zones", "s20 bps"));
}

TEST_F(StatusPage, AClickOnAnEventShowsItsMoment) {
  const auto flood = flow(0, 20);
  sign_in();
  ASSERT_TRUE(reads("#events", "cap fullacme ingress is offered"));
  browser.evaluate("document.querySelector('#events [data-at]').click()");
  EXPECT_TRUE(holds("/group=acme/.test(location.hash) && /at=/.test(location.hash)"));
}

TEST_F(StatusPage, ShowsUsageAndTheRateOfACeilingThatDropsNothing) {
  run({"ceiling", "set", "acme", "100.64.0.1", "--cap", "10Mbps", "--wait"});
  const auto traffic = flow(0, 2);
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/usage/acme")["ingress"]["bytes"] > 1000; }));
  sign_in("#group=acme");
  EXPECT_TRUE(reads("#ingress .ceilings", R"(100.64.0.1 \(10 Mbps\)[\d.]+ [kM]bps[\d.]+ [kM]bps)"));
  EXPECT_TRUE(reads("#usage", R"(ingress[\d.]+ [kM]B.*egress0 B)"));

  browser.type_and_enter("#at", browser.evaluate("source.textContent.split(' at ')[1]"));
  EXPECT_TRUE(holds(R"(/^\d{4}-.*Z$/.test(new URLSearchParams(location.hash.slice(1)).get('at')))"));
}

TEST_F(StatusPage, AThousandServersFitOneScreenAndTextStaysText) {
  browser.resize(1360, 900);
  sign_in();
  browser.evaluate(R"(
    const real = fetch;
    const markup = "<b id=planted>";
    window.fetch = async (path, options) => {
      const answer = await (await real(path, options)).json();
      for (const event of answer.events ?? []) Object.assign(event, {group: markup, actor: markup, summary: markup});
      answer.servers &&= Array.from({length: 1000}, (_, index) => ({...answer.servers[0], id: `s${index}`,
        zone: markup + index % 3, state: index == 700 ? "silent" : "leased", counted: true, forwarded_bps: 1e6 * index}));
      return Response.json({...answer, even_shares: false, upgrade: "ready", outage_policy: "even-shares"});
    })");
  EXPECT_TRUE(reads(".zones .bad", "^s700$"));
  EXPECT_TRUE(reads(".zones", "Zone <b id=planted>1 332 of 333 leased.*Busiest: s999 999 Mbps"));
  EXPECT_TRUE(reads("#events", "by <b id=planted>"));
  EXPECT_TRUE(reads("#notices", "ready to finish.*policy is even-shares"));
  EXPECT_TRUE(reads(".allocators", R"(\d%)"));
  EXPECT_TRUE(holds("fleet.offsetHeight < 500 && !document.getElementById('planted')"));
}

class ThreeZones : public WatchedCluster {
 protected:
  ThreeZones() {
    zones = 3;
    tolerated_dead = "zone";
  }
};

TEST_F(ThreeZones, StatusShowsTheRemovalOfZonesWhileADeadServerHoldsItUp) {
  EXPECT_THAT(run({"status"}), testing::Not(testing::HasSubstr("being removed")));
  fault({"kill", "s2"});
  ASSERT_TRUE(api->call({.method = "PATCH", .path = "/v1/limits", .body = R"({"tolerated_dead": 1})"}).ok());
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return testing::Value(run({"status"}),
                          testing::ContainsRegex("limits are changing.*Zone .*: being removed"));
  }));
}

TEST_F(ThreeZones, StatusSaysWhenNoFurtherZoneMayDie) {
  const auto warns = testing::HasSubstr("no longer tolerates a dead zone");
  EXPECT_THAT(run({"status"}), testing::Not(warns));
  run({"fleet", "drain", "s2"});
  EXPECT_TRUE(
      wait_until(kPatience, [&] { return testing::Value(get("/v1/status")["problems"].dump(), warns); }));
  run({"fleet", "limits", "--tolerated-dead", "0"});
  EXPECT_TRUE(wait_until(kPatience, [&] { return !testing::Value(run({"status"}), warns); }));
}

}  // namespace
}  // namespace tidegate::monitor
