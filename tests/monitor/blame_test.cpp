// Whom `explain` blames, against what was really sent.

#include "monitor/watched_cluster.h"
#include "support/known_issue.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;

using Blame = WatchedCluster;

TEST_F(Blame, KnownIssueASenderIsToldOfItsLossAtAnotherGroupsCap) {
  run({"group", "set", "sender", "--cap", "40Mbps", "--members", "100.64.1.2", "--wait"});
  {
    const Flow traffic(server(0).data, Rate{20'000'000}, kMember, Address::ipv4(0x64400102));
    sleep_for(3s);
  }
  let_seconds_end();
  ASSERT_GT(get("/v1/explain/acme")["ingress"]["dropped"]["bytes"], 1'000'000);
  json egress = get("/v1/explain/sender")["egress"];
  ASSERT_GT(egress["forwarded"]["bytes"], 0);
  known_issue::fails("explain-blames-wrongly", [&] { EXPECT_GT(egress["dropped"]["bytes"], 0); });
}

// Of three servers, one passes a third of the ceiling. So it has room for 6.7 of the 16.7 Mbps that are
// dropped.
TEST_F(Blame, KnownIssueWithoutAMajorityOnlyWhatACeilingHadRoomForIsBelowTheCap) {
  ASSERT_TRUE(set_cap(Rate{100'000'000}));
  run({"ceiling", "set", "acme", "100.64.0.1", "--cap", "10Mbps", "--wait"});
  fault({"kill", "a1 a2"});
  const auto traffic = flow(0, 20);
  sleep_for(5s);
  json ingress = get("/v1/explain/acme", {{"window", "2"}})["ingress"];
  ASSERT_GT(ingress["dropped"]["mean_bps"], 10'000'000);
  known_issue::fails("explain-blames-wrongly",
                     [&] { EXPECT_LT(ingress["dropped_below_cap"]["mean_bps"], 10'000'000); });
}

}  // namespace
}  // namespace tidegate::monitor
