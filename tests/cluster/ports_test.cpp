// What a running region does with the bytes that reach its ports.
#include <random>

#include "cluster/fixture.h"
#include "net/frame.h"
#include "net/secrets.h"

namespace tidegate {
namespace {

Endpoint endpoint_of(std::string_view address) {
  return Endpoint::parse(address.substr(address.rfind('/') + 1)).value();
}

class Ports : public RunningCluster {
 protected:
  [[nodiscard]] std::map<NodeId, Endpoint> control_ports() const {
    std::map<NodeId, Endpoint> ports;
    for (const auto& node : cluster->manifest().servers) ports[node.id] = endpoint_of(node.control);
    for (const auto& node : cluster->manifest().allocators) ports[node.id] = endpoint_of(node.control);
    return ports;
  }

  std::string noise(std::size_t longest) {
    std::string bytes(random() % longest + 1, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  }

  // Takes a killed allocator's place for a moment, and keeps what the other nodes send to it.
  std::vector<std::string> record_messages_for(NodeId allocator) {
    fault({"kill", to_string(allocator)});
    absl::StatusOr<Fd> stand_in;
    wait_until(kPatience,
               [&] { return (stand_in = bind_udp(control_ports()[allocator], PortUse::kReserved)).ok(); });
    DatagramBatch batch(16, 2000);
    std::vector<std::string> recorded;
    wait_until(kPatience, [&] {
      for (const std::string_view datagram : batch.read(stand_in.value())) recorded.emplace_back(datagram);
      return recorded.size() >= 40;
    });
    return recorded;
  }

  void expect_full_service() {
    ASSERT_TRUE(set_cap(Rate{20'000'000}));
    for (const auto& node : cluster->manifest().servers) {
      EXPECT_TRUE(sink.gets_packet_via(node.data));
      EXPECT_EQ(http_status(node.health, "/readyz"), 200);
    }
  }

  std::mt19937 random{7};
};

TEST_F(Ports, JumboPacketsPassUnchanged) { EXPECT_TRUE(sink.gets_packet_via(server(0).data, 9000)); }

TEST_F(Ports, AFloodIsCutToTheCapAndStaysInOrder) { expect_flood_is_cut_to_10_mbps(server(0).data, sink); }

TEST_F(Ports, WhatAPausedServersSocketCannotHoldIsCounted) {
  constexpr std::uint64_t kSent = 10'000;
  fault({"pause", "s0"});
  for (std::uint64_t i = 0; i < kSent; ++i) send_datagram(endpoint_of(server(0).data), vxlan_datagram(1500));
  fault({"resume", "s0"});
  EXPECT_TRUE(wait_until(kPatience, [&] {
    const NodeCounters counters = gauges(server_id(0)).counters;
    return counters.packets_overflowed > 0 &&
           counters.packets_received + counters.packets_overflowed == kSent;
  }));
}

TEST_F(Ports, MalformedPacketsAreDroppedAndCounted) {
  const std::string whole = vxlan_datagram(64);
  const Endpoint port = endpoint_of(server(0).data);
  for (std::size_t size = 0; size < whole.size(); ++size) send_datagram(port, whole.substr(0, size));
  for (int i = 0; i < 20; ++i) send_datagram(port, noise(2000));
  send_datagram(port, vxlan_datagram(20'000) + std::string(100, '.'));
  EXPECT_TRUE(wait_until(
      kPatience, [&] { return gauges(server_id(0)).counters.packets_malformed == whole.size() + 21; }));
  EXPECT_THAT(sink.arrivals(), testing::IsEmpty());
  expect_full_service();
}

TEST_F(Ports, NoiseAndForeignKeysAreRefusedOnEveryControlPort) {
  const Keyring foreign = Keyring::parse(random_secret()).value();
  wire::Envelope message;
  message.mutable_lease();
  for (const auto& [node, port] : control_ports()) {
    const std::string forged = seal_frame(foreign, allocator_id(0), node, message);
    for (int i = 0; i < 10; ++i) {
      send_datagram(port, noise(3000));
      send_datagram(port, forged);
      send_stream(port, noise(3000));
      send_stream(port, with_length(forged));
    }
    const NodeId receiver = node;
    EXPECT_TRUE(
        wait_until(kPatience, [&] { return gauges(receiver).counters.control_messages_refused == 40; }));
  }
  expect_full_service();
}

TEST_F(Ports, NoiseLeavesEveryHttpPortServing) {
  std::vector<std::string> urls;
  for (const auto& node : cluster->manifest().servers) urls.push_back(node.health);
  for (const auto& node : cluster->manifest().allocators) urls.push_back(node.admin);
  const std::string request = "PUT /v1/groups/acme HTTP/1.1\r\nContent-Length: 99\r\n\r\n{\"mode\"";
  for (const std::string& url : urls) {
    for (int i = 0; i < 10; ++i) send_stream(endpoint_of(url), noise(30'000));
    for (std::size_t size = 0; size < request.size(); size += 4)
      send_stream(endpoint_of(url), request.substr(0, size));
  }
  for (const auto& node : cluster->manifest().allocators)
    EXPECT_EQ(http_status(node.admin, "/v1/groups/acme"), 401);
  expect_full_service();
}

TEST_F(Ports, RecordedMessagesDoNoHarmWhenReplayedCutShortOrRedirected) {
  const NodeId receiver = allocator_id(1);
  const std::vector<std::string> recorded = record_messages_for(receiver);
  ASSERT_GE(recorded.size(), 40);
  fault({"start", "all"});
  ASSERT_TRUE(set_cap(Rate{30'000'000}));
  for (const auto& [node, port] : control_ports()) {
    // One that names a peer without a session is shed, as that peer may have missed a restart.
    const auto turned_away = [this, at = node] {
      const NodeCounters counters = gauges(at).counters;
      return counters.control_messages_refused + counters.control_messages_shed;
    };
    const std::size_t expected = turned_away() + 2 * recorded.size();
    for (const std::string& frame : recorded) {
      send_datagram(port, frame);
      send_datagram(port, frame.substr(0, random() % frame.size()));
    }
    EXPECT_TRUE(wait_until(kPatience, [&] { return turned_away() == expected; })) << to_string(node);
  }
  EXPECT_EQ(api->get_group("acme").value().definition, group_with_cap(Rate{30'000'000}));
  expect_full_service();
}

TEST_F(Ports, TheClusterKeyRotatesWithoutARefusedMessage) {
  const std::filesystem::path key_file = layout.dir / "cluster.key";
  const std::string old_key = read_small_file(key_file).value();
  const std::string new_key = random_secret() + "\n";
  const auto all_logs_say = [&](const std::string& phrase, std::size_t times) {
    return std::ranges::all_of(control_ports(), [&](const auto& port) {
      const std::string log = read_small_file(layout.log(port.first)).value();
      std::size_t found = 0;
      for (std::size_t at = 0; (at = log.find(phrase, at)) != std::string::npos; ++at) ++found;
      return found == times;
    });
  };
  ASSERT_TRUE(write_private_file(key_file, "too short").ok());
  ASSERT_TRUE(wait_until(kPatience, [&] { return all_logs_say("keeping the present cluster keys", 1); }));
  std::size_t steps = 0;
  for (const std::string& keys : {old_key + new_key, new_key + old_key, new_key}) {
    ASSERT_TRUE(write_private_file(key_file, keys).ok());
    ++steps;
    ASSERT_TRUE(wait_until(kPatience, [&] { return all_logs_say("cluster key(s) from", steps); }));
    expect_full_service();
  }
  for (const auto& [node, port] : control_ports())
    EXPECT_EQ(gauges(node).counters.control_messages_refused, 0);
  EXPECT_TRUE(all_logs_say(new_key.substr(0, 16), 0));

  send_datagram(control_ports()[server_id(0)],
                seal_frame(Keyring::parse(old_key).value(), allocator_id(0), server_id(0), {}));
  EXPECT_TRUE(
      wait_until(kPatience, [&] { return gauges(server_id(0)).counters.control_messages_refused == 1; }));
}

}  // namespace
}  // namespace tidegate
