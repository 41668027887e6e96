// Packets a second through one server's data port, beside two forwarders that do not police. The bare one
// uses the same socket calls, but sends all from one port and with one traffic class. The other has the
// server's reader and writer, which keep those. All are flooded with more than they can take.
//
//   socket_bench TIDEGATE_PROGRAM [ROUNDS [THREADS]]
#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <functional>
#include <random>
#include <thread>

#include "client/api_client.h"
#include "cluster/cluster.h"
#include "daemon/relay/data_reader.h"
#include "daemon/relay/data_writer.h"
#include "net/clock.h"
#include "net/datagram_batch.h"
#include "net/socket.h"
#include "net/timely_sender.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kGroups = 30'000;
constexpr std::uint32_t kMembersEach = 50;
constexpr std::uint32_t kBusyGroups = 700;
constexpr std::uint32_t kFullGroups = 2;
constexpr std::uint32_t kFirstMember = 0x64400000;
constexpr std::uint32_t kSpareFloodThreads = 3;
constexpr std::uint32_t kInterleavingThreads = 16;  // Each is slow without segmentation.
constexpr std::size_t kFlowsPerFlood = 16;
constexpr Duration kWarmUp = 500ms;
constexpr Duration kMeasured = 1s;

struct Mix {
  std::string name;
  std::vector<std::uint32_t> lengths;
  std::uint32_t groups = kBusyGroups;
  std::uint32_t first_group = 0;
  bool interleaved = false;  // Flows take turns packet by packet, not in trains.
};

// The caps are unscaled, so that every packet is policed and passes, but for the last few groups'.
std::vector<GroupDefinition> make_groups() {
  constexpr Rate kCap{400'000'000'000};
  constexpr Rate kFullCap{100'000'000};
  std::vector<GroupDefinition> groups(kGroups);
  for (std::uint32_t i = 0; i < kGroups * kMembersEach; ++i) {
    groups[i % kGroups].members.push_back(Prefix::single(Address::ipv4(kFirstMember + i)));
  }
  for (std::uint32_t i = 0; i < kGroups; ++i) {
    groups[i].name = fmt::format("g{}", i);
    const Rate cap = i < kGroups - kFullGroups ? kCap : kFullCap;
    groups[i].limits.caps = {cap, cap};
  }
  return groups;
}

void flood(const std::stop_token& stop, const Endpoint& to, const Mix& mix, int seed) {
  std::mt19937 random(seed);
  const auto busy_member = [&] {
    return Address::ipv4(kFirstMember + mix.first_group + random() % mix.groups +
                         random() % kMembersEach * kGroups);
  };
  std::vector<std::string> datagrams(4096);
  for (std::string& datagram : datagrams) {
    const PacketHeader header{busy_member(), busy_member(), mix.lengths[random() % mix.lengths.size()]};
    datagram.resize(kVxlanOverhead + header.length);
    build_vxlan(header, std::as_writable_bytes(std::span(datagram)));
  }
  const std::vector<std::string_view> views(datagrams.begin(), datagrams.end());
  std::vector<Fd> flows(kFlowsPerFlood);
  for (Fd& flow : flows) flow = open_socket(to.family(), SOCK_DGRAM);
  TimelySender sender;
  const std::size_t each = mix.interleaved ? 1 : views.size() / flows.size();
  while (!stop.stop_requested()) {
    for (std::size_t i = 0; i < flows.size(); ++i)
      sender.send({flows[i], to}, std::span(views).subspan(i * each, each), local_now() + 1h);
  }
}

void forward_bare(const std::stop_token& stop, const Fd& socket, const Endpoint& next_hop) {
  DatagramBatch batch(64, 9216);
  TimelySender sender;
  while (!stop.stop_requested()) {
    pollfd input{.fd = socket.get(), .events = POLLIN};
    if (!batch.was_full()) poll(&input, 1, 100);
    sender.send({socket, next_hop}, batch.read(socket), local_now() + 1h);
  }
}

void forward_unpoliced(const std::stop_token& stop, const DataSocket& socket) {
  DataReader reader(socket);
  DataWriter writer(*socket.next_hops);
  while (!stop.stop_requested()) {
    pollfd input{.fd = socket.inlet.get(), .events = POLLIN};
    if (!reader.was_full()) poll(&input, 1, 100);
    reader.read(UINT16_MAX);
    writer.send(reader.packets().datagrams, local_now() + 1h);
  }
}

std::vector<DataSocket> open_forwarder(const Endpoint& next_hop, std::uint32_t threads) {
  const Endpoint free = Endpoint::of_socket(bind_udp(Endpoint::loopback(0))->get());
  return open_data_sockets({.data = free.to_string(), .next_hop = next_hop.to_string(), .threads = threads},
                           PortUse::kExclusive)
      .value();
}

double packets_per_second(const Endpoint& forwarder, const std::function<std::uint32_t()>& count,
                          const Mix& mix, std::uint32_t threads) {
  std::vector<std::jthread> senders(mix.interleaved ? kInterleavingThreads : threads + kSpareFloodThreads);
  for (int seed = 0; std::jthread & sender : senders) sender = std::jthread(flood, forwarder, mix, seed++);
  std::this_thread::sleep_for(kWarmUp);
  const Instant start = local_now();
  const std::uint32_t before = count();
  std::this_thread::sleep_for(kMeasured);
  return (count() - before) / to_seconds(local_now() - start);
}

std::string summary(std::vector<double>& rates) {
  std::ranges::sort(rates);
  return fmt::format("{:.0f}k ({:.0f}-{:.0f})", rates[rates.size() / 2] / 1e3, rates.front() / 1e3,
                     rates.back() / 1e3);
}

void compare(const std::filesystem::path& program, const std::filesystem::path& dir, int rounds,
             std::uint32_t threads) {
  const Fd sink = bind_udp(Endpoint::loopback(0)).value();
  const Endpoint next_hop = Endpoint::of_socket(sink.get());
  const auto cluster = Cluster::up({.dir = dir,
                                    .servers = 1,
                                    .next_hops = {next_hop.to_string()},
                                    .threads = threads,
                                    .program = program})
                           .value();
  const std::uint64_t version =
      ApiClient::create(local_cluster_options(dir).value())->load_groups(make_groups()).value();
  if (const absl::Status settled = cluster->wait_until_settled(version, 60s); !settled.ok()) {
    throw std::runtime_error(settled.ToString());
  }
  const Endpoint policed = Endpoint::parse(cluster->manifest().servers[0].data).value();

  const std::vector<DataSocket> bare_sockets = open_forwarder(next_hop, threads);
  const std::vector<DataSocket> unpoliced_sockets = open_forwarder(next_hop, threads);
  const Endpoint bare = Endpoint::of_socket(bare_sockets[0].inlet.get());
  const Endpoint unpoliced = Endpoint::of_socket(unpoliced_sockets[0].inlet.get());
  std::deque<std::jthread> forwarders;
  for (std::uint32_t i = 0; i < threads; ++i) {
    forwarders.emplace_back(forward_bare, std::cref(bare_sockets[i].inlet), next_hop);
    forwarders.emplace_back(forward_unpoliced, std::cref(unpoliced_sockets[i]));
  }

  const std::vector<std::uint32_t> imix = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1500};
  std::vector<Mix> mixes = {{"64 bytes", {64}},
                            {"1,500 bytes", {1500}},
                            {"imix", imix},
                            {"one group", {64}, 1},
                            {"a third full", {1500}, 3 * kFullGroups, kGroups - 3 * kFullGroups}};
  // Such senders cannot flood more threads.
  if (threads == 1) {
    mixes.push_back({.name = "interleaved", .lengths = {1500}, .interleaved = true});
    mixes.push_back({.name = "its imix", .lengths = imix, .interleaved = true});
  }
  // Nobody reads the sink, so its count of drops is the count of arrivals. Full caps' drops never get there.
  const std::function<std::uint32_t()> arrived = [&] { return datagrams_overflowed(sink); };
  const std::function<std::uint32_t()> decided = [&] {
    return static_cast<std::uint32_t>(cluster->report(server_id(0)).gauges.counters.packets_received);
  };
  fmt::print("{:<12} {:<18} {:<18} {:<18} of bare; of unpoliced\n", "a second", "bare", "unpoliced",
             "tidegate");
  for (const Mix& mix : mixes) {
    std::vector<double> bare_rates;
    std::vector<double> unpoliced_rates;
    std::vector<double> policed_rates;
    for (int round = 0; round < rounds; ++round) {
      bare_rates.push_back(packets_per_second(bare, arrived, mix, threads));
      unpoliced_rates.push_back(packets_per_second(unpoliced, arrived, mix, threads));
      policed_rates.push_back(
          packets_per_second(policed, mix.first_group == 0 ? arrived : decided, mix, threads));
    }
    fmt::print("{:<12} {:<18} {:<18} {:<18} ", mix.name, summary(bare_rates), summary(unpoliced_rates),
               summary(policed_rates));
    const double median = policed_rates[rounds / 2];
    fmt::print("{:.0f}%; {:.0f}%\n", 100 * median / bare_rates[rounds / 2],
               100 * median / unpoliced_rates[rounds / 2]);
  }
  fmt::print("leases lost: {}\n", cluster->report(server_id(0)).gauges.counters.leases_lost);
}

}  // namespace
}  // namespace tidegate

int main(int argc, char** argv) try {
  if (argc < 2) throw std::runtime_error("usage: socket_bench TIDEGATE_PROGRAM [ROUNDS [THREADS]]");
  std::string dir = std::filesystem::temp_directory_path() / "tidegate-bench-XXXXXX";
  if (mkdtemp(dir.data()) == nullptr) throw std::runtime_error("cannot create " + dir);
  tidegate::compare(argv[1], dir, argc > 2 ? std::max(std::stoi(argv[2]), 1) : 5,
                    argc > 3 ? std::max(std::stoi(argv[3]), 1) : 1);
  std::filesystem::remove_all(dir);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
