#include <fstream>

#include "monitor/watched_cluster.h"
#include "monitor/words.h"
#include "telemetry/billing/usage_book.h"
#include "telemetry/clock/stop_log.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;
using testing::HasSubstr;

class Billing : public WatchedCluster {
 protected:
  // Waits for a replica that is still copying its book.
  json usage(std::size_t replica, http::Fields query = {}) {
    query["from"] = "1h";
    json answer;
    EXPECT_TRUE(wait_until(kPatience, [&] {
      answer = get("/v1/usage/acme", query, replica);
      return answer.contains("ingress");
    })) << answer;
    return answer;
  }

  void send_for(Duration span) {
    {
      const std::array flows = {flow(0, 5), flow(1, 5), flow(2, 5)};
      sleep_for(span);
    }
    let_seconds_end();
  }

  bool sink_gets_more_via(std::size_t server) {
    const std::uint64_t before = sunk_bytes;
    const auto sender = flow(server, 2);
    return wait_until(kPatience, [&] { return sunk_bytes > before + 200'000; });
  }
};

TEST_F(Billing, StatusSaysThatTheClockMadeAGapAndStaysHealthy) {
  fault({"stop", "a0 a1 a2"});
  const telemetry::Second from = std::chrono::system_clock::now().time_since_epoch() / 1s - 3600;
  for (const std::uint16_t index : {0, 1, 2}) {
    telemetry::Database file(layout.disk(allocator_id(index)) / "telemetry.db");
    telemetry::StopLog stops;
    stops.load(file);
    stops.doubt({from, from + 600});
    stops.save(file);
  }
  fault({"start", "all"});
  json status;
  ASSERT_TRUE(wait_until(kPatience, [&] {
    status = get("/v1/status");
    return status["healthy"] == true && status["notes"].size() == 1;
  })) << status;
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return testing::Value(run({"status"}),
                          HasSubstr("a gap from " + format_time(from) + " to " + format_time(from + 600)));
  }));
}

TEST_F(Billing, MatchesTheSinkThroughRestartsANewLeaderAndLostReplicaDisks) {
  {
    const std::array flows = {flow(0, 5), flow(1, 5), flow(2, 5)};
    for (const auto& [action, target] :
         {std::pair{"stop", "s1"}, {"kill", "leader"}, {"stop", "s0"}, {"wipe", "a0"}, {"stop", "a1"}}) {
      sleep_for(1500ms);
      fault({action, target});
      fault({"start", "all"});
      ASSERT_TRUE(settles());
    }
  }
  let_seconds_end();
  for (std::size_t replica = 0; replica < 3; ++replica) {
    const json answer = usage(replica);
    EXPECT_EQ(answer["ingress"]["bytes"], sunk_bytes.load());
    EXPECT_EQ(answer["egress"]["bytes"], 0);
    EXPECT_EQ(answer["intervals_with_gaps"], 0) << answer;
  }
  EXPECT_THAT(run({"usage", "--from", "1h", "--csv"}), HasSubstr("," + std::to_string(sunk_bytes) + ","));
  EXPECT_EQ(get("/v1/usage", {{"from", "1h"}})["groups"][0]["ingress"]["bytes"], sunk_bytes.load());
}

TEST_F(Billing, AGroupThatLivesForAMomentHasABillUnderItsName) {
  usage(0);
  for (int index = 0; index < 10; ++index) {
    const std::string name = "brief" + std::to_string(index);
    run({"group", "set", name, "--cap", "10Mbps", "--members", "10.9.0.1"});
    run({"group", "delete", name});
  }
  for (int index = 0; index < 10; ++index) {
    const std::string path = "/v1/usage/brief" + std::to_string(index);
    EXPECT_TRUE(wait_until(kPatience, [&] { return get(path).contains("ingress"); })) << path;
  }
}

TEST_F(Billing, ACrashIsAGapAndAnOldDiskCountsNothingTwice) {
  send_for(2s);
  fault({"save_disk", "s1"});
  send_for(2s);
  fault({"kill", "s0"});
  fault({"rewind", "s1"});
  sleep_for(2s);
  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  send_for(1s);
  const json answer = usage(0);
  EXPECT_LE(answer["ingress"]["bytes"], sunk_bytes.load());
  EXPECT_GT(answer["ingress"]["bytes"], 0.7 * static_cast<double>(sunk_bytes));
  EXPECT_THAT(run({"usage", "acme", "--from", "1h"}), testing::AllOf(HasSubstr("Gaps:"), HasSubstr("s0 ")));
}

TEST_F(Billing, ARemovedServersBytesStay) {
  send_for(2s);
  run({"fleet", "remove", "s2"});
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/overview")["servers"].size() == 2; }));
  sleep_for(2s);
  const json answer = usage(0);
  EXPECT_EQ(answer["ingress"]["bytes"], sunk_bytes.load());
  EXPECT_EQ(answer["intervals_with_gaps"], 0) << answer;
}

TEST_F(Billing, TheOnlyReplicaThatHoldsTheRecordsCannotBeRemoved) {
  send_for(1s);
  run({"fleet", "remove", "s2"});
  sleep_for(3s);
  fault({"stop", "a0-2"});
  // Now a2 takes part in everything but telemetry, as it cannot open its file.
  const std::filesystem::path records = layout.disk(allocator_id(2)) / "telemetry.db";
  std::filesystem::rename(records, scratch.path() / "records");
  std::filesystem::create_directory(records);
  for (const std::uint16_t index : {0, 1})
    std::filesystem::remove(layout.disk(allocator_id(index)) / "telemetry.db");
  fault({"start", "a0-2"});
  ASSERT_TRUE(wait_until(
      kPatience, [&] { return get("/v1/status").dump().find("copying usage: a0 a1") != std::string::npos; }));
  EXPECT_EQ(get("/v1/usage/acme")["error"]["code"], "unavailable");
  EXPECT_THAT(run({"fleet", "remove", "a2"}, 1), HasSubstr("usage records"));

  fault({"stop", "a2"});
  std::filesystem::remove(records);
  std::filesystem::rename(scratch.path() / "records", records);
  fault({"start", "a2"});
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/status")["healthy"] == true; }));
  run({"fleet", "remove", "a2"});
  for (std::size_t replica = 0; replica < 2; ++replica) {
    EXPECT_EQ(usage(replica)["ingress"]["bytes"], sunk_bytes.load());
  }
}

// To the others, a book that cannot be opened looks like one on a slow disk.
TEST_F(Billing, AReplicaThatRunsButDoesNotShowItsBookGoesOnlyOnTheOperatorsWord) {
  send_for(1s);
  fault({"stop", "a0-2"});
  const std::filesystem::path records = layout.disk(allocator_id(2)) / "telemetry.db";
  std::filesystem::remove(records);
  std::filesystem::create_directory(records);
  fault({"start", "a0-2"});
  std::ignore = usage(0);
  EXPECT_THAT(run({"fleet", "remove", "a2", "--timeout", "4"}, 3), HasSubstr("usage records"));
  run({"fleet", "remove", "a2", "--powered-off"});
}

TEST_F(Billing, StatusNamesAReplicaFromTheStartOfItsCopying) {
  send_for(1s);
  fault({"stop", "a0-2"});
  // A history that takes some 3 s to copy.
  for (std::uint16_t index = 0; index < 3; ++index) {
    telemetry::Database book(layout.disk(allocator_id(index)) / "telemetry.db");
    telemetry::UsageBook usage(book);
    wire::Statement statement;
    telemetry::Tallies tallies;
    for (telemetry::Key key = 2; key < 20'000; ++key) tallies[key] = 1'000'000;
    *statement.mutable_tallies() = telemetry::to_wire(tallies);
    const telemetry::Second began = telemetry::interval_of(usage.accounts().at(0).began);
    for (telemetry::Second start = began - 40 * telemetry::kInterval; start < began;
         start += telemetry::kInterval) {
      statement.set_from(start);
      statement.set_until(start + telemetry::kInterval);
      usage.add(9, statement);
    }
  }
  fault({"start", "a0-2"});
  ASSERT_TRUE(settles());
  fault({"wipe", "a2"});
  ASSERT_TRUE(wait_until(
      kPatience, [&] { return get("/v1/status").dump().find("copying usage: a2") != std::string::npos; }));
  EXPECT_TRUE(wait_until(kPatience, [&] { return get("/v1/status")["healthy"] == true; }));
}

TEST_F(Billing, WhatIsForwardedWithNoTableIsAGap) {
  fault({"kill", "a0-2"});
  fault({"stop", "s0-2"});
  fault({"start", "s0"});
  run({"override", "forward-all", "s0"});
  send_for(1s);
  ASSERT_GT(sunk_bytes, 0);
  fault({"start", "all"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  const json answer = usage(0);
  EXPECT_EQ(answer["ingress"]["bytes"], 0);
  EXPECT_GT(answer["intervals_with_gaps"], 0);
}

// A server on trial forwards at once, and mostly has its table within its first second. To be ready it does
// not need one, after 3 s.
TEST_F(Billing, WhatIsForwardedJustAfterTheFirstTableIsNoGap) {
  json file = json::parse(std::ifstream(layout.region_file()));
  file["trial"] = true;
  std::ofstream(layout.region_file()) << file;
  for (std::size_t index = 0; index < 3; ++index) {
    const std::string name = "s" + std::to_string(index);
    fault({"stop", name});
    fault({"start", name});
    ASSERT_TRUE(wait_until(kPatience, [&] { return gauges(server(index).id).applied_version > 0; }));
    ASSERT_TRUE(sink_gets_more_via(index));
  }
  let_seconds_end();
  EXPECT_TRUE(wait_until(kPatience, [&] { return usage(0)["intervals_with_gaps"] == 0; })) << usage(0);
}

// No other node has an address for it, so it gets no table.
TEST_F(Billing, WhatAnUnaddedServerForwardsOnTrialIsAGap) {
  json file = json::parse(std::ifstream(layout.region_file()));
  file["trial"] = true;
  json without_s0 = file;
  without_s0["servers"].erase(0);
  std::ofstream(layout.region_file()) << without_s0;
  run({"fleet", "drain", "s0"});
  fault({"stop", "s0-2"});
  fault({"stop", "a0-2"});
  fault({"start", "a0-2"});
  fault({"start", "s1-2"});
  ASSERT_TRUE(wait_until(kPatience, [&] { return usage(0)["intervals_with_gaps"] == 0; }));
  ASSERT_TRUE(wait_until(kPatience,
                         [&] { return cluster->is_ready(server(1).id) && cluster->is_ready(server(2).id); }));
  std::ofstream(layout.region_file()) << file;
  fault({"start", "s0"});
  ASSERT_TRUE(sink_gets_more_via(0));
  EXPECT_TRUE(wait_until(kPatience, [&] { return usage(0)["intervals_with_gaps"] > 0; }));
}

TEST_F(Billing, ServersThatRestartWithoutAMajorityLoseNothing) {
  fault({"kill", "a1-2"});
  ASSERT_TRUE(wait_until(kPatience, [&] {
    return std::ranges::all_of(cluster->manifest().servers, [&](const auto& one) {
      return std::filesystem::exists(layout.disk(one.id) / "outage.record");
    });
  }));
  for (int restart = 0; restart < 2; ++restart) {
    fault({"stop", "s0"});
    fault({"start", "s0"});
    ASSERT_TRUE(sink_gets_more_via(0));
  }
  fault({"start", "all"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  const json answer = usage(0);
  EXPECT_EQ(answer["ingress"]["bytes"], sunk_bytes.load());
  EXPECT_EQ(answer["intervals_with_gaps"], 0) << answer;
}

TEST_F(Billing, ANewGroupInheritsNothingFromADeletedOne) {
  send_for(1s);
  const std::uint64_t first_bytes = sunk_bytes;
  const json first = usage(0);
  ASSERT_TRUE(api->delete_group("acme").ok());
  ASSERT_TRUE(set_cap(Rate{10'000'000}));
  send_for(2s);
  EXPECT_EQ(usage(1)["ingress"]["bytes"], sunk_bytes - first_bytes);
  EXPECT_EQ(usage(1, {{"serial", first["serial"].dump()}})["ingress"]["bytes"], first_bytes);
}

TEST_F(Billing, AGroupKeepsItsBytesThroughAnImportAndARestore) {
  send_for(1s);
  const std::string backup = scratch.path() / "backup";
  run({"backup", backup});
  const std::vector<GroupDefinition> groups = {group_with_cap(Rate{20'000'000})};
  ASSERT_TRUE(api->load_groups(groups).ok());
  send_for(1s);
  run({"restore", backup, "--discard-later-changes"});
  send_for(1s);
  EXPECT_EQ(usage(0)["ingress"]["bytes"], sunk_bytes.load());
}

TEST_F(Billing, ADamagedFileIsSetAsideAndRebuilt) {
  send_for(1s);
  fault({"stop", "a0"});
  const std::filesystem::path file = layout.disk(allocator_id(0)) / "telemetry.db";
  std::ofstream(file) << std::string(8192, 'x');
  fault({"start", "a0"});
  EXPECT_EQ(usage(0)["ingress"]["bytes"], sunk_bytes.load());
  EXPECT_TRUE(std::filesystem::exists(file.string() + ".damaged"));
}

}  // namespace
}  // namespace tidegate::monitor
