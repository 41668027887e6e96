#include "monitor/page_fixture.h"

namespace tidegate::monitor {
namespace {

using std::this_thread::sleep_for;

constexpr Address kNeighbour = Address::ipv4(0x64400102);

TEST_F(StatusPage, NeedsATokenAndThenFollowsTheRegion) {
  const std::array flows = {flow(0, 10), flow(1, 10)};
  browser.open(cluster->manifest().allocators[0].admin);
  ASSERT_TRUE(shows("Sign in"));
  browser.type_and_enter("#token", "wrong");
  ASSERT_TRUE(shows("not known"));
  EXPECT_EQ(browser.evaluate("document.body.textContent.includes('acme')"), false);

  browser.type_and_enter("#token", cluster->manifest().token);
  ASSERT_TRUE(shows("Healthy"));
  EXPECT_TRUE(shows("more than its cap"));
  EXPECT_TRUE(holds("document.querySelector('#busiest button').textContent == 'acme'"));
  EXPECT_TRUE(holds("document.querySelector('#ingress .rate-plot .cap-label').textContent == 'cap 10 Mbps'"));
  EXPECT_TRUE(holds("document.querySelectorAll('#ingress .slice-plot .slice').length == 2"));
  browser.evaluate(
      "window.curve = () => document.querySelector('.curve').getAttribute('points'); window.old = curve()");
  EXPECT_TRUE(holds("curve() != old"));

  ASSERT_TRUE(api->edit_group("acme", {.shadow = true}).ok());
  EXPECT_TRUE(holds(
      "['#busiest', '#group-name'].every((id) => document.querySelector(id).innerText.includes('shadow'))"));

  fault({"kill", "s1"});
  EXPECT_TRUE(shows("1 server without a lease"));
  EXPECT_TRUE(shows("Data is missing from s1"));

  browser.type_and_enter("#subject", "<b id=planted>x</b>");
  EXPECT_TRUE(shows("<b id=planted>"));
  EXPECT_EQ(browser.evaluate("document.getElementById('planted') == null"), true);

  EXPECT_EQ(
      browser.evaluate("performance.getEntriesByType('resource').every((r) => r.name.startsWith(origin))"),
      true);
  fault({"kill", "a0"});
  EXPECT_TRUE(shows("does not answer"));
}

TEST_F(StatusPage, ShowsASuspensionAndABoostBesideThePlan) {
  ASSERT_TRUE(api->write_state("PUT", "acme", "boost", R"({"ingress_cap": "2Gbps", "for": "1h"})").ok());
  ASSERT_TRUE(api->write_state("PUT", "acme", "suspension", "").ok());
  sign_in();
  browser.type_and_enter("#subject", "acme");
  EXPECT_TRUE(reads("#group-name", "suspended.*boosted"));
  EXPECT_TRUE(
      reads("#summary",
            "It is now boosted to ingress_cap 2Gbps until .*; suspended. Its plan has ingress 10 Mbps"));
  EXPECT_TRUE(reads("#events", "suspended.*boosted to"));
}

TEST_F(StatusPage, AGroupsTokenShowsThatGroupAloneWithItsQuotaAndMinimums) {
  const auto traffic = flow(0, 5);
  ASSERT_TRUE(api->put_group({.name = "rival", .limits = {.caps = {kBlocked, kBlocked}}}).ok());
  ASSERT_TRUE(api->edit_group("acme", {.set_minimums = {{Prefix::single(kMember), {Rate{2'000'000}}}},
                                       .quota = 1'000,
                                       .over_quota = kBlocked})
                  .ok());
  const auto made = api->call({.method = "POST", .path = "/v1/groups/acme/tokens"});
  browser.open(cluster->manifest().allocators[0].admin);
  ASSERT_TRUE(shows("Sign in"));
  browser.type_and_enter("#token", nlohmann::json::parse(made.value().body).at("token"));
  EXPECT_TRUE(reads("#group-name", "acme.*over quota"));
  EXPECT_TRUE(reads("#usage", "is used of a quota of 1 kB. The cap is now blocked until"));
  EXPECT_TRUE(reads("#minimums", "100.64.0.12 Mbps–.*set the minimum of 100.64.0.1"));
  EXPECT_TRUE(reads("#events", "has used 100% of its quota"));
  EXPECT_TRUE(holds(R"(!/rival|Fleet|\b[as]\d\b/.test(document.body.innerText))"));
  EXPECT_TRUE(holds("performance.getEntriesByName(origin + '/v1/events?last=0').length > 2"));
  ASSERT_TRUE(api->write_state("DELETE", "acme", "tokens", "").ok());
  EXPECT_TRUE(shows("not known"));
}

TEST_F(StatusPage, ListsFullGroupsPagesThroughEventsAndKeepsWhatWasTyped) {
  const auto traffic = flow(0, 20);
  for (std::uint64_t i = 1; i <= 60; ++i)
    ASSERT_TRUE(api->edit_group("acme", {.egress_cap = Rate{10'000'000 + i}}).ok());
  sign_in();
  EXPECT_TRUE(reads("#full-list", "acmeingress10 Mbps"));
  EXPECT_TRUE(
      holds("!document.querySelector('#older-events').disabled && !events.innerText.includes('created')"));
  browser.evaluate("document.querySelector('#older-events').click()");
  EXPECT_TRUE(reads("#events", "created"));
  browser.evaluate(
      "at.value = '3s ago'; subject.value = '100.64.0.1'; window.window_ = document.querySelector('#window');"
      "window_.value = '300'; window_.dispatchEvent(new Event('change'))");
  EXPECT_TRUE(
      holds("/group=100.64.0.1/.test(location.hash) && /window=300/.test(location.hash) && at.value != ''"));
}

TEST_F(StatusPage, ALookUpShowsALossInEitherDirectionWithItsPeriodAndTalkers) {
  const Flow leaving(server(0).data, Rate{15'000'000}, kOutsider, kMember);
  const auto arriving = flow(1, 1);
  sign_in();
  browser.type_and_enter("#subject", "100.64.0.1:443");
  EXPECT_TRUE(reads("#summary",
                    R"(100.64.0.1 is in acme. From .*\d to .*\d UTC:Ingress: .*Egress: Dropped .*its cap)"));
  EXPECT_TRUE(reads("#egress .rates", R"(offered.*Mbps.*dropped.*Mbps.*added delay.* ms)"));
  EXPECT_TRUE(reads("#egress .talkers", "100.64.0.1.*Mbps"));
  EXPECT_TRUE(reads("#ingress .talkers", "100.64.0.1"));
}

TEST_F(StatusPage, WarnsOfAServerWhoseSocketOverflowsAndCountsTheLoss) {
  ASSERT_TRUE(set_cap(Rate{10'000'000'000}));
  sign_in();
  const auto flood = flow(0, 400);
  const std::jthread pauser([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      fault({"pause", "s0"});
      sleep_for(200ms);
      fault({"resume", "s0"});
      sleep_for(300ms);
    }
  });
  EXPECT_TRUE(reads("#problems", "full data socket.*s0"));
  EXPECT_TRUE(holds("document.querySelector('#verdict').classList.contains('warn')"));
  EXPECT_TRUE(reads("#below", "Mbps"));
}

TEST_F(StatusPage, WithoutAMajorityOnlyWhatTheCapHadRoomForIsBelowIt) {
  const auto traffic = flow(0, 40);
  sign_in();
  fault({"kill", "a1 a2"});
  EXPECT_TRUE(reads("#problems", "unknown, as they are not heard by a0: a1 a2"));
  // A third of the cap passes, and the cap has room for two thirds more.
  EXPECT_TRUE(
      holds("/^[67](\\.\\d+)? Mbps and (29|30)(\\.\\d)? Mbps over caps/.test("
            "['below', 'below-note'].map((id) => document.getElementById(id).textContent).join(' '))"));
  EXPECT_TRUE(reads("#losing .bad ~ .quiet", R"(^1\d% provider: no lease; 7\d% cap of 10 Mbps)"));
  EXPECT_TRUE(reads("#summary", "provider.s fault"));
  EXPECT_TRUE(reads("#missing", "^$"));
}

TEST_F(StatusPage, MarksWhatADeadServerCarriedAsIncomplete) {
  const std::array flows = {flow(0, 2), flow(1, 2), flow(2, 2)};
  sign_in();
  ASSERT_TRUE(reads("#ingress .rates", "Mbps"));
  fault({"kill", "s1"});
  EXPECT_TRUE(reads("#ingress .rate-plot .lacking-label", "incomplete"));
  EXPECT_TRUE(reads("#ingress .rates", "offered≥"));
  EXPECT_TRUE(reads("#summary", "leaves out servers"));
  EXPECT_TRUE(reads("#problems", "without a lease: s1"));
}

TEST_F(StatusPage, ItsOwnDeadReplicaIsNamedAndNoOldFigureStays) {
  const auto traffic = flow(0, 2);
  sign_in();
  ASSERT_TRUE(reads("#ingress .rates", "Mbps"));
  fault({"kill", "a0"});
  browser.type_and_enter("#subject", "100.64.1.2");
  EXPECT_TRUE(reads("#verdict", "^a0 does not answer"));
  EXPECT_TRUE(holds("!/acme|bps/.test(document.body.innerText) && !document.querySelector('#fleet .good')"));
  EXPECT_EQ(browser.evaluate("[...document.querySelectorAll('#problems a')].map((link) => link.href)"),
            nlohmann::json({cluster->manifest().allocators[1].admin + "/#group=100.64.1.2",
                            cluster->manifest().allocators[2].admin + "/#group=100.64.1.2"}));
  fault({"start", "a0"});
  EXPECT_TRUE(shows("100.64.1.2 is in no group"));
}

TEST_F(StatusPage, TheCapsLabelIsThePresentOneEvenAfterTheTrafficHasEnded) {
  {
    const auto traffic = flow(0, 2);
    sign_in();
    ASSERT_TRUE(reads(".cap-label", "^cap 10 Mbps"));
    ASSERT_TRUE(set_cap(Rate{20'000'000}));
    EXPECT_TRUE(reads(".cap-label", "^cap 20 Mbps"));
  }
  let_seconds_end();
  ASSERT_TRUE(set_cap(Rate{30'000'000}));
  EXPECT_TRUE(reads(".cap-label", "^cap 30 Mbps"));
}

TEST_F(StatusPage, ATokenWithACurlyQuoteIsAWrongToken) {
  browser.open(cluster->manifest().allocators[0].admin);
  ASSERT_TRUE(shows("Sign in"));
  browser.type_and_enter("#token", "“" + cluster->manifest().token + "”");
  EXPECT_TRUE(shows("not known"));
  browser.evaluate("sessionStorage.token = '“'; window.reloading = true; location.reload()");
  EXPECT_TRUE(holds(
      "!window.reloading && document.body.innerText.includes('not known') && !token.closest('[hidden]')"));
}

TEST_F(StatusPage, LooksBackToATimeThatGoesIntoTheLink) {
  {
    const auto traffic = flow(0, 20);
    sleep_for(3s);
  }
  const std::string then = get("/v1/overview")["at"];
  sleep_for(6s);
  sign_in("#group=acme&window=4");
  ASSERT_TRUE(reads("#summary", "Ingress: No traffic"));
  browser.type_and_enter("#at", then);
  EXPECT_TRUE(reads("#summary", "Ingress: Dropped"));
  browser.evaluate("window.reloading = true; location.reload()");
  EXPECT_TRUE(holds("!window.reloading && /Ingress: Dropped/.test(summary.textContent)"));

  browser.click("#now");
  EXPECT_TRUE(reads("#summary", "Ingress: No traffic"));
  for (const bool typed : {true, false}) {
    EXPECT_EQ(browser.evaluate("location.hash"), "#window=4&group=acme");
    typed ? browser.type_and_enter("#at", "5s") : browser.click("#earlier");
    EXPECT_TRUE(holds(R"(/^\d{4}-.*Z$/.test(new URLSearchParams(location.hash.slice(1)).get('at')))"));
    browser.click("#now");
  }
}

TEST_F(StatusPage, ARefreshEatsNoClickOrFocusAndBackLeaves) {
  add_neighbour();
  const auto traffic = flow(0, 4);
  auto other = std::make_unique<Flow>(server(1).data, Rate{1'000'000}, kNeighbour);
  sign_in("#group=acme");
  ASSERT_TRUE(reads("#busiest", "acme.*globex"));
  const nlohmann::json history = browser.evaluate("history.length");

  // The two rows change places while the button is down.
  other = std::make_unique<Flow>(server(1).data, Rate{8'000'000}, kNeighbour);
  browser.click("#busiest [data-subject=globex]", 4s);
  EXPECT_TRUE(reads("#group-name", "^globex"));
  ASSERT_TRUE(reads("#busiest", "globex.*acme"));
  browser.evaluate("document.querySelector('#busiest [data-subject=acme]').focus()");
  other = std::make_unique<Flow>(server(1).data, Rate{1'000'000}, kNeighbour);
  ASSERT_TRUE(reads("#busiest", "acme.*globex"));
  EXPECT_EQ(browser.evaluate("document.activeElement.textContent"), "acme");

  browser.type_and_enter("#subject", "100.64.0.0/28");
  EXPECT_TRUE(reads("#group-name", "^acme"));
  EXPECT_EQ(browser.evaluate("history.length"), history);
}

TEST_F(StatusPage, ShowsTheTrafficOfAnUnlimitedDirection) {
  ASSERT_TRUE(set_cap(kUnlimited));
  const auto traffic = flow(0, 2);
  sign_in();
  EXPECT_TRUE(reads("#busiest", "acme.*unlimited.*Mbps"));
  // The period may reach back to the cap that the group was made with.
  EXPECT_TRUE(reads("#ingress h3", "^Ingress, cap (10 Mbps, then )?unlimited$"));
  EXPECT_TRUE(reads("#ingress .rates", "forwarded.*Mbps"));
  EXPECT_TRUE(reads("#ingress .talkers", "100.64.0.1"));
  EXPECT_TRUE(reads("#summary", "Ingress: Nothing was dropped"));
  EXPECT_EQ(browser.evaluate("/NaN|undefined|Infinity/.test(ingress.innerHTML + busiest.innerHTML)"), false);
}

TEST_F(StatusPage, DrawsDelayAndCeilings) {
  const auto traffic = flow(0, 2);
  sign_in();
  ASSERT_TRUE(reads("#ingress .rates", "Mbps"));
  browser.evaluate(R"(
    const real = fetch;
    window.fetch = async (path, options) => {
      const answer = await (await real(path, options)).json();
      if (!answer.ingress) return Response.json(answer);
      const each = (value) => Array(answer.seconds).fill(value);
      Object.assign(answer.ingress, {
        delay: {mean_ms: 4.25, longest_ms: 80, each_second_mean_ms: each(4.25), each_second_longest_ms: each(80)},
        ceilings: [{member: "100.64.0.0/30", dropped_bytes: 9, dropped_bps: 3e6}]});
      return Response.json(answer);
    })");
  EXPECT_TRUE(reads("#ingress .rates", "added delay4.3 ms80 ms"));
  EXPECT_TRUE(reads("#ingress .delay-plot", "50 ms"));
  EXPECT_TRUE(reads("#ingress .ceilings", "100.64.0.0.303 Mbps"));
  EXPECT_EQ(browser.evaluate("/NaN|undefined/.test(ingress.innerHTML)"), false);
}

TEST_F(StatusPage, FitsAPhone) {
  GroupDefinition group = group_with_cap(Rate{10'000'000});
  group.name = std::string(128, 'w');
  group.members = {parse_prefix("2001:db8::/32").value()};
  ASSERT_TRUE(api->put_group(group).ok());
  const Flow traffic(server(0).data, Rate{20'000'000},
                     parse_address("2001:db8:1111:2222:3333:4444:5555:6666").value(),
                     parse_address("2001:db9::1").value());
  browser.resize(360, 740);
  sign_in();
  ASSERT_TRUE(reads("#ingress .talkers", "2001:db8"));
  EXPECT_TRUE(holds("document.documentElement.scrollWidth <= document.documentElement.clientWidth"));
  EXPECT_TRUE(holds("document.querySelector('.cap-label').getBoundingClientRect().height >= 10"));
}

}  // namespace
}  // namespace tidegate::monitor
