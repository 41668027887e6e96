// Workers on real threads and a real clock: how their rate grows with their number, and the longest call.
//
//   workers_bench [WORKERS...] [CASE...]
//
// "Gbps out" counts what the workers pass by themselves, and no packet that was held.
#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <set>
#include <thread>

#include "net/clock.h"
#include "path.h"
#include "server.h"

namespace tidegate::bench {
namespace {

constexpr Duration kWarmUp = 700ms;
constexpr Duration kMeasured = 2s;
constexpr Duration kControlGap = 100us;
constexpr Duration kChangeGap = 1ms;
constexpr Duration kStall = 500ms;  // It costs the lease.
constexpr Duration kRecovery = 3s;

// The last two write nothing that threads share, so they show how far the machine itself scales.
enum class Work : std::uint8_t { kPolice, kLookUp, kLookUpOneBatch };

struct Case {
  const char* name = "";
  std::optional<Rate> hot_cap;  // Then every packet is for one group.
  bool times_calls = false;     // Caps and members then change all the time.
  Work work = Work::kPolice;
  std::optional<Rate> every_cap;
  bool stalls = false;  // The control thread, as the traffic starts. The measuring begins kRecovery later.
};

constexpr std::array kCases = {
    Case{"uniform"}, Case{"one-group", kHighestCap}, Case{"one-full-group", Rate{10'000'000'000}},
    // Each default slice is about 10 Mbps.
    Case{.name = "thin-slices", .every_cap = Rate{2'000'000'000}},
    Case{.name = "uniform-stall", .stalls = true},
    Case{.name = "thin-stall", .every_cap = Rate{2'000'000'000}, .stalls = true},
    Case{"changes", std::nullopt, true}, Case{.name = "look-up-only", .work = Work::kLookUp},
    Case{.name = "cached-look-up", .work = Work::kLookUpOneBatch}};

struct alignas(64) Tally {
  std::uint64_t packets = 0;
  std::uint64_t passed_bytes = 0;
  std::uint64_t holds = 0;
  std::vector<Duration> calls;
};

// The clock is read once a batch, as one batch's end is the next one's start.
void forward(Worker& worker, std::span<const PacketHeader> packets, const Case& kind, Instant start,
             Tally& tally) {
  std::array<Decision, kBatch> decisions;
  std::array<Decision, 8 * kBatch> released;
  std::array<Charge, kBatch> charges;
  if (kind.work == Work::kLookUpOneBatch) packets = packets.first(kBatch);
  std::size_t first = 0;
  for (Instant now = local_now(); now < start + kMeasured; first = (first + kBatch) % packets.size()) {
    const Duration before = kind.times_calls ? cpu_time() : 0ns;
    std::ignore = worker.release(now, released);
    kind.work == Work::kPolice ? worker.admit(now, packets.subspan(first, kBatch), decisions)
                               : worker.classify(packets.subspan(first, kBatch), charges);
    now = local_now();
    worker.sent(now);
    if (now < start) continue;
    if (kind.times_calls) tally.calls.push_back(cpu_time() - before);
    tally.packets += kBatch;
    for (std::size_t i = 0; i < kBatch; ++i) {
      tally.passed_bytes += passes(decisions[i].verdict) ? packets[first + i].length : 0;
      tally.holds += decisions[i].verdict == Verdict::kHold ? 1 : 0;
    }
  }
}

void control(Server& server, const Traffic& traffic, const Case& kind, Instant end) {
  std::mt19937 random(1);
  Instant next_change = kind.times_calls ? kLongAgo : kNever;
  for (Instant now = local_now(); now < end; now = local_now()) {
    if (now >= next_change) {
      next_change = now + kChangeGap;
      const GroupId group = 1 + random() % kGroups;
      server.set_cap(now, group, Rate{traffic.caps[group].bits_per_second + random()});
      const auto& [member, owner] = traffic.members[random() % traffic.members.size()];
      server.table().erase(member);
      server.table().insert(member, owner);
    }
    server.serve_region(now);
    server.serve(now);
    std::this_thread::sleep_for(std::min(kControlGap, server.next_deadline() - local_now()));
  }
}

Tally run(const Traffic& traffic, const Case& kind, std::size_t workers) {
  // Setting up takes longer than a lease, so the region then catches up with the clock.
  const Instant made = local_now();
  Server server(made, traffic, workers);
  for (Instant time = made; time < local_now(); time += 10ms) {
    server.serve_region(time);
    server.serve(time);
  }
  const Instant start = local_now() + (kind.stalls ? kStall + kRecovery : kWarmUp);
  std::vector<Tally> tallies(workers);
  std::vector<std::jthread> threads(workers);
  const std::size_t each = traffic.packets.size() / 16;
  for (std::size_t i = 0; i < workers; ++i) {
    tallies[i].calls.reserve(kind.times_calls ? kMeasured / 200ns : 0);
    threads[i] = std::jthread(forward, std::ref(server.worker(i)),
                              std::span(traffic.packets).subspan(i % 16 * each, each), std::cref(kind), start,
                              std::ref(tallies[i]));
  }
  if (kind.stalls) std::this_thread::sleep_for(kStall);
  control(server, traffic, kind, start + kMeasured);
  threads.clear();
  Tally sum;
  for (const Tally& tally : tallies) {
    sum.packets += tally.packets;
    sum.passed_bytes += tally.passed_bytes;
    sum.holds += tally.holds;
    sum.calls.insert(sum.calls.end(), tally.calls.begin(), tally.calls.end());
  }
  return sum;
}

void report(const Case& kind, std::span<const std::size_t> counts) {
  Traffic traffic = generate({});
  if (kind.every_cap) std::ranges::fill(traffic.caps, *kind.every_cap);
  if (kind.hot_cap) {
    traffic.caps[1] = *kind.hot_cap;
    for (std::size_t i = 0; i < traffic.packets.size(); ++i) {
      traffic.packets[i].source = Address::ipv4(0xc0000200 + i % 256);
      traffic.packets[i].destination = traffic.members[i % 50 * kGroups].first.base;
    }
  }
  double first = 0;
  for (const std::size_t workers : counts) {
    Tally tally = run(traffic, kind, workers);
    const auto packets = static_cast<double>(tally.packets);
    if (first == 0) first = packets;
    fmt::print("{:16}{:8}{:9.1f}{:7.1f}x{:10.2f}{:7.2f}%", kind.name, workers,
               packets / to_seconds(kMeasured) / 1e6, packets / first,
               8e-9 * static_cast<double>(tally.passed_bytes) / to_seconds(kMeasured),
               100 * static_cast<double>(tally.holds) / packets);
    if (kind.times_calls) {
      std::ranges::sort(tally.calls);
      fmt::print("   a batch: p99.99 {:.1f} us, longest {:.1f} us",
                 1e6 * to_seconds(tally.calls[tally.calls.size() * 9999 / 10'000]),
                 1e6 * to_seconds(tally.calls.back()));
    }
    fmt::print("\n");
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace tidegate::bench

int main(int argc, char** argv) {
  std::vector<std::size_t> counts;
  std::set<std::string> only;
  for (const char* word : std::span(argv + 1, argc - 1)) {
    if (const int count = std::atoi(word); count > 0) {
      counts.push_back(std::min(count, 64));
    } else {
      only.insert(word);
    }
  }
  if (counts.empty()) counts = {1, 8, 16};
  fmt::print("{:16}{:>8}{:>9}{:>8}{:>10}{:>8}\n", "", "workers", "Mpps", "ratio", "Gbps out", "held");
  for (const auto& kind : tidegate::bench::kCases) {
    if (only.empty() || only.contains(kind.name)) tidegate::bench::report(kind, counts);
  }
}
