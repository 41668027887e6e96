// Times the operator's commands, and a storm of writes, on a region of real processes that carries no
// packets.
//
//   admin_bench [SERVERS GROUPS MEMBERS]
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <fstream>
#include <future>
#include <thread>

#include "base/check.h"
#include "client/api_client.h"
#include "cluster/cluster.h"
#include "csv/groups_file.h"
#include "net/socket.h"
#include "region_size.h"
#include "scenario/workload.h"
#include "support/scratch_dir.h"

namespace tidegate {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kStormLength = 5s;

double millis_since(Clock::time_point start) { return to_seconds(Clock::now() - start) * 1e3; }

std::string spread_of(std::vector<double> millis) {
  std::ranges::sort(millis);
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms", millis.at(millis.size() / 2),
                     millis.at(millis.size() * 99 / 100), millis.back());
}

void time_commands(const ScratchDir& dir, const GroupDefinition& sample) {
  const std::string address = to_string(sample.members.at(0).base);
  for (const std::string& command : std::vector<std::string>{
           "import groups.csv --dry-run", "import groups.csv --wait", "status", "group get " + sample.name,
           "group list", "group set extra --cap 1Gbps --json", "group set extra --cap 2Gbps --wait",
           "backup saved", "member move extra " + address + " --wait", "member find " + address, "changes",
           "export out.csv", "restore saved --discard-later-changes --wait", "group delete extra --wait"}) {
    const std::string line = fmt::format("cd '{}' && '{}' {} --dir cluster >/dev/null", dir.path().string(),
                                         TIDEGATE_PROGRAM, command);
    const auto start = Clock::now();
    check(std::system(line.c_str()) == 0, "the command succeeds");
    fmt::print("{:8.0f} ms  {}\n", millis_since(start), command);
  }
}

// Changes one group's cap after another until `end`, and returns how long each change took.
std::vector<double> write_until(Clock::time_point end, ApiClient client,
                                std::span<const GroupDefinition> groups, std::atomic<std::uint64_t>& turn) {
  std::vector<double> millis;
  while (Clock::now() < end) {
    const std::uint64_t mine = turn++;
    const auto start = Clock::now();
    check(client.edit_group(groups[mine % groups.size()].name, {.egress_cap = Rate{20'000'000 + mine}}).ok(),
          "a write succeeds");
    millis.push_back(millis_since(start));
  }
  return millis;
}

// From an acknowledgement until every server has reported the change, which includes a heartbeat's wait.
std::vector<double> probe_until(Clock::time_point end, ApiClient client) {
  std::vector<double> millis;
  for (std::uint64_t cap = 20'000'000; Clock::now() < end; ++cap) {
    const std::uint64_t version = client.put_group({"probe", {{Rate{cap}, Rate{cap}}}}).value();
    const auto start = Clock::now();
    check(client.wait_until_applied(version, 30s).value().stragglers.empty(),
          "every server applies a change");
    millis.push_back(millis_since(start));
  }
  return millis;
}

// Writers are spread evenly over the replicas.
ApiClient client_for(const ClientOptions& options, std::size_t writer) {
  ApiClient client = ApiClient::create(options).value();
  for (std::size_t skip = writer % options.endpoints.size(); skip > 0; --skip) client.prefer_next();
  return client;
}

void storm(const ClientOptions& options, std::span<const GroupDefinition> groups, std::size_t writers) {
  std::atomic<std::uint64_t> turn = 0;
  const auto start = Clock::now();
  std::vector<std::future<std::vector<double>>> results;
  results.reserve(writers);
  for (std::size_t i = 0; i < writers; ++i) {
    results.push_back(std::async(std::launch::async, write_until, start + kStormLength,
                                 client_for(options, i), groups, std::ref(turn)));
  }
  auto applied =
      std::async(std::launch::async, probe_until, start + kStormLength, ApiClient::create(options).value());
  std::vector<double> saved;
  for (auto& result : results) std::ranges::copy(result.get(), std::back_inserter(saved));
  const double rate = static_cast<double>(saved.size()) / millis_since(start) * 1e3;
  fmt::print("{} writers: {:.0f} changes a second\n  saved:   {}\n  applied: {}\n", writers, rate,
             spread_of(saved), spread_of(applied.get()));
}

void report_costs(const Cluster& cluster) {
  std::uint64_t leases_lost = 0;
  for (const auto& server : cluster.manifest().servers)
    leases_lost += cluster.report(server.id).gauges.counters.leases_lost;
  fmt::print("leases lost: {}; allocators' peak memory:", leases_lost);
  for (const auto& allocator : cluster.manifest().allocators)
    fmt::print(" {} MB", cluster.report(allocator.id).peak_memory_bytes / 1'000'000);
  fmt::print("\n");
}

// Returns once every server has all the groups.
void put_each(const ClientOptions& options, std::span<const GroupDefinition> groups, std::size_t writers) {
  std::atomic<std::size_t> turn = 0;
  const auto put_some = [&](ApiClient client) {
    std::uint64_t version = 0;
    for (std::size_t mine = turn++; mine < groups.size(); mine = turn++)
      version = client.put_group(groups[mine]).value();
    check(client.wait_until_applied(version, 30s).value().stragglers.empty(), "every server has the groups");
  };
  const auto start = Clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(writers);
  for (std::size_t i = 0; i < writers; ++i) threads.emplace_back(put_some, client_for(options, i));
  threads.clear();
  fmt::print("{:8.0f} ms  a PUT for each group, {} at a time\n", millis_since(start), writers);
}

std::unique_ptr<Cluster> start_region(const std::filesystem::path& dir, std::uint16_t servers,
                                      const Fd& next_hop) {
  const auto start = Clock::now();
  auto cluster = Cluster::up({.dir = dir,
                              .servers = servers,
                              .next_hops = {Endpoint::of_socket(next_hop.get()).to_string()},
                              .program = TIDEGATE_PROGRAM});
  fmt::print("{:8.0f} ms  cluster up\n", millis_since(start));
  return std::move(cluster).value();
}

void operate(std::span<const GroupDefinition> groups, std::uint16_t servers, const Fd& next_hop) {
  const ScratchDir dir;
  std::ofstream(dir / "groups.csv") << csv::write_groups(groups);
  const auto cluster = start_region(dir / "cluster", servers, next_hop);
  time_commands(dir, groups.front());
  report_costs(*cluster);
  for (const std::size_t writers : {1, 128})
    storm(local_cluster_options(dir / "cluster").value(), groups, writers);
  check(cluster->apply(scenario::parse_fault("kill", "follower", "").value()).ok(), "a follower is killed");
  fmt::print("With a follower dead, ");
  storm(local_cluster_options(dir / "cluster").value(), groups, 128);
  report_costs(*cluster);
}

void run(const scenario::WorkloadOptions& size) {
  const std::vector<GroupDefinition> groups = scenario::generate_workload(size).groups;
  const Fd next_hop = bind_udp(Endpoint::loopback(0)).value();
  operate(groups, size.servers, next_hop);
  for (const std::size_t writers : {16, 1}) {
    const ScratchDir dir;
    const auto cluster = start_region(dir / "cluster", size.servers, next_hop);
    put_each(local_cluster_options(dir / "cluster").value(), groups, writers);
    report_costs(*cluster);
  }
}

}  // namespace
}  // namespace tidegate

int main(int argc, char** argv) { tidegate::run(tidegate::region_size(argc, argv)); }
