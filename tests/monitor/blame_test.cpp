// Whom `explain` blames, against what was really sent.

#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;
using testing::HasSubstr;

using Blame = WatchedCluster;

TEST_F(Blame, ASenderIsToldOfItsLossAtAnotherGroupsCapAndTheRegionCountsEachPacketOnce) {
  run({"group", "set", "sender", "--cap", "40Mbps", "--members", "100.64.1.2", "--wait"});
  json region;
  {
    const Flow traffic(server(0).data, Rate{20'000'000}, kMember, Address::ipv4(0x64400102));
    sleep_for(3s);
    ASSERT_TRUE(wait_until(kPatience, [&] {
      region = get("/v1/overview");
      return region["busiest"].size() == 2;
    }));
  }
  let_seconds_end();
  json ingress = get("/v1/explain/acme")["ingress"];
  json answer = get("/v1/explain/sender");
  json& egress = answer["egress"];
  ASSERT_GT(ingress["dropped"]["bytes"], 1'000'000);
  EXPECT_EQ(egress["dropped"]["bytes"], ingress["dropped"]["bytes"]);
  EXPECT_EQ(egress["offered"]["bytes"], ingress["offered"]["bytes"]);
  EXPECT_EQ(egress["cause"], "other_cap");
  EXPECT_EQ(egress["other_groups"], json::array({"acme"}));
  EXPECT_THAT(run({"explain", "sender"}),
              HasSubstr("a cap of acme, at the packets' other end, refused them"));

  const json receiver = *std::ranges::find(region["busiest"], "acme", [](json cap) { return cap["group"]; });
  EXPECT_EQ(region["forwarded_bps"], receiver["forwarded_bps"]);
  EXPECT_EQ(region["offered_bps"], receiver["offered_bps"]);
}

TEST_F(Blame, APausedServersFullSocketIsTheProvidersLossAtTheRateThatWasSent) {
  run({"group", "set", "acme", "--cap", "200Mbps", "--wait"});
  {
    const auto traffic = flow(0, 40);
    sleep_for(2s);
    fault({"pause", "s0"});
    sleep_for(6s);
    fault({"resume", "s0"});
    sleep_for(3s);
  }
  json ingress = get("/v1/explain/acme")["ingress"];
  EXPECT_GT(ingress["dropped_bytes_by_cause"]["full_socket"], 0) << ingress;
  EXPECT_EQ(ingress["dropped_bytes_by_cause"]["over_cap"], 0) << ingress;
  EXPECT_LT(ingress["offered"]["peak_bps"], 60'000'000) << ingress;
  EXPECT_LT(ingress["dropped"]["peak_bps"], 60'000'000) << ingress;
}

// Of three servers, one passes a third of the ceiling. So it has room for 6.7 of the 16.7 Mbps that are
// dropped.
TEST_F(Blame, WithoutAMajorityOnlyWhatACeilingHadRoomForIsBelowTheCap) {
  ASSERT_TRUE(set_cap(Rate{100'000'000}));
  run({"ceiling", "set", "acme", "100.64.0.1", "--cap", "10Mbps", "--wait"});
  fault({"kill", "a1 a2"});
  const auto traffic = flow(0, 20);
  sleep_for(5s);
  json ingress = get("/v1/explain/acme", {{"window", "2"}})["ingress"];
  ASSERT_GT(ingress["dropped"]["mean_bps"], 10'000'000);
  EXPECT_THAT(ingress["dropped_below_cap"]["mean_bps"].get<int>(),
              testing::AllOf(testing::Gt(3'000'000), testing::Lt(10'000'000)));
  EXPECT_EQ(ingress["ceilings"][0]["dropped_bytes"], ingress["dropped_bytes_by_cause"]["over_ceiling"]);
  EXPECT_LT(get("/v1/overview")["dropped_below_cap_bps"], 10'000'000);
}

TEST_F(Blame, WithoutAMajorityASenderLosesByTheProvidersFaultWhatTheOtherEndDoes) {
  run({"group", "set", "sender", "--cap", "400Mbps", "--members", "100.64.1.2", "--wait"});
  fault({"kill", "a1 a2"});
  const Flow traffic(server(0).data, Rate{7'000'000}, kMember, Address::ipv4(0x64400102));
  json egress;
  EXPECT_TRUE(wait_until(kPatience, [&] {
    egress = get("/v1/explain/sender", {{"window", "2"}})["egress"];
    return egress["cause"] == "no_lease" &&
           testing::Value(egress["summary"].dump(), HasSubstr("s0 had no lease"));
  })) << egress;
}

}  // namespace
}  // namespace tidegate::monitor
