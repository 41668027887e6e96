// Times the packet path, from parsed headers to verdicts, against the same job done with DPDK and with
// Abseil.
//
//   packet_path_bench [--alone] [--small-pages] [CASE...]
#include <fmt/core.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <set>
#include <string>
#include <vector>

#include "base/check.h"
#include "path.h"

namespace tidegate::bench {
namespace {

constexpr std::array kShapes = {
    Shape{.name = "ipv4-uniform"},
    Shape{.name = "ipv4-skewed", .skewed = true},
    Shape{.name = "ipv4-both-ends", .both_ends = true},
    Shape{.name = "ipv4-scattered", .layout = Layout::kIpv4Scattered},
    Shape{.name = "ipv4-overloaded", .skewed = true, .overloaded = true},
    Shape{.name = "ipv6-uniform", .layout = Layout::kIpv6},
    Shape{.name = "ipv6-skewed", .layout = Layout::kIpv6, .skewed = true},
    Shape{.name = "prefixes-uniform", .layout = Layout::kPrefixes},
    Shape{.name = "prefixes-skewed", .layout = Layout::kPrefixes, .skewed = true},
    Shape{.name = "ipv6-both-ends", .layout = Layout::kIpv6, .both_ends = true},
    Shape{.name = "mixed-uniform", .layout = Layout::kMixed},
    Shape{.name = "ipv4-flood", .flooded = true},
    Shape{.name = "ipv6-flood", .layout = Layout::kIpv6, .flooded = true},
    Shape{.name = "ipv4-tenfold", .members = 15'000'000},
    Shape{.name = "ipv6-tenfold", .layout = Layout::kIpv6, .members = 15'000'000},
    Shape{.name = "ipv6-changing", .layout = Layout::kIpv6, .changing = true},
};

// Five rounds are about a second of the made-up clock, so the timed ones include the work done once a second.
// A cap that has just filled may stay with the control thread for a second.
constexpr int kWarmUpRounds = 6;
constexpr int kRounds = 5;
constexpr std::size_t kBlock = 8 * kBatch;

struct Contender {
  const char* name;
  std::unique_ptr<Path> path;
  Instant now;
  Duration classifying{};
  Duration policing{};
  Duration controlling{};
  std::size_t forwarded = 0;
  std::uint64_t checksum = 0;  // Of the groups found.

  // Headers are copied into the cache before the clock starts, as parsing would leave them.
  void play(std::span<const PacketHeader> packets) {
    std::array<PacketHeader, kBlock> headers;
    std::array<Charge, kBlock> charges;
    for (std::size_t first = 0; first < packets.size(); first += kBlock) {
      std::ranges::copy(packets.subspan(first, kBlock), headers.begin());
      // Reading this clock is a system call, of one or two nanoseconds a packet, which each span leaves out.
      const auto before = cpu_time();
      const auto start = cpu_time();
      const Duration reading = start - before;
      for (std::size_t i = 0; i < kBlock; i += kBatch) {
        path->classify(std::span(headers).subspan(i, kBatch), std::span(charges).subspan(i, kBatch));
      }
      const auto middle = cpu_time();
      for (std::size_t i = 0; i < kBlock; i += kBatch) {
        forwarded += path->police(now += kBatch * kPacketGap, std::span(headers).subspan(i, kBatch),
                                  std::span(charges).subspan(i, kBatch));
      }
      policing += cpu_time() - middle - reading;
      classifying += middle - start - reading;
      if (path->has_control_work(now)) {
        path->run_region(now);
        const auto begun = cpu_time();
        path->control(now);
        controlling += cpu_time() - begun - reading;
      }
      for (const Charge charge : charges)
        checksum = (checksum * 31 + charge.source) * 31 + charge.destination;
    }
  }
};

std::vector<Contender> contenders_for(const Traffic& traffic, bool alone) {
  std::vector<Contender> contenders;
  contenders.push_back({"tidegate", tidegate_path(traffic)});
  if (alone) return contenders;
  contenders.push_back({"abseil", abseil_path(traffic)});
#ifdef TIDEGATE_HAS_DPDK
  if (auto path = dpdk_path(traffic)) contenders.push_back({"dpdk", std::move(path)});
#endif
  return contenders;
}

void run(const Shape& shape, bool alone) {
  const Traffic traffic = generate(shape);
  std::vector<Contender> contenders = contenders_for(traffic, alone);
  for (int round = -kWarmUpRounds; round < kRounds; ++round) {
    for (Contender& contender : contenders) {
      if (round == 0) contender = {contender.name, std::move(contender.path), contender.now};
      contender.play(traffic.packets);
    }
  }
  const auto packets = static_cast<double>(kRounds * traffic.packets.size());
  const auto each = [&](Duration total) { return static_cast<double>(total.count()) / packets; };
  const Contender& ours = contenders.front();
  for (const Contender& contender : contenders) {
    check(contender.checksum == ours.checksum, "every table finds the same groups");
    const double total = each(contender.classifying + contender.policing);
    fmt::print("{:18}{:10}{:9.1f}{:9.1f}{:9.1f}{:8.2f}x{:10.2f}%{:9.1f}\n", shape.name, contender.name,
               each(contender.classifying), each(contender.policing), total,
               total / each(ours.classifying + ours.policing),
               100 * static_cast<double>(contender.forwarded) / packets, each(contender.controlling));
  }
}

}  // namespace
}  // namespace tidegate::bench

int main(int argc, char** argv) {
  using tidegate::bench::kShapes;
  std::set<std::string> wanted(argv + 1, argv + argc);
  const bool alone = wanted.erase("--alone") > 0;
  if (wanted.erase("--small-pages") > 0) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  for (const std::string& name : wanted) {
    if (std::ranges::any_of(kShapes, [&](const auto& shape) { return name == shape.name; })) continue;
    fmt::print(stderr, "usage: packet_path_bench [--alone] [--small-pages] [CASE...]\ncases:\n");
    for (const auto& shape : kShapes) fmt::print(stderr, "  {}\n", shape.name);
    return 2;
  }
  fmt::print("{:28}{:>9}{:>9}{:>9}{:>9}{:>11}{:>9}\n", "nanoseconds a packet", "look-up", "meter", "total",
             "ratio", "forwarded", "control");
  for (const auto& shape : kShapes) {
    if (wanted.empty() || wanted.contains(shape.name)) tidegate::bench::run(shape, alone);
    std::fflush(stdout);
  }
}
