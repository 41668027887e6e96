// What a server keeps of a datagram's outer header, and where it sends it.
#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cluster/by_hand.h"
#include "net/timely_sender.h"
#include "packet/frames.h"

namespace tidegate {
namespace {

// A tunnel endpoint.
class Tunnel {
 public:
  struct Arrival {
    std::string bytes;
    Endpoint from;
    std::uint8_t traffic_class;
  };

  explicit Tunnel(const std::string& host) : socket_(bind_udp(Endpoint::parse(host + ":0").value()).value()) {
    enlarge_buffers(socket_, 4 << 20);
    report_traffic_class(socket_);
  }

  [[nodiscard]] std::string address() const { return Endpoint::of_socket(socket_.get()).to_string(); }

  void send(const std::string& to, std::string_view datagram, std::uint8_t traffic_class = 0) const {
    TimelySender().send({socket_, Endpoint::parse(to).value(), traffic_class}, {{datagram}},
                        local_now() + 1h);
  }

  const std::vector<Arrival>& arrivals() {
    for (std::span<const std::string_view> read; !(read = batch_.read(socket_)).empty();) {
      for (std::size_t i = 0; i < read.size(); ++i)
        arrivals_.push_back({std::string(read[i]), batch_.sender(i), batch_.traffic_class(i)});
    }
    return arrivals_;
  }

  // Repeats `attempt` until `datagram` has come.
  bool gets(const std::string& datagram, const std::function<void()>& attempt) {
    return wait_until(kPatience, [&] {
      attempt();
      return wait_until(200ms, [&] { return std::ranges::count(arrivals(), datagram, &Arrival::bytes) > 0; });
    });
  }

 private:
  Fd socket_;
  DatagramBatch batch_{16, 65'536, DatagramBatch::Headers::kKept};
  std::vector<Arrival> arrivals_;
};

std::string packet(const Address& from, const Address& to, std::uint32_t length = 100) {
  std::string datagram(kVxlanOverhead + length, '.');
  build_vxlan({from, to, length}, bytes_of(datagram));
  return datagram;
}

class Forwarding : public ByHand {
 protected:
  // `settings` replace those of the server.
  void start(const nlohmann::json& settings, Rate cap = Rate{1'000'000'000}) {
    nlohmann::json file = nlohmann::json::parse(read_small_file(config).value(), nullptr, true, true);
    file["servers"][0].update(settings);
    file["min_cap"] = "1Mbps";
    ASSERT_TRUE(write_private_file(config, file.dump()).ok());
    ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
    allocator_.emplace(command("allocator", "a0"));
    server_.emplace(command("server", "s0"));
    GroupDefinition group = group_with_cap(cap);
    group.members.push_back(parse_prefix("2001:db8::/64").value());
    ASSERT_EQ(api(30s).put_group(group).status(), absl::OkStatus());
    const Program::Outcome rollout = run_tidegate(
        {"rollout", "--wait", "--endpoint", "http://" + ports[1], "--token-file", scratch.path() / "tokens"});
    ASSERT_EQ(rollout.exit_code, 0) << rollout.output;
    ASSERT_TRUE(wait_until(kPatience, [&] { return http_status("http://" + ports[4], "/readyz") == 200; }));
  }

  // Sends far more than a 10 Mbps cap passes at once, so that some packets are held.
  static void expect_traffic_class_kept(const std::string& from, const std::string& data, Tunnel& hop) {
    const Tunnel sender(from);
    for (std::uint32_t mark = 0; mark < 512; ++mark)
      sender.send(data, vxlan_datagram(1250, mark), mark % 256);
    const std::string last = vxlan_datagram(1250, 1024);
    ASSERT_TRUE(hop.gets(last, [&] { sender.send(data, last); }));
    EXPECT_GT(hop.arrivals().size(), 4);
    for (const Tunnel::Arrival& arrival : hop.arrivals())
      ASSERT_EQ(arrival.traffic_class, mark_of(arrival.bytes) % 256);
  }

  const std::string& data = ports[3];
  Tunnel hop{"127.0.0.2"};

 private:
  std::optional<Program> allocator_;
  std::optional<Program> server_;
};

TEST_F(Forwarding, KeepsDscpAndEcn) {
  start({{"next_hop", hop.address()}}, Rate{10'000'000});
  expect_traffic_class_kept("127.0.0.1", data, hop);
}

TEST_F(Forwarding, KeepsDscpAndEcnOverIpv6) {
  if (!bind_udp(*Endpoint::parse("[::1]:0")).ok()) GTEST_SKIP() << "this machine has no IPv6";
  Tunnel hop6("[::1]");
  const std::string data6 = Tunnel("[::1]").address();
  start({{"next_hop", hop6.address()}, {"data", data6}}, Rate{10'000'000});
  expect_traffic_class_kept("[::1]", data6, hop6);
}

TEST_F(Forwarding, AFullCapMarksBothHeadersOfPacketsThatAllowIt) {
  start({{"next_hop", hop.address()}}, Rate{10'000'000});
  const std::size_t inner = kVxlanOverhead;
  std::string capable(inner + 1250, '.');
  build_vxlan({kOutsider, kMember, 1250, true}, bytes_of(capable));
  const std::string plain = packet(kOutsider, kMember, 1251);
  const auto is_marked = [&](const Tunnel::Arrival& arrival) { return (arrival.bytes[inner + 1] & 3) == 3; };
  constexpr std::uint8_t kExpeditedAndCapable = 0xba;
  const Tunnel sender("127.0.0.1");
  ASSERT_TRUE(wait_until(kPatience, [&] {
    for (int burst = 0; burst < 100; ++burst, std::this_thread::sleep_for(1ms)) {
      for (const std::string& datagram : {capable, plain, capable})
        sender.send(data, datagram, kExpeditedAndCapable);
    }
    return std::ranges::count_if(hop.arrivals(), is_marked) >= 10;
  }));
  for (const Tunnel::Arrival& arrival : hop.arrivals()) {
    ASSERT_EQ(arrival.traffic_class, kExpeditedAndCapable | (is_marked(arrival) ? 3 : 0));
    ASSERT_EQ(slow_sum(arrival.bytes.substr(inner, 20)), 0xffff);
    if (!is_marked(arrival)) continue;
    ASSERT_EQ(arrival.bytes.substr(inner + 12), capable.substr(inner + 12));
  }
}

TEST_F(Forwarding, GivesEachFlowOneSourcePortOfMany) {
  start({{"next_hop", hop.address()}, {"threads", 2}});
  std::deque<Tunnel> flows;
  while (flows.size() < 64) flows.emplace_back("127.0.0.1");
  for (std::uint32_t mark = 0; mark < 128; ++mark) {
    const std::string datagram = vxlan_datagram(100, mark);
    ASSERT_TRUE(hop.gets(datagram, [&] { flows[mark % 64].send(data, datagram); }));
  }
  std::set<std::uint16_t> used;
  std::set<std::pair<std::uint32_t, std::uint16_t>> pairs;
  for (const Tunnel::Arrival& arrival : hop.arrivals()) {
    used.insert(arrival.from.port());
    pairs.emplace(mark_of(arrival.bytes) % 64, arrival.from.port());
    EXPECT_TRUE(arrival.from.has_host_of(*Endpoint::parse(data)));
  }
  EXPECT_EQ(pairs.size(), 64);
  EXPECT_GE(used.size(), 24);  // About 40 are expected.
}

TEST_F(Forwarding, PassesPacketsOfAnySizeThatFits) {
  start({{"next_hop", hop.address()}});
  for (const std::uint32_t length : {9001, 20'000, 65'485}) {
    const std::string datagram = vxlan_datagram(length);
    EXPECT_TRUE(hop.gets(datagram, [&] { send_datagram(*Endpoint::parse(data), datagram); })) << length;
  }
}

TEST_F(Forwarding, SendsEachDirectionToItsOwnNextHop) {
  Tunnel inner("127.0.0.3");
  Tunnel other("127.0.0.1");
  start({{"next_hop", hop.address()}, {"ingress_next_hop", inner.address()}});
  constexpr Address kStranger = Address::ipv4(0xcb007101);
  const std::vector<std::tuple<Tunnel*, std::string, Tunnel*>> cases = {
      {&other, packet(kOutsider, kMember), &inner},
      {&other, packet(kMember, kOutsider), &hop},
      {&other, packet(kOutsider, kStranger), &hop},
      {&other, arp_datagram(1, kOutsider, kMember), &inner},
      {&other, arp_datagram(2, kMember, kOutsider), &hop},
      {&hop, packet(kOutsider, kStranger, 101), &inner},
      {&inner, packet(kStranger, kMember, 102), &hop}};
  for (const auto& each : cases) {
    const auto& [from, datagram, to] = each;
    EXPECT_TRUE(to->gets(datagram, [&] { std::get<0>(each)->send(data, std::get<1>(each)); }));
    Tunnel& wrong = to == &hop ? inner : hop;
    EXPECT_EQ(std::ranges::count(wrong.arrivals(), datagram, &Tunnel::Arrival::bytes), 0);
  }
}

class FullCap : public Forwarding, public testing::WithParamInterface<std::pair<Rate, int>> {};

// The second leaves no thread the slack for one packet.
INSTANTIATE_TEST_SUITE_P(Threads, FullCap,
                         testing::Values(std::pair{Rate{10'000'000}, 1}, std::pair{Rate{1'000'000}, 4}));

TEST_P(FullCap, PassesNeighbourDiscovery) {
  start({{"next_hop", hop.address()}, {"threads", GetParam().second}}, GetParam().first);
  const Tunnel sender("127.0.0.1");
  const std::string advertisement = advertisement_datagram(1);
  const std::string flood =
      packet(parse_address("2001:db8::1").value(), parse_address("2001:db8:1::1").value(), 500);
  constexpr int kAdvertisements = 10;
  for (int i = 0; i < 100 * kAdvertisements; ++i) {
    for (int j = 0; j < 12; ++j) sender.send(data, flood);
    if (i % 100 == 99) sender.send(data, advertisement);
    hop.arrivals();
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return std::ranges::count(hop.arrivals(), advertisement, &Tunnel::Arrival::bytes) == kAdvertisements;
  }));
}

TEST_F(Forwarding, NeighbourDiscoveryBeyondItsLimitIsOrdinaryTraffic) {
  start({{"next_hop", hop.address()}});
  const Tunnel sender("127.0.0.1");
  for (int i = 0; i < 200; ++i) sender.send(data, advertisement_datagram(1));
  EXPECT_TRUE(wait_until(kPatience, [&] { return hop.arrivals().size() == 200; }));
}

TEST_F(Forwarding, AFloodOfArpIsCutAndCrowdsOutNobody) {
  start({{"next_hop", hop.address()}});
  const Tunnel sender("127.0.0.1");
  const std::string flood = arp_datagram(1, kMember, kOutsider);
  const Instant began = local_now();
  for (int i = 0; i < 2000; ++i) sender.send(data, flood);
  const std::string modest = arp_datagram(2, kOutsider, kMember);
  EXPECT_TRUE(hop.gets(modest, [&] { sender.send(data, modest); }));
  const auto passed = std::ranges::count(hop.arrivals(), flood, &Tunnel::Arrival::bytes);
  EXPECT_GE(passed, 50);
  EXPECT_LE(passed, 50 * (1 + to_seconds(local_now() - began)));
}

}  // namespace
}  // namespace tidegate
