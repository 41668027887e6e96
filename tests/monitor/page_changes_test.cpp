// The API, the commands and the page agree on a period with changes, and on the state of each node.

#include "monitor/page_fixture.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;
using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

TEST_F(StatusPage, ShowsEachCapThatWasInForce) {
  const auto traffic = flow(0, 25);
  sleep_for(2s);
  run({"group", "set", "acme", "--cap", "20Mbps", "--mode", "loose", "--wait"});
  sleep_for(1s);
  run({"group", "set", "acme", "--cap", "unlimited", "--shadow", "--wait"});
  let_seconds_end();
  EXPECT_EQ(get("/v1/explain/acme")["ingress"]["caps"].size(), 3);
  const std::string printed = run({"explain", "acme"});
  sign_in("#group=acme");
  for (const char* words : {"ngress, cap 10 Mbps, then 20 Mbps, then unlimited",
                            "the mode went from strict to loose", "shadow mode was turned on"}) {
    ASSERT_THAT(printed, HasSubstr(words));
    EXPECT_TRUE(shows(words));
  }
}

TEST_F(StatusPage, NamesARemovedCeilingWithEachOfItsCaps) {
  run({"group", "set", "acme", "--cap", "100Mbps"});
  const auto traffic = flow(0, 25);
  for (const char* cap : {"10Mbps", "15Mbps"}) {
    run({"ceiling", "set", "acme", "100.64.0.1", "--cap", cap, "--wait"});
    sleep_for(1500ms);
  }
  run({"ceiling", "remove", "acme", "100.64.0.1", "--wait"});
  let_seconds_end();
  ASSERT_EQ(get("/v1/explain/acme")["ingress"]["ceilings"][0]["member"], "100.64.0.1");
  EXPECT_THAT(run({"explain", "acme"}),
              AllOf(HasSubstr("10 Mbps, then 15 Mbps, then unlimited"),
                    HasSubstr("ceiling of 100.64.0.1 went from 10 Mbps to 15 Mbps")));
  sign_in("#group=acme");
  EXPECT_TRUE(reads("#ingress .ceilings", "100.64.0.1.*10 Mbps, then 15 Mbps, then unlimited"));
}

TEST_F(StatusPage, ShowsAMovedAddressesDropsInItsOldGroupEvenOnceThatIsDeleted) {
  run({"group", "set", "globex", "--cap", "100Mbps", "--members", "100.64.1.1"});
  const auto traffic = flow(0, 20);
  sleep_for(3s);
  run({"member", "move", "globex", "100.64.0.1", "--wait"});
  ASSERT_THAT(
      run({"explain", "100.64.0.1"}),
      AllOf(HasSubstr("In acme: Dropped"), ContainsRegex(":[0-9]+  100.64.0.1 moved from acme to globex")));
  run({"group", "delete", "acme", "--wait"});
  let_seconds_end();
  json answer = get("/v1/explain/100.64.0.1");
  EXPECT_THAT(answer["ingress"]["summary"].dump(), Not(HasSubstr("Nothing was dropped")));
  EXPECT_EQ(answer["elsewhere"][0]["ingress"]["cause"], "over_cap") << answer;
  EXPECT_EQ(answer["elsewhere"][0]["ingress"]["cap"], 10'000'000);
  sign_in("#group=100.64.0.1");
  EXPECT_TRUE(reads("#summary", R"(In acme: Dropped.*:\d\d100.64.0.1 moved from acme to globex)"));
  EXPECT_TRUE(reads("#ingress .stay", "of acme .since deleted.*cap 10 Mbps.*100.64.0.1"));
}

TEST_F(StatusPage, ACordonedServerIsNotGreen) {
  run({"fleet", "cordon", "s1"});
  sign_in();
  ASSERT_TRUE(reads("#fleet .cordoned", "^s1 cordoned"));
  EXPECT_EQ(get("/v1/overview")["servers"][1]["cordoned"], true);
  fault({"kill", "s1"});
  EXPECT_TRUE(reads("#fleet .bad", "^s1 cordoned"));
}

TEST_F(StatusPage, AReplicaThatIsCutOffCallsTheOtherNodesUnknown) {
  sign_in();
  fault({"partition", "a0"});
  ASSERT_TRUE(reads("#serving", "^unknown"));
  EXPECT_TRUE(reads("#serving-note", "no leader"));
  EXPECT_TRUE(
      holds("!/not serving/.test(document.body.innerText) && !document.querySelector('#fleet .bad')"));
  EXPECT_EQ(get("/v1/overview")["allocators"][1]["state"], "unknown");
  json status = get("/v1/status");
  EXPECT_EQ(status["servers"][0]["lease"], "unknown");
  EXPECT_EQ(status["allocators"][1]["health_known"], false);
}

TEST_F(StatusPage, ANodeThatOnlyThisReplicaMissesIsUnknownUntilAllMissIt) {
  const std::size_t self = (cluster->leader()->index + 1) % 3;
  const std::string other = "a" + std::to_string((self + 1) % 3);
  sign_in("", self);
  fault({"partition", "a" + std::to_string(self), other + " s1"});
  ASSERT_TRUE(reads("#serving", "^unknown"));
  EXPECT_TRUE(reads("#leased", "^unknown"));
  fault({"kill", other + " s1"});
  EXPECT_TRUE(reads("#serving", "^2 of 3"));
  EXPECT_TRUE(reads("#leased", "^2 of 3"));
}

}  // namespace
}  // namespace tidegate::monitor
