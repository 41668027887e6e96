// Two processes that claim one identity.
#include <nlohmann/json.hpp>

#include "cluster/fixture.h"
#include "cluster/unused_address.h"

namespace tidegate {
namespace {

namespace fs = std::filesystem;

class Twin : public RunningCluster {
 protected:
  // A region file as a cloned machine would have it: the node has other ports, and a copy of its disk.
  std::vector<std::string> clone(NodeId node) {
    const bool is_server = node.role == Role::kServer;
    auto region = nlohmann::json::parse(read_small_file(layout.region_file()).value());
    region["data_dir"] = layout.saved_disks();
    nlohmann::json& own = region[is_server ? "servers" : "allocators"][node.index];
    for (const char* port : {"control", "admin", "data", "health"}) {
      if (own.contains(port)) own[port] = ports[port] = unused_address();
    }
    fault({"save_disk", to_string(node)});
    const fs::path file = layout.dir / "twin.json";
    EXPECT_TRUE(write_private_file(file, region.dump()).ok());
    return {is_server ? "server" : "allocator", "--config", file, "--id", to_string(node)};
  }

  static bool comes_up(const std::string& address) {
    return wait_until(kPatience, [&] { return http_status("http://" + address, "/healthz") == 200; });
  }

  std::map<std::string, std::string> ports;
};

TEST_F(Twin, OnTheSameMachineExitsWithAnError) {
  for (const auto& [role, id] : {std::pair{"server", "s0"}, {"allocator", "a0"}}) {
    const Program::Outcome outcome = run_tidegate({role, "--config", layout.region_file(), "--id", id});
    EXPECT_NE(outcome.exit_code, 0);
    EXPECT_THAT(outcome.output, testing::HasSubstr("in use"));
  }
  EXPECT_TRUE(set_cap(Rate{20'000'000}));
}

TEST_F(Twin, OfAServerNeverForwards) {
  const Program twin(clone(server_id(0)));
  ASSERT_TRUE(comes_up(ports["health"]));
  // Three times as long as a server takes to get its first lease.
  EXPECT_FALSE(wait_until(3s, [&] {
    send_datagram(Endpoint::parse(ports["data"]).value(), vxlan_datagram(1250));
    return !sink.arrivals().empty() || http_status("http://" + ports["health"], "/readyz") == 200;
  }));
  EXPECT_TRUE(set_cap(Rate{20'000'000}));
  EXPECT_TRUE(sink.gets_packet_via(server(0).data));
}

TEST_F(Twin, OfTheLeaderShowsNoOldSettingAndSavesNothing) {
  ASSERT_TRUE(wait_until(kPatience, [&] { return cluster->leader().has_value(); }));
  const std::vector<std::string> words = clone(cluster->leader().value_or(NodeId{}));
  ASSERT_TRUE(set_cap(Rate{20'000'000}));
  const Program twin(words);
  ASSERT_TRUE(comes_up(ports["admin"]));

  ClientOptions options = api->options();
  options.endpoints = {"http://" + ports["admin"]};
  options.patience = 1ms;
  ApiClient through_twin = ApiClient::create(options).value();
  EXPECT_FALSE(through_twin.get_group("acme").ok());
  EXPECT_FALSE(through_twin.put_group(group_with_cap(Rate{40'000'000})).ok());
  EXPECT_EQ(api->get_group("acme").value().definition.limits.caps[0], Rate{20'000'000});
  EXPECT_TRUE(set_cap(Rate{30'000'000}));
}

}  // namespace
}  // namespace tidegate
