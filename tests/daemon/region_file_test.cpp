#include "daemon/region_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <set>
#include <span>

#include "base/status.h"

namespace tidegate {
namespace {

using nlohmann::json;

json region_with(int servers) {
  json file = {{"min_cap", "10Gbps"}, {"next_hop", "192.0.2.1:4789"}};
  file["allocators"].push_back({{"id", "a0"}, {"control", "[2001:db8::1]:7400"}, {"admin", "[::1]:7443"}});
  for (int i = servers - 1; i >= 0; --i) {
    const std::string host = "198.51.100." + std::to_string(i);
    file["servers"].push_back({{"id", "s" + std::to_string(i)},
                               {"control", host + ":7400"},
                               {"data", host + ":4789"},
                               {"health", host + ":7480"}});
  }
  return file;
}

RegionFile parsed(const json& file) { return parse_region_file(file.dump(), "/etc/tidegate").value(); }

TEST(RegionFile, FillsInTheDefaults) {
  json text = region_with(2);
  text["servers"][0]["next_hop"] = "192.0.2.2:4789";
  const RegionFile file = parsed(text);
  EXPECT_EQ(file.key_file, "/etc/tidegate/cluster.key");
  EXPECT_EQ(file.directory_of(server_id(1)), "/var/lib/tidegate/s1");
  EXPECT_EQ(file.server(server_id(0))->next_hop, "192.0.2.1:4789");
  EXPECT_EQ(file.server(server_id(1))->next_hop, "192.0.2.2:4789");
}

TEST(RegionFile, ControlTakesASecondAddress) {
  json text = region_with(2);
  for (json* const node : {&text["servers"][0], &text["allocators"][0]})
    (*node)["control"] = {"192.0.2.9:1", "[::1]:2"};
  EXPECT_EQ(parsed(text).servers[0].control, "192.0.2.9:1");
  EXPECT_EQ(parsed(text).servers[0].second_control, Endpoint::parse("[::1]:2").value());
  EXPECT_EQ(parsed(text).allocators[0].second_control, Endpoint::parse("[::1]:2").value());
  text["servers"][0]["control"] = json::array({"192.0.2.9:1"});
  EXPECT_EQ(parsed(text).servers[0].second_control, std::nullopt);
  for (const char* const wrong :
       {"[]", "7", R"(["[::1]:1", 2])", R"(["[::1]:1", "[::1]:1"])", R"(["[::1]:1", "host:2"])",
        R"(["[::1]:1", "[::]:2"])", R"(["[::]:1", "[::1]:2"])", R"(["[::1]:1", "[::1]:0"])",
        R"(["[::1]:1", "[::1]:2", "[::1]:3"])"}) {
    text["servers"][0]["control"] = json::parse(wrong);
    EXPECT_THAT(message_of(parse_region_file(text.dump(), "/").status()),
                testing::HasSubstr("servers[0]: control: "))
        << wrong;
  }
}

TEST(RegionFile, AnAttachedServerHasDevicesInPlaceOfARelaysSettings) {
  json text = region_with(2);
  json& server = text["servers"][0];
  const auto refusal = [&] { return message_of(parse_region_file(text.dump(), "/").status()); };
  server["attach"] = {"lan0", "lan1"};
  EXPECT_THAT(refusal(), testing::HasSubstr("data: it is for relays"));
  server.erase("data");
  EXPECT_THAT(parsed(text).server(server_id(1))->ports.entries, testing::ElementsAre("lan0", "lan1"));
  EXPECT_TRUE(founding_region(parsed(text)).ok());
  for (const char* const devices :
       {"[]", R"("lan0")", "[7]", R"(["a", "a"])", R"(["sixteen-letters0"])", R"(["*"])", R"(["tap*i0"])",
        R"(["tap**"])", R"(["lan0 "])", R"(["lan\" accept"])"}) {
    server["attach"] = json::parse(devices);
    EXPECT_THAT(refusal(), testing::HasSubstr("servers[0]: attach: ")) << devices;
  }
}

TEST(RegionFile, UplinksTakeThePlaceOfAttachAndBothTakePatterns) {
  json text = region_with(2);
  json& server = text["servers"][0];
  server.erase("data");
  server["uplinks"] = {"wan0", "enp*"};
  const PortList ports = parsed(text).server(server_id(1))->ports;
  EXPECT_TRUE(ports.are_uplinks);
  for (const char* const name : {"wan0", "enp", "enp3s0"}) EXPECT_TRUE(ports.matches(name)) << name;
  for (const char* const name : {"wan", "wan00", "en", "xenp0"}) EXPECT_FALSE(ports.matches(name)) << name;
  server["attach"] = {"tap*"};
  EXPECT_THAT(message_of(parse_region_file(text.dump(), "/").status()),
              testing::HasSubstr("would pay twice"));
}

TEST(RegionFile, XdpNeedsAnAttachedDeviceAndAnother) {
  json text = region_with(2);
  json& server = text["servers"][0];
  const auto refusal = [&] { return message_of(parse_region_file(text.dump(), "/").status()); };
  server["xdp"] = {"lan0", "wan0"};
  EXPECT_THAT(refusal(), testing::HasSubstr("xdp: it is for a server that has `attach`"));
  server.erase("data");
  server["attach"] = {"lan0", "lan1"};
  EXPECT_THAT(parsed(text).server(server_id(1))->xdp, testing::ElementsAre("lan0", "wan0"));
  for (const char* const devices :
       {"[]", "true", R"(["lan0", "lan1"])", R"(["wan0", "wan1"])", R"(["lan0", "wan*"])"}) {
    server["xdp"] = json::parse(devices);
    EXPECT_THAT(refusal(), testing::HasSubstr("servers[0]: xdp: ")) << devices;
  }
}

TEST(RegionFile, AWireHasTwoPortsAndAThreadForEachCore) {
  json text = region_with(2);
  json& server = text["servers"][0];
  const auto refusal = [&] { return message_of(parse_region_file(text.dump(), "/").status()); };
  server["wire"] = {{"outside", "03:00.0"}, {"members", "net_memif0,id=1"}, {"cores", {4, 2}}};
  EXPECT_THAT(refusal(), testing::HasSubstr("data: it is not for a server that has `wire`"));
  server.erase("data");
  EXPECT_EQ(parsed(text).server(server_id(1))->threads, 2);
  EXPECT_TRUE(founding_region(parsed(text)).ok());
  server["threads"] = 1;
  for (const char* const wire :
       {"[]", R"({"outside": "a"})", R"({"outside": "a", "members": ""})",
        R"({"outside": "a,id=0", "members": "a,id=1"})", R"({"outside": "a", "members": "b", "inside": "c"})",
        R"({"outside": "a", "members": "b", "cores": [1, 2]})",
        R"({"outside": "a", "members": "b", "cores": [-1]})",
        R"({"outside": "a", "members": "b", "cores": [4096]})"}) {
    server["wire"] = json::parse(wire);
    EXPECT_THAT(refusal(), testing::HasSubstr("servers[0]: wire: ")) << wire;
  }
}

TEST(RegionFile, ToleratesOneDeadServerInTwenty) {
  for (const auto& [servers, dead] : {std::pair{4, 0}, {5, 1}, {20, 1}, {21, 2}, {96, 5}}) {
    EXPECT_EQ(parsed(region_with(servers)).tolerated_dead, dead) << servers;
  }
}

TEST(RegionFile, AServersSeedsAreAllItsPeersAndTheFirstAreOfEveryZone) {
  RegionFile file;
  for (std::uint16_t i = 0; i < 96; ++i)
    file.servers.push_back({.id = server_id(i), .zone = std::to_string(i % 3)});
  const std::vector<NodeId> seeds = file.seeds_of(server_id(2));
  EXPECT_EQ(std::set(seeds.begin(), seeds.end()).size(), 95);
  for (int zone = 0; zone < 3; ++zone)
    EXPECT_GE(std::ranges::count(std::span(seeds).first(32), zone, [](NodeId id) { return id.index % 3; }),
              10);
}

TEST(RegionFile, FoundsASortedRoster) {
  const Region region = founding_region(parsed(region_with(2))).value();
  EXPECT_THAT(region.servers, testing::ElementsAre(RosterEntry{server_id(0), "198.51.100.0:7400"},
                                                   RosterEntry{server_id(1), "198.51.100.1:7400"}));
  EXPECT_EQ(region.replicas.at(0).address, "[2001:db8::1]:7400");
  EXPECT_EQ(region.min_cap, Rate{10'000'000'000});
}

TEST(RegionFile, FoundsNoRegionThatCannotWork) {
  const auto refusal = [](const json& file) { return message_of(founding_region(parsed(file)).status()); };
  const std::vector<std::tuple<std::string, json, std::string>> mistakes = {
      {"/servers/0/control", "198.51.100.0:7400", "address: s0 and s1 cannot both be at"},
      {"/servers/0/control", "198.51.100.1:0", "s1: control: '198.51.100.1:0': the port must not be 0"},
      {"/allocators/0/control", "[::]:7400", "a0: control: '[::]:7400': it must name one host"},
      {"/next_hop", "0.0.0.0:4789", "s1: the next hop: '0.0.0.0:4789': it must name one host"},
      {"/ingress_next_hop", "192.0.2.2:0", "s1: the next hop: '192.0.2.2:0': the port must not be 0"},
  };
  for (const auto& [place, value, expected] : mistakes) {
    json file = region_with(2);
    file[json::json_pointer(place)] = value;
    EXPECT_THAT(refusal(file), testing::StartsWith(expected));
  }

  json file = region_with(1);
  for (int i = 1; i < 10; ++i) {
    const std::string host = "192.0.2." + std::to_string(i);
    file["allocators"].push_back(
        {{"id", "a" + std::to_string(i)}, {"control", host + ":7400"}, {"admin", host + ":7443"}});
  }
  EXPECT_THAT(refusal(file), testing::HasSubstr("a region has 1 to 9 allocators"));

  file = region_with(1025);
  for (int port = 1; json & server : file["servers"])
    server["control"] = "192.0.2.9:" + std::to_string(port++);
  EXPECT_THAT(refusal(file), testing::HasSubstr("at most 1024 servers"));
  file["servers"].erase(0);
  EXPECT_EQ(refusal(file), "");
}

TEST(RegionFile, OnlyAFoundersMustListMoreServersThanMayBeDead) {
  json file = region_with(2);
  file["tolerated_dead"] = 2;
  EXPECT_THAT(message_of(founding_region(parsed(file)).status()),
              testing::HasSubstr("more servers than the 2"));
}

TEST(RegionFile, OnlyAFoundersMustHaveRoomForItsServers) {
  json file = region_with(30);
  file["max_servers"] = 1;
  EXPECT_THAT(message_of(founding_region(parsed(file)).status()),
              testing::HasSubstr("max_servers allows at most 1"));
  EXPECT_THAT(ignored_limits(parsed(file).stated_limits, founding_region(parsed(region_with(30))).value()),
              testing::ElementsAre(testing::HasSubstr("ignoring max_servers 1")));
}

TEST(RegionFile, NamesTheFieldAndTheCause) {
  const std::vector<std::tuple<std::string, json, std::string>> mistakes = {
      {"/nexthop", "x", "nexthop: there is no such setting"},
      {"/min_cap", "1kbps", "min_cap: it must be"},
      {"/tolerated_dead", 5000, "tolerated_dead: it must be 0 to "},
      {"/max_servers", -1, "max_servers: it must be a whole number"},
      {"/servers/0/threads", 0U, "servers[0]: threads: it must be 1 to 64"},
      {"/tls_key_file", "key.pem", "tls_certificate_file: it is missing"},
      {"/servers/1/id", "s1", "servers[1]: id: s1 is listed twice"},
      {"/servers/0/id", "a1", "servers[0]: id: it must be a name such as s0"},
      {"/servers/0/data", 4789, "servers[0]: data: it must be a string"},
      {"/allocators", json::array(), "allocators: at least one is needed"},
  };
  for (const auto& [place, value, expected] : mistakes) {
    json file = region_with(2);
    file[json::json_pointer(place)] = value;
    EXPECT_THAT(message_of(parse_region_file(file.dump(), "").status()), testing::StartsWith(expected));
  }
  EXPECT_THAT(message_of(parse_region_file("{\n\"min_cap\" 1}", "").status()), testing::HasSubstr("line 2"));
}

}  // namespace
}  // namespace tidegate
