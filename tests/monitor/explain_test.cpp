#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;
using testing::AllOf;
using testing::HasSubstr;

class Explain : public WatchedCluster {
 protected:
  json ingress(std::size_t replica = 0) { return get("/v1/explain/acme", {}, replica).at("ingress"); }
};

TEST_F(Explain, AGroupOverItsCapOnEveryReplicaAndByAddress) {
  {
    const std::array flows = {flow(0, 10), flow(1, 10)};
    sleep_for(4s);
  }
  let_seconds_end();
  for (std::size_t replica = 0; replica < 3; ++replica) {
    const json answer = ingress(replica);
    EXPECT_EQ(answer["cause"], "over_cap");
    EXPECT_EQ(answer["cap"], 10'000'000);
    EXPECT_EQ(answer["forwarded"]["bytes"], sunk_bytes.load());
    EXPECT_EQ(answer["servers"].size(), 2);
    EXPECT_LT(answer["dropped_below_cap"]["bytes"].get<double>(),
              0.2 * answer["dropped"]["bytes"].get<double>());
  }
  EXPECT_THAT(run({"explain", "100.64.0.1"}),
              AllOf(HasSubstr("100.64.0.1 is in acme"), HasSubstr("more than its cap"), HasSubstr("leased")));
  EXPECT_EQ(json::parse(run({"explain", "acme", "--at", "4s", "--window", "1s", "--json"}))["seconds"], 1);
  EXPECT_EQ(get("/v1/overview")["servers_heard"], 3);
}

TEST_F(Explain, AShareStrandedOnASilentServerWhoseDataIsMissing) {
  // A light flow holds a slice however it is paced. One that nearly fills the cap may be served by the pool.
  auto traffic = flow(0, 2);
  sleep_for(2s);
  fault({"pause", "s0"});
  traffic = flow(1, 9);
  sleep_for(2s);
  let_seconds_end();
  const json answer = get("/v1/explain/acme", {}, (cluster->leader()->index + 1) % 3);
  EXPECT_EQ(answer["ingress"]["cause"], "stranded_share") << answer;
  EXPECT_EQ(answer["ingress"]["stranded_on"], json({"s0"}));
  EXPECT_THAT(run({"explain", "acme"}), AllOf(HasSubstr("stranded on s0"), HasSubstr("did not answer")));
}

TEST_F(Explain, AServerThatHadNoLease) {
  const auto traffic = flow(2, 2);
  fault({"partition", "s2"});
  sleep_for(3s);
  fault({"heal"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  const json answer = ingress();
  EXPECT_EQ(answer["cause"], "no_lease");
  EXPECT_GE(answer["servers"][0]["seconds_without_lease"], 2);
  EXPECT_EQ(answer["dropped_below_cap"]["bytes"], answer["dropped"]["bytes"]);
}

TEST_F(Explain, WithoutAMajority) {
  const auto traffic = flow(0, 8);
  fault({"kill", "a1 a2"});
  sleep_for(4s);
  EXPECT_EQ(ingress()["cause"], "no_lease");
  EXPECT_EQ(ingress()["servers"][0]["lease"], "headless");
}

TEST_F(Explain, AReplicaThatHasNotCaughtUpDeniesNoGroup) {
  fault({"kill", "a2"});
  run({"group", "set", "late", "--cap", "10Mbps"});
  fault({"kill", "a0 a1"});
  fault({"start", "a2"});
  for (int i = 0; i < 100 && !get("/v1/rates", {}, 2).contains("groups"); ++i) sleep_for(100ms);
  EXPECT_THAT(get("/v1/explain/late", {}, 2).dump(), HasSubstr("yet to catch up"));
}

TEST_F(Explain, AFullSocket) {
  ASSERT_TRUE(set_cap(Rate{10'000'000'000}));
  fault({"pause", "s0"});
  {
    const auto flood = flow(0, 400);
    sleep_for(2s);
  }
  fault({"resume", "s0"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  json answer = ingress();
  EXPECT_GT(answer["dropped_bytes_by_cause"]["full_socket"], 0) << answer;
  EXPECT_GT(answer["servers"][0]["socket_dropped_packets"], 0);
}

TEST_F(Explain, ShadowModeForwardsAllAndPredictsTheDropsWithinTwoPercent) {
  const auto loss_under = [&](bool shadow) {
    EXPECT_TRUE(
        cluster->wait_until_settled(api->edit_group("acme", {.shadow = shadow}).value(), kPatience).ok());
    const std::uint64_t sunk_before = sunk_bytes;
    {
      const std::array flows = {flow(0, 14), flow(1, 5), flow(2, 1)};
      sleep_for(6s);
    }
    let_seconds_end();
    const json answer = get("/v1/explain/acme", {{"window", "8"}})["ingress"];
    const double offered = answer["offered"]["bytes"];
    const double dropped = answer["dropped"]["bytes"];
    EXPECT_EQ(sunk_bytes - sunk_before, shadow ? offered : offered - dropped);
    sleep_for(2s);
    return dropped / offered;
  };
  const double predicted = loss_under(true);
  EXPECT_THAT(run({"explain", "acme"}), AllOf(HasSubstr("SHADOW"), HasSubstr("would have dropped")));
  EXPECT_THAT(run({"usage"}), HasSubstr("SHADOW"));
  const double enforced = loss_under(false);
  EXPECT_EQ(get("/v1/usage/acme")["shadow"], false);
  EXPECT_NEAR(predicted, enforced, 0.02 * enforced);
  RecordProperty("predicted", std::to_string(predicted));
  RecordProperty("enforced", std::to_string(enforced));
}

TEST_F(Explain, AnAddressStandsForTheGroupThatItWasInThen) {
  {
    const auto traffic = flow(0, 5);
    sleep_for(3s);
  }
  const std::string then = get("/v1/overview")["at"];
  sleep_for(1s);
  fault({"kill", "a2"});
  GroupDefinition globex = group_with_cap(Rate{10'000'000});
  globex.name = "globex";
  globex.members.push_back(parse_prefix("100.64.1.0/24").value());
  ASSERT_TRUE(api->delete_group("acme").ok());
  version = api->put_group(globex).value();
  fault({"start", "a2"});
  ASSERT_TRUE(settles());
  let_seconds_end();

  for (std::size_t replica = 0; replica < 3; ++replica) {
    json answer = get("/v1/explain/100.64.0.1", {{"at", then}}, replica);
    EXPECT_EQ(answer["group"], "acme") << answer;
    EXPECT_EQ(answer["ingress"]["forwarded"]["bytes"], sunk_bytes.load());
  }
  EXPECT_THAT(run({"explain", "100.64.0.1", "--at", then}),
              HasSubstr("was then in acme (strict, since deleted)"));
  EXPECT_EQ(get("/v1/explain/acme", {{"at", then}})["ingress"]["forwarded"]["bytes"], sunk_bytes.load());
  EXPECT_THAT(run({"explain", "100.64.0.1"}), HasSubstr("is in globex"));
  EXPECT_THAT(run({"explain", "100.64.1.7", "--at", then, "--window", "1s"}, 1),
              HasSubstr("was in no group then"));
}

TEST_F(Explain, TakesAPortOrAPrefix) {
  GroupDefinition globex = group_with_cap(Rate{10'000'000});
  globex.name = "globex";
  globex.members = {parse_prefix("100.64.1.0/24").value(), parse_prefix("2001:db8::/64").value()};
  ASSERT_TRUE(cluster->wait_until_settled(api->put_group(globex).value(), kPatience).ok());
  for (const char* subject : {"100.64.1.9:443", "100.64.1.128/25", "[2001:db8::1]:443", "2001:db8::1:443"}) {
    EXPECT_THAT(run({"explain", subject}), HasSubstr("is in globex")) << subject;
  }
  EXPECT_THAT(run({"explain", "2001:db8::/32"}), HasSubstr("is partly in globex"));
  EXPECT_THAT(run({"explain", "100.64.0.0/16"}, 2), HasSubstr("several groups, among them acme and globex"));
  EXPECT_THAT(run({"explain", "100.64.1.9/24"}, 2), HasSubstr("100.64.1.9/24"));
}

TEST_F(Explain, NamesTheAddressesThatFillACapOverAllServers) {
  GroupDefinition group = group_with_cap(Rate{10'000'000});
  group.members = {parse_prefix("100.64.0.0/24").value()};
  ASSERT_TRUE(cluster->wait_until_settled(api->put_group(group).value(), kPatience).ok());
  {
    const std::array flows = {flow(0, 8), flow(1, 8)};
    const Flow lesser(server(1).data, Rate{4'000'000}, Address::ipv4(0x64400002));
    sleep_for(4s);
  }
  let_seconds_end();
  json answer = ingress();
  ASSERT_EQ(answer["top_talkers"].size(), 2) << answer;
  EXPECT_EQ(answer["top_talkers"][0]["address"], "100.64.0.1");
  const auto share = [&](int talker, const std::string& measure) {
    return answer["top_talkers"][talker][measure + "_bps"].get<double>() /
           answer[measure]["mean_bps"].get<double>();
  };
  EXPECT_NEAR(share(0, "offered"), 0.8, 0.05);
  EXPECT_NEAR(share(1, "offered"), 0.2, 0.05);
  EXPECT_NEAR(share(0, "forwarded") + share(1, "forwarded"), 1, 0.001);
  EXPECT_THAT(run({"explain", "acme"}),
              AllOf(HasSubstr("TOP TALKER"), HasSubstr("100.64.0.2"), HasSubstr("added delay")));
}

TEST_F(Explain, NamesACeilingThatDropsAndBillsOnlyItsGroup) {
  ASSERT_TRUE(set_cap(Rate{100'000'000}));
  run({"ceiling", "set", "acme", "100.64.0.1", "--cap", "10Mbps"});
  for (const bool shadow : {false, true}) {
    ASSERT_TRUE(
        cluster->wait_until_settled(api->edit_group("acme", {.shadow = shadow}).value(), kPatience).ok());
    {
      const std::array flows = {flow(0, 10), flow(1, 10)};
      sleep_for(3s);
    }
    let_seconds_end();
    json answer = ingress();
    EXPECT_EQ(answer["cause"], "over_ceiling") << answer;
    EXPECT_EQ(answer["ceilings"][0]["member"], "100.64.0.1");
    EXPECT_EQ(answer["ceilings"][0]["dropped_bytes"], answer["dropped_bytes_by_cause"]["over_ceiling"]);
    json usage = get("/v1/usage", {{"from", "1h"}});
    EXPECT_EQ(usage["groups"].size(), 1);
    EXPECT_EQ(usage["groups"][0]["ingress"]["bytes"], sunk_bytes.load());
  }
  EXPECT_THAT(run({"explain", "acme"}), HasSubstr("100.64.0.1 was offered more than its ceiling"));
}

TEST_F(Explain, ShowsHowLongAFullCapsPacketsWaited) {
  {
    const auto traffic = flow(0, 15);
    sleep_for(3s);
  }
  let_seconds_end();
  json answer = ingress();
  EXPECT_GT(answer["delay"]["mean_ms"], 0) << answer;
  EXPECT_GT(answer["delay"]["longest_ms"], answer["delay"]["mean_ms"]);
  EXPECT_EQ(answer["servers"][0]["mean_delay_ms"], answer["delay"]["mean_ms"]);
}

TEST_F(Explain, BadInputGetsItsCause) {
  EXPECT_THAT(run({"explain", "nobody"}, 1), HasSubstr("no group called 'nobody'"));
  EXPECT_THAT(run({"explain", "2001:db8::1"}, 1), HasSubstr("in no group"));
  EXPECT_THAT(run({"explain", "acme", "--at", "teatime"}, 2), HasSubstr("at: 'teatime'"));
  EXPECT_THAT(run({"usage", "acme", "--month", "May"}, 2), HasSubstr("month: 'May'"));
  EXPECT_THAT(get("/v1/usage", {{"mnoth", "2027-01"}}).dump(), HasSubstr("no parameter 'mnoth'"));
  for (const char* path : {"/v1/explain/acme", "/v1/usage", "/v1/usage/acme", "/v1/overview", "/metrics"}) {
    EXPECT_EQ(http_status(cluster->manifest().allocators[0].admin, path), 401) << path;
  }
}

TEST_F(Explain, ABurstUnderTheCap) {
  const Fd socket = bind_udp(Endpoint::loopback(0)).value();
  const Endpoint to = Endpoint::parse(server(0).data).value();
  const std::string datagram = vxlan_datagram(1250);
  // On a busy host the packets may be spread out so far that all of them pass.
  ASSERT_TRUE(wait_until(kPatience, [&] {
    for (int packet = 0; packet < 600; ++packet)
      sendto(socket.get(), datagram.data(), datagram.size(), 0, to.data(), to.size());
    let_seconds_end();
    return ingress()["dropped"]["bytes"] > 0;
  }));
  EXPECT_EQ(ingress()["cause"], "burst") << ingress();
}

}  // namespace
}  // namespace tidegate::monitor
