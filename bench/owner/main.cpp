// Times the owner for each ask, beside the least that any owner could take: see bench/README.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <set>

#include "base/check.h"
#include "limit.h"
#include "net/clock.h"
#include "scenario/random.h"
#include "scenario/workload.h"

namespace tidegate::bench {
namespace {

constexpr Duration kLength = 3s;
constexpr std::uint16_t kServers = 96;

// Caps of 1 to 5 Mbps, all full. Most have one paced flow, and the rest random packets on up to eight
// servers, a few of them floods. Some servers carry several times as much as others.
template <std::uint32_t kCaps>
scenario::Scenario small_full_caps(std::uint64_t seed) {
  scenario::Scenario scenario{.servers = kServers, .duration = kLength, .seed = seed};
  scenario::Random random(seed);
  for (std::uint32_t index = 0; index < kCaps; ++index) {
    const double cap = random.log_between(1e6, 5e6);
    const auto times_cap = [cap](double load) { return Rate{static_cast<std::uint64_t>(load * cap)}; };
    const Address member = Address::ipv4(0x6440'0001 + index);
    scenario.groups.push_back(
        {.limits = {.caps = {times_cap(1), times_cap(1)}}, .members = {Prefix::single(member)}});

    const bool is_spread = random.chance(0.3);
    std::set<std::uint16_t> servers;
    for (int i = 0; i < (is_spread ? 8 : 1); ++i)
      servers.insert(static_cast<std::uint16_t>(kServers * std::pow(random.unit(), 1.3)));
    scenario.rows.push_back({.end = kLength,
                             .source = member,
                             .destination = scenario::outside_address(Family::kIpv4),
                             .rate = times_cap(is_spread ? std::min(25.0, 1.3 * random.pareto(2)) : 1.2),
                             .bytes = 1500,
                             .pacing = is_spread ? scenario::Pacing::kPoisson : scenario::Pacing::kEven,
                             .servers = {servers.begin(), servers.end()}});
  }
  return scenario;
}

scenario::Scenario peak(std::uint64_t seed) {
  return scenario::generate_workload({.servers = kServers, .duration = kLength, .seed = seed});
}

// Two builds can then be compared while they share a core, and so the same noise.
Duration cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return to_duration(time);
}

Duration time_owner(const scenario::Scenario& scenario, const Recording& recording) {
  OwnerRig owner(scenario);
  std::vector<Datagram> arrivals;
  Duration spent{};
  for (std::size_t step = 0; step < recording.arrivals.size(); ++step) {
    arrivals = recording.arrivals[step];  // The kernel's copy would leave them in the cache too.
    const auto start = cpu_time();
    owner.step(time_of(step), arrivals);
    if (step >= kWarmUpSteps) spent += cpu_time() - start;
  }
  check(owner.digest() == recording.digest, "the timed owner answers as the recorded one did");
  return spent;
}

void measure(const std::string& name, const scenario::Scenario& scenario, int runs) {
  const Recording recording = record(scenario);
  const auto per_ask = [&](auto count) {
    return static_cast<double>(count) / static_cast<double>(recording.asks);
  };
  fmt::print(
      "{}, seed {}: {:.0f} asks a second, {:.1f} to a datagram; {:.2f} receipts and {:.3f} reports for each; "
      "digest {:016x}\n",
      name, scenario.seed, 1 / per_ask(to_seconds(kStart + kLength - time_of(kWarmUpSteps))),
      1 / per_ask(recording.batches.size()), per_ask(recording.receipts), per_ask(recording.reports),
      recording.digest);
  for (int run = 0; run < runs; ++run) {
    const double owner = per_ask(time_owner(scenario, recording).count());
    const double limit = per_ask(time_flat_buckets(recording).count());
    const DatagramCost cost = time_datagrams();
    const double whole_owner =
        owner + per_ask((cost.in * recording.datagrams_in + cost.out * recording.datagrams_out).count());
    const double whole_limit = limit + per_ask(((cost.in + cost.out) * recording.batches.size()).count());
    fmt::print(
        "  the owner {:.0f} ns an ask ({:.0f} outside the kernel), the limit {:.0f} ({:.0f}): {:.1f} times\n",
        whole_owner, owner, whole_limit, limit, whole_owner / whole_limit);
  }
}

int run(int argc, char** argv) {
  const std::map<std::string, scenario::Scenario (*)(std::uint64_t)> cases{
      {"small-full-caps", small_full_caps<3000>}, {"more-full-caps", small_full_caps<7000>}, {"peak", peak}};
  std::vector<std::string> names{"small-full-caps", "more-full-caps", "peak"};
  std::uint64_t seed = 1;
  int runs = 3;
  CLI::App app("Times the owner for each ask, beside a flat token bucket.");
  app.add_option("--only", names, "The cases to time")->check(CLI::IsMember(cases));
  app.add_option("--seed", seed, "Of the traffic");
  app.add_option("--runs", runs, "Of each case")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (const std::string& name : names) measure(name, cases.at(name)(seed), runs);
  return 0;
}

}  // namespace
}  // namespace tidegate::bench

int main(int argc, char** argv) try {
  return tidegate::bench::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
