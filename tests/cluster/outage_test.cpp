// Real servers while the allocators have no majority. The region has three, so K is 0.
#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/fixture.h"
#include "daemon/override_route.h"
#include "daemon/region_file.h"
#include "store/shared_number.h"

namespace tidegate {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Outage : public RunningCluster {
 protected:
  [[nodiscard]] http::Response call(std::size_t index, const http::Request& request) const {
    return http::Connection::create(server(index).health, {})
        .value()
        ->send(request, 5s)
        .value_or(http::Response{.status = 0});
  }
  [[nodiscard]] std::string get(std::size_t index, const std::string& path) const {
    return call(index, {.method = "GET", .path = path}).body;
  }

  [[nodiscard]] bool becomes(std::size_t index, const std::string& lease_state, bool ready) const {
    return wait_until(kPatience, [&] {
      const http::Response response = call(index, {.method = "GET", .path = "/readyz"});
      return response.body == lease_state + "\n" && (response.status == 200) == ready;
    });
  }

  // s0 is left with no proof of anything.
  void strand_s0() {
    fault({"kill", "a0-2 s2"});
    ASSERT_TRUE(wait_until(
        kPatience, [&] { return get(0, "/metrics").find("server_passes_uncapped 0") != std::string::npos; }));
    ASSERT_TRUE(becomes(0, "alone", false));
  }

  Program::Outcome override(std::vector<std::string> words) {
    words.insert(words.begin(), "override");
    words.insert(words.end(), {"--dir", layout.dir});
    return run_tidegate(words);
  }

  // Sends two seconds' worth of the cap as fast as it comes out, and stops at the first loss.
  std::size_t flood_passed(std::size_t index) {
    const std::size_t before = sink.arrivals().size();
    for (std::uint32_t mark = 0; mark < 2000; ++mark) {
      send_datagram(Endpoint::parse(server(index).data).value(), vxlan_datagram(1250, mark));
      if (mark % 50 == 49 && !wait_until(kPatience, [&] { return sink.arrivals().size() > before + mark; }))
        break;
    }
    return sink.arrivals().size() - before;
  }
};

TEST_F(Outage, AnOverrideOfAllServersNamesOneThatTheFileLacks) {
  ASSERT_TRUE(becomes(0, "leased", true));
  EXPECT_EQ(override({"forward-all", "--all"}).exit_code, 0);
  json file = json::parse(std::ifstream(layout.region_file()));
  file["servers"].erase(2);
  const auto stale = layout.region_file().replace_filename("stale.json");
  std::ofstream(stale) << file;
  const auto cleared = run_tidegate({"override", "clear", "--all", "--config", stale});
  EXPECT_EQ(cleared.exit_code, 1);
  EXPECT_THAT(cleared.output, HasSubstr("s2: not called"));
  EXPECT_EQ(run_tidegate({"override", "clear", "s0", "--config", stale}).exit_code, 0);
}

TEST_F(Outage, RestartedServersCopyAPeerAndTakeEvenSharesWithNoAllocator) {
  fault({"kill", "a0-2"});
  for (const NodeId id : {server_id(0), server_id(1), server_id(2)})
    ASSERT_TRUE(
        wait_until(kPatience, [&] { return std::filesystem::exists(layout.disk(id) / "outage.record"); }));
  fault({"kill", "s0-1"});
  fault({"start", "s0-1"});
  for (std::size_t index = 0; index < 3; ++index) EXPECT_TRUE(becomes(index, "headless", true)) << index;
  expect_flood_is_cut_to_10_mbps(server(0).data, sink);
  fault({"start", "a0-2"});
  EXPECT_TRUE(settles());
}

TEST_F(Outage, AClusterThatEndsInOneLeavesNothingInSharedMemory) {
  const std::string address = load_region_file(layout.region_file()).value().servers[0].control;
  const store::SharedNumber memory(server_id(0), address);
  fault({"kill", "a0-2"});
  ASSERT_TRUE(wait_until(kPatience, [&] { return memory.get() != 0; }));
  cluster.reset();
  EXPECT_EQ(memory.get(), 0);
}

TEST_F(Outage, OneReplicaAndMostServersKeepUncappedTrafficFlowing) {
  version = api->edit_group("acme", {.shadow = true}).value();
  ASSERT_TRUE(settles());
  fault({"kill", "a0-1 s2"});
  ASSERT_TRUE(becomes(0, "alone", true));
  std::this_thread::sleep_for(1s);  // Outlasts the owner's last word.
  EXPECT_TRUE(sink.gets_packet_via(server(0).data));

  fault({"kill", "a2"});
  EXPECT_TRUE(becomes(0, "alone", false));
}

TEST_F(Outage, AnOverrideGivesEvenSharesAndLapses) {
  strand_s0();
  const Program::Outcome outcome = override({"even-shares", "--all"});
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.output, testing::ContainsRegex("s0 +even-shares +3600 s.*\ns1 +even-shares.*\ns2: "));
  EXPECT_TRUE(becomes(0, "headless", true));
  expect_flood_is_cut_to_10_mbps(server(0).data, sink);

  EXPECT_EQ(override({"even-shares", "s0", "--for", "1s"}).exit_code, 0);
  EXPECT_TRUE(becomes(0, "alone", false));
  EXPECT_THAT(override({"show", "s0"}).output, testing::ContainsRegex("s0 +none +alone +no"));
  EXPECT_TRUE(becomes(1, "headless", true));
}

TEST_F(Outage, AnOverrideForwardsEverythingUntilTheLeaseReturnsAndShowsUntilCleared) {
  strand_s0();
  EXPECT_EQ(override({"forward-all", "s0"}).exit_code, 0);
  EXPECT_TRUE(becomes(0, "alone", true));
  EXPECT_EQ(flood_passed(0), 2000);
  EXPECT_THAT(get(0, "/metrics"), HasSubstr("tidegate_server_override{mode=\"forward-all\"} 1"));
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return get(0, "/metrics").find("forwarded_bytes_total{direction=\"ingress\"} 2500000") !=
           std::string::npos;
  }));

  fault({"start", "a0-2 s2"});
  ASSERT_TRUE(settles());
  sink.forget();
  expect_flood_is_cut_to_10_mbps(server(0).data, sink);
  const auto status = [&] { return run_tidegate({"status", "--dir", layout.dir}).output; };
  EXPECT_TRUE(
      wait_until(kPatience, [&] { return status().find("override forward-all: s0") != std::string::npos; }));
  EXPECT_EQ(override({"clear", "--all"}).exit_code, 0);
  EXPECT_TRUE(wait_until(kPatience, [&] { return status().starts_with("Healthy"); }));
}

TEST_F(Outage, AnOverrideNeedsTheClusterKeyAndAFreshChallenge) {
  const Keyring keys = Keyring::load(load_region_file(layout.region_file()).value().key_file).value();
  const auto order = [&](std::size_t index, const json& seconds) {
    return json{{"mode", "forward-all"},
                {"seconds", seconds},
                {"challenge", json::parse(get(index, kOverridePath))["challenge"]}}
        .dump();
  };
  const auto put = [&](const std::string& body, const std::string& signature) {
    return call(0, {.method = "PUT",
                    .path = kOverridePath,
                    .headers = {{kSignatureHeader, signature}},
                    .body = body})
        .status;
  };
  const auto put_signed = [&](const std::string& body) { return put(body, sign_override(keys, body)); };
  const std::string good = order(0, 60);
  EXPECT_EQ(put(good, ""), 401);
  EXPECT_EQ(put(good, sign_override(Keyring::parse(std::string(40, 'x')).value(), good)), 401);
  EXPECT_EQ(put(order(0, 61), sign_override(keys, good)), 401);
  EXPECT_EQ(put_signed(order(1, 60)), 409);
  for (const json& seconds : {json(0), json(86'401), json(-1), json("60"), json()})
    EXPECT_EQ(put_signed(order(0, seconds)), 400) << seconds;
  EXPECT_EQ(put_signed("[]"), 400);
  EXPECT_EQ(json::parse(get(0, kOverridePath))["mode"], "none");

  const std::string fresh = order(0, 60);
  EXPECT_EQ(put_signed(fresh), 200);
  EXPECT_EQ(override({"clear", "s0"}).exit_code, 0);
  EXPECT_EQ(put_signed(fresh), 409);
  EXPECT_EQ(json::parse(get(0, kOverridePath))["mode"], "none");

  EXPECT_EQ(override({"forward-all"}).exit_code, 2);
  EXPECT_EQ(override({"forward-all", "s0", "--for", "25h"}).exit_code, 2);
}

TEST_F(Outage, ACordonedServerOnTrialIsNotReadyBeforeItHasItsTable) {
  ASSERT_EQ(run_tidegate({"fleet", "cordon", "s0", "--dir", layout.dir}).exit_code, 0);
  json file = json::parse(std::ifstream(layout.region_file()));
  file["trial"] = true;
  std::ofstream(layout.region_file()) << file;
  fault({"kill", "a0-2 s0-2"});
  const Instant before_start = local_now();
  fault({"start", "s0"});
  ASSERT_TRUE(becomes(0, "starting", true));
  EXPECT_GE(local_now() - before_start, 3s);

  fault({"start", "a0-2 s1-2"});
  EXPECT_TRUE(becomes(0, "leased", false));
}

TEST_F(Outage, ARegionOnTrialNeverDropsForWantOfALease) {
  json file = json::parse(std::ifstream(layout.region_file()));
  file["trial"] = true;
  std::ofstream(layout.region_file()) << file;
  fault({"kill", "a0-2 s0-2"});
  fault({"start", "s0"});
  ASSERT_TRUE(becomes(0, "starting", true));
  EXPECT_EQ(flood_passed(0), 2000);

  fault({"start", "a0-2 s1-2"});
  ASSERT_TRUE(settles());
  sink.forget();
  expect_flood_is_cut_to_10_mbps(server(0).data, sink);
  EXPECT_THAT(run_tidegate({"status", "--dir", layout.dir}).output, HasSubstr("On trial"));

  fault({"kill", "a0-2 s2"});
  ASSERT_TRUE(becomes(0, "alone", true));
  EXPECT_EQ(flood_passed(0), 2000);
}

}  // namespace
}  // namespace tidegate
