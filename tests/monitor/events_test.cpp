// Events and rates on a region of real processes.
#include <deque>
#include <future>

#include "http/raw_client.h"
#include "monitor/watched_cluster.h"
#include "monitor/words.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using testing::ContainsRegex;

bool has_fields(const json& event, const json& fields) {
  json merged = event;
  merged.merge_patch(fields);
  return merged == event;
}

class Events : public WatchedCluster {
 protected:
  // Reads on, from another replica each time, until an event has these fields.
  testing::AssertionResult comes(const json& fields) {
    const bool came = wait_until(kPatience, [&] {
      const json page =
          get("/v1/events", {{"after", cursor}, {"limit", "1"}, {"wait", "200ms"}}, ++calls % 3);
      if (!page.contains("events") || page["events"].empty()) return false;
      cursor = page["next"];
      read.push_back(page["events"][0]);
      return has_fields(read.back(), fields);
    });
    return came ? testing::AssertionSuccess() : testing::AssertionFailure() << read.dump(1);
  }

  // A stall may have made the event before the fault did.
  testing::AssertionResult turns(const std::string& node, const char* kind) {
    std::string last;
    for (const json& event : read) {
      if (event.value("node", "") == node) last = event.at("kind");
    }
    if (last == kind) return testing::AssertionSuccess();
    return comes({{"kind", kind}, {"node", node}});
  }

  json page_from(std::size_t replica, const http::Fields& query = {}) {
    json page;
    EXPECT_TRUE(
        wait_until(kPatience, [&] { return (page = get("/v1/events", query, replica)).contains("next"); }));
    return page;
  }

  std::string cursor;
  std::size_t calls = 0;
  json read = json::array();
};

TEST_F(Events, AReaderThatChangesReplicasLosesAndRepeatsNothingThroughFailures) {
  auto flood = flow(0, 20);
  ASSERT_TRUE(
      comes({{"kind", "cap_full"}, {"group", "acme"}, {"direction", "ingress"}, {"cap", 10'000'000}}));
  std::optional<NodeId> leader;
  ASSERT_TRUE(wait_until(kPatience, [&] { return (leader = cluster->leader()).has_value(); }));
  fault({"kill", to_string(*leader)});
  ASSERT_TRUE(turns(to_string(*leader), "allocator_down"));
  fault({"start", to_string(*leader)});
  ASSERT_TRUE(turns(to_string(*leader), "allocator_up"));
  fault({"kill", "s2"});
  ASSERT_TRUE(turns("s2", "server_down"));
  fault({"start", "s2"});
  ASSERT_TRUE(turns("s2", "server_up"));
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/rates")["groups_at_cap"] == 1; }));
  flood.reset();
  ASSERT_TRUE(comes({{"kind", "cap_eased"}, {"group", "acme"}}));

  for (std::size_t replica = 0; replica < 3; ++replica) {
    std::vector<json> all = page_from(replica)["events"];
    all.resize(read.size());
    EXPECT_EQ(json(all), read);
  }
}

TEST_F(Events, ChangesAreData) {
  run({"group", "set", "acme", "--cap", "unlimited", "--members", "100.64.8.0/24"});
  run({"ceiling", "set", "acme", "100.64.8.1", "--cap", "20Mbps"});
  run({"fleet", "cordon", "s1"});
  run({"group", "delete", "acme"});
  EXPECT_TRUE(comes({{"kind", "group_created"}, {"group", "acme"}, {"added_members", {"100.64.0.1"}}}));
  EXPECT_TRUE(comes(R"({"kind": "group_changed", "before": {"egress_cap": 10000000},
      "after": {"egress_cap": "unlimited"}, "added_members": ["100.64.8.0/24"],
      "removed_members": ["100.64.0.1"]})"_json));
  ASSERT_TRUE(comes(R"({"after": {"ceiling_count": 1}})"_json));
  EXPECT_EQ(read.back()["set_ceilings"][0]["ingress_cap"], 20'000'000);
  EXPECT_TRUE(comes({{"kind", "server_cordoned"}, {"node", "s1"}}));
  EXPECT_TRUE(comes({{"kind", "group_deleted"}, {"removed_ceilings", {"100.64.8.1"}}}));
  EXPECT_THAT(run({"events", "--all"}), ContainsRegex("region_created.*\n.*group_deleted +acme: deleted"));
}

TEST_F(Events, ABlockedGroupOnOneNetworkIsShownAsThatAndNotAsFull) {
  run({"group", "set", "acme", "--cap", "blocked", "--protected", "--members", "100.64.0.1",
       "10.0.0.0/24@7"});
  run({"outage-policy", "pass-uncapped"});
  EXPECT_TRUE(comes(R"({"after": {"ingress_cap": "blocked", "protected": true},
      "added_members": ["10.0.0.0/24@7"]})"_json));
  EXPECT_TRUE(comes({{"kind", "outage_policy_changed"}, {"outage_policy", "pass-uncapped"}}));
  const auto traffic = flow(0, 2);
  json page;
  ASSERT_TRUE(wait_until(kPatience, [&] {
    page = get("/v1/rates");
    return has_fields(page["groups"][0]["ingress"], {{"cap", "blocked"}, {"cause", "blocked"}});
  })) << page;
  EXPECT_TRUE(has_fields(page, {{"groups_at_cap", 0}, {"groups_losing", 0}})) << page;
}

TEST_F(Events, AWaitEndsWithAnEventAndAReplicaThatIsCutOffSaysSo) {
  const std::string newest = page_from(0)["next"];
  auto waiting = std::async([&] {
    return wait_until(kPatience,
                      [&] { return !page_from(1, {{"after", newest}, {"wait", "60s"}})["events"].empty(); });
  });
  ASSERT_TRUE(set_cap(Rate{20'000'000}));
  EXPECT_TRUE(waiting.get());

  fault({"kill", "a1 a2"});
  EXPECT_TRUE(wait_until(kPatience, [&] { return get("/v1/events", {{"wait", "1s"}}).contains("error"); }));
  EXPECT_EQ(page_from(0, {{"last", "2"}})["events"].size(), 2);
}

TEST_F(Events, WaitingReadersLeaveRoomForOtherCallsAndFreeTheirPlacesOnHangingUp) {
  const std::string& url = cluster->manifest().allocators[0].admin;
  const auto is_refused = [&] {
    const json newest = page_from(0)["next"];
    return get("/v1/events", {{"after", newest}, {"wait", "200ms"}})["error"]["code"] == "busy";
  };
  std::deque<http::RawClient> readers;
  // An event, as when a node stalls, sends them all away.
  ASSERT_TRUE(wait_until(kPatience, [&] {
    std::erase_if(readers, [](const http::RawClient& reader) { return reader.has_input(); });
    const std::string call = "GET /v1/events?wait=60s&after=" + page_from(0)["next"].get<std::string>() +
                             " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + cluster->manifest().token +
                             "\r\n\r\n";
    while (readers.size() < http::ServerLimits{}.connections / 2)
      EXPECT_TRUE(readers.emplace_back(url.substr(url.rfind('/') + 1)).send(call));
    return is_refused();
  }));
  EXPECT_TRUE(get("/v1/status").contains("healthy"));
  readers.clear();
  EXPECT_TRUE(wait_until(kPatience, [&] { return !is_refused(); }));
}

TEST_F(Events, TheCommandFollowsPastItsReplicasDeath) {
  Program follower({"events", "--follow", "--all", "--dir", layout.dir});
  ASSERT_TRUE(follower.prints("group_created"));
  fault({"kill", "a0"});
  EXPECT_TRUE(follower.prints("a0 has fallen silent"));
}

TEST_F(Events, BadParametersAreNamed) {
  const std::vector<std::tuple<std::string, http::Fields, std::string>> calls_and_errors = {
      {"/v1/events", {{"after", "12"}}, "after: '12' is not a cursor"},
      {"/v1/events", {{"after", "0-99999-1"}}, "expired"},
      {"/v1/events", {{"wait", "2h"}}, "wait: '2h' is not a length"},
      {"/v1/events", {{"last", "1"}, {"wait", "1"}}, "last: give it without"},
      {"/v1/rates", {{"sort", "size"}}, "sort: 'size' is none of"},
      {"/v1/rates", {{"after", "acme"}}, "after: 'acme' is not"},
      {"/v1/rates", {{"after", "5-1-loss-0-9"}, {"sort", "fill"}}, "another sort"},
      {"/v1/rates", {{"after", "5-1-loss-0-9"}}, "expired"},
      {"/v1/rates", {{"limit", "0"}}, "limit: must be"}};
  for (const auto& [path, query, error] : calls_and_errors) {
    const auto is_named = [&] { return get(path, query).dump().find(error) != std::string::npos; };
    EXPECT_TRUE(wait_until(kPatience, is_named)) << error;
  }
}

TEST_F(Events, RatesListBusyGroupsInPages) {
  run({"group", "set", "globex", "--cap", "1Gbps", "--members", "100.64.1.2", "--wait"});
  const auto flood = flow(0, 20);
  const Flow trickle(server(1).data, Rate{1'000'000}, Address::ipv4(0x64400102));
  json first;
  json second;
  ASSERT_TRUE(wait_until(kPatience,
                         [&] {
                           first = get("/v1/rates", {{"limit", "1"}});
                           if (first["busy_groups"] != 2 || first["groups_at_cap"] != 1) return false;
                           second = get("/v1/rates", {{"after", first["next"]}}, 1);
                           return second.contains("groups") && second["groups"][0]["group"] == "globex";
                         }))
      << first << second;
  EXPECT_EQ(first["groups"][0]["group"], "acme");
  EXPECT_EQ(second["at"], first["at"]);
  EXPECT_EQ(second["next"], nullptr);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return testing::Value(run({"rates", "--at-cap"}),
                          ContainsRegex("NOTE\nacme +ingress +10 Mbps .*% +at cap\n$"));
  }));
  EXPECT_TRUE(json::parse(run({"rates", "--all", "--json"}))["groups"].is_array());
}

TEST_F(Events, ACursorForThePresentNeedsAMajority) {
  fault({"partition", "a0"});
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/status")["leader"].is_null(); }));
  EXPECT_EQ(get("/v1/events", {{"last", "0"}})["error"]["code"], "unavailable");
}

TEST_F(Events, WhatHappensWithoutAMajorityIsToldAfterwards) {
  fault({"kill", "a1"});
  ASSERT_TRUE(turns("a1", "allocator_down"));
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/status")["leader"].is_string(); }));
  cursor = page_from(0, {{"last", "0"}})["next"];
  fault({"kill", "a2"});
  auto flood = flow(0, 20);
  std::this_thread::sleep_for(4s);
  flood.reset();
  std::this_thread::sleep_for(10s);  // Further than a new leader looks back.
  EXPECT_EQ(get("/v1/status")["allocators"][2]["slice_threads"], json::array());
  fault({"start", "a2"});
  const std::string before = cursor;
  EXPECT_TRUE(comes({{"kind", "allocator_down"}, {"node", "a2"}}));
  EXPECT_TRUE(comes({{"kind", "allocator_up"}, {"node", "a2"}}));
  cursor = before;
  EXPECT_TRUE(comes({{"kind", "provider_drops"}, {"group", "acme"}}));
}

TEST_F(Events, SoItIsIfNoReplicaRanThroughout) {
  fault({"kill", "a0 a1 a2"});
  auto flood = flow(0, 20);
  std::this_thread::sleep_for(3s);
  flood.reset();
  std::this_thread::sleep_for(10s);
  fault({"start", "a0 a1 a2"});
  EXPECT_TRUE(comes({{"kind", "provider_drops"}, {"group", "acme"}}));
}

TEST_F(Events, ASurvivorThatThenLeadsTellsOfNoEpisodeTwice) {
  json status;
  ASSERT_TRUE(wait_until(kPatience, [&] { return (status = get("/v1/status"))["leader"].is_string(); }));
  const std::string leader = status["leader"];
  const std::string follower = leader == "a2" ? "a1" : "a2";
  fault({"kill", leader + " " + follower});
  auto flood = flow(0, 20);
  std::this_thread::sleep_for(3s);
  flood.reset();
  std::this_thread::sleep_for(15s);
  fault({"start", follower});
  std::this_thread::sleep_for(4s);
  fault({"start", leader});
  ASSERT_TRUE(comes({{"kind", "provider_drops_ended"}, {"group", "acme"}}));
  let_seconds_end();
  const json page = page_from(0);
  const auto is_its_end = [](const json& event) { return event["kind"] == "provider_drops_ended"; };
  EXPECT_EQ(std::ranges::count_if(page["events"], is_its_end), 1) << page;
}

TEST_F(Events, ASurvivorThatIsKilledStillTellsOfNodes) {
  let_seconds_end();
  // After a stall the log can have a0 as down, and then it would take itself for the one that is cut off.
  ASSERT_TRUE(wait_until(kPatience, [&] {
    const json page = page_from(0);
    cursor = page["next"];
    const auto count = [&](const char* kind) {
      return std::ranges::count_if(page["events"], [&](const json& event) { return event["kind"] == kind; });
    };
    return count("allocator_down") + count("server_down") == count("allocator_up") + count("server_up");
  }));
  fault({"kill", "a1 a2 s2"});
  std::this_thread::sleep_for(8s);
  fault({"start", "s2"});
  std::this_thread::sleep_for(3s);
  fault({"kill", "a0"});
  fault({"start", "a0 a1"});
  EXPECT_TRUE(comes({{"kind", "server_down"}, {"node", "s2"}}));
  EXPECT_TRUE(comes({{"kind", "server_up"}, {"node", "s2"}}));
}

TEST_F(Events, AnOutageIsLoggedAsATimeInWhichNodesWereNotWatched) {
  const auto present = [] { return format_time(std::chrono::system_clock::now().time_since_epoch() / 1s); };
  fault({"kill", "s2"});
  ASSERT_TRUE(turns("s2", "server_down"));
  fault({"kill", "a0 a1 a2"});
  const std::string from = present();
  std::this_thread::sleep_for(8s);
  const std::string until = present();
  fault({"start", "a0 a1"});
  ASSERT_TRUE(comes({{"kind", "nodes_unknown"}}));
  EXPECT_LE(read.back()["time"].get<std::string>(), from);
  ASSERT_TRUE(comes({{"kind", "nodes_known"}}));
  EXPECT_GE(read.back()["time"].get<std::string>().substr(0, 19), until.substr(0, 19));
}

TEST_F(Events, SoItIsIfEveryReplicaWasPaused) {
  let_seconds_end();
  fault({"pause", "a0 a1 a2"});
  auto flood = flow(0, 20);
  std::this_thread::sleep_for(3s);
  flood.reset();
  std::this_thread::sleep_for(25s);
  fault({"resume", "a0 a1 a2"});
  ASSERT_TRUE(wait_until(
      kPatience, [&] { return get("/v1/explain/acme")["ingress"]["dropped_below_cap"]["bytes"] > 0; }));
  ASSERT_TRUE(set_cap(Rate{20'000'000}));
  let_seconds_end();
  const std::string events = page_from(0).dump();
  EXPECT_THAT(events, testing::HasSubstr("provider_drops"));
}

TEST_F(Events, SoIsWhatHappensWhileTheLeaderCannotSave) {
  const std::string follower = get("/v1/status")["leader"] == "a1" ? "a2" : "a1";
  cursor = page_from(0, {{"last", "0"}})["next"];
  fault({"kill", follower + " s1 s2"});
  std::this_thread::sleep_for(4s);
  fault({"start", follower});
  EXPECT_TRUE(comes({{"kind", "allocator_down"}, {"node", follower}}));
}

TEST_F(Events, AnotherReplicaWatchesForALeaderThatCannotOpenItsFile) {
  fault({"stop", "a0 a1 a2"});
  for (const std::uint16_t index : {0, 1}) {
    const std::filesystem::path file = layout.disk(allocator_id(index)) / "telemetry.db";
    std::filesystem::remove(file);
    std::filesystem::create_directory(file);
  }
  fault({"start", "a0 a1"});
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/status")["leader"].is_string(); }));
  fault({"start", "a2"});
  const auto flood = flow(0, 20);
  EXPECT_TRUE(comes({{"kind", "cap_full"}, {"group", "acme"}}));
}

}  // namespace
}  // namespace tidegate::monitor
