// Plays the hosts on both sides of a wire, and prints as JSON what crossed it after a second's warm-up.
//
//   wire_load OUTSIDE_PORT MEMBERS_PORT SECONDS GBPS CORE...
//
// Each queue takes two cores, one for each side. GBPS is offered each way, and 0 is all that the wire takes.
#include <absl/random/random.h>
#include <fmt/core.h>
#include <rte_ip.h>

#include <chrono>
#include <deque>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "crowd.h"
#include "ends.h"

namespace tidegate::bench {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr std::array<std::uint16_t, 12> kImix = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1500};
constexpr std::size_t kBurst = 64;
constexpr std::size_t kWarmUpMs = 1000;

struct Tally {
  std::uint64_t sent_packets = 0;
  std::uint64_t packets = 0;
  std::uint64_t quiet_sent = 0;  // Packets of the groups that are not busy.
  std::uint64_t quiet_packets = 0;
  std::uint64_t bytes = 0;
  std::vector<std::array<std::uint32_t, kBusyGroups>> busy_bytes;  // In each millisecond.
};

rte_ipv4_hdr& ip_of(rte_mbuf* frame) {
  return *rte_pktmbuf_mtod_offset(frame, rte_ipv4_hdr*, RTE_ETHER_HDR_LEN);
}

// A packet names its group in its IP header's identifier.
void write(rte_mbuf* frame, std::uint64_t dice, bool is_upload) {
  const auto below = [&dice](std::uint32_t count) {
    const auto product = static_cast<__uint128_t>(dice) * count;
    dice = static_cast<std::uint64_t>(product);
    return static_cast<std::uint32_t>(product >> 64U);
  };
  const std::uint32_t group =
      below(4) == 0 ? below(kBusyGroups) : kBusyGroups + below(kCrowdGroups - kBusyGroups);
  const std::uint32_t member = rte_cpu_to_be_32(member_of(group, below(kMembersEach)));
  const std::uint32_t stranger = rte_cpu_to_be_32(RTE_IPV4(198, 18, 0, 0) + below(1U << 17U));
  const std::uint16_t length = kImix[below(kImix.size())];
  frame->pkt_len = frame->data_len = RTE_ETHER_HDR_LEN + length;
  rte_pktmbuf_mtod(frame, rte_ether_hdr*)->ether_type = rte_cpu_to_be_16(RTE_ETHER_TYPE_IPV4);
  rte_ipv4_hdr& ip = ip_of(frame);
  ip = {};
  ip.version_ihl = RTE_IPV4_VHL_DEF;
  ip.total_length = rte_cpu_to_be_16(length);
  ip.packet_id = group;
  ip.next_proto_id = IPPROTO_UDP;
  ip.src_addr = is_upload ? member : stranger;
  ip.dst_addr = is_upload ? stranger : member;
}

void play(const Ends& ends, std::size_t side, std::uint16_t queue, Clock::time_point start, double per_ms,
          Tally& tally) {
  const bump::Port& port = *ends.ports[side];
  absl::InsecureBitGen dice;
  std::array<rte_mbuf*, kBurst> out{};
  std::array<rte_mbuf*, kBurst> in{};
  std::span<rte_mbuf*> waiting;
  std::array<bool, kBurst> is_quiet{};
  double offered = 0;
  std::this_thread::sleep_until(start);
  for (;;) {
    const double elapsed = std::chrono::duration<double, std::milli>(Clock::now() - start).count();
    const auto ms = static_cast<std::size_t>(elapsed);
    if (ms >= tally.busy_bytes.size()) return;
    const unsigned counts = ms >= kWarmUpMs ? 1 : 0;
    if (waiting.empty() && (per_ms == 0 || offered < per_ms * elapsed) &&
        rte_pktmbuf_alloc_bulk(ends.pools[queue], out.data(), kBurst) == 0) {
      for (std::size_t i = 0; i < kBurst; ++i) {
        write(out[i], dice(), side == 1);
        is_quiet[i] = ip_of(out[i]).packet_id >= kBusyGroups;
      }
      waiting = out;
      offered = std::max(offered, per_ms * (elapsed - 1)) + kBurst;  // It makes up for a millisecond at most.
    }
    const std::size_t sent = waiting.empty() ? 0 : port.send(queue, waiting);
    tally.sent_packets += counts * sent;
    tally.quiet_sent +=
        counts * std::ranges::count(std::span(is_quiet).subspan(kBurst - waiting.size(), sent), true);
    waiting = waiting.subspan(sent);

    const std::size_t received = port.receive(queue, in);
    for (rte_mbuf* const frame : std::span(in).first(received)) {
      const unsigned group = ip_of(frame).packet_id;
      const unsigned length = frame->pkt_len - RTE_ETHER_HDR_LEN;
      if (group < kBusyGroups) tally.busy_bytes[ms][group] += length;
      tally.quiet_packets += group < kBusyGroups ? 0 : counts;
      tally.packets += counts;
      tally.bytes += std::uint64_t{counts} * length;
    }
    rte_pktmbuf_free_bulk(in.data(), received);
  }
}

// The bits of every second that one busy group got in one direction.
void add_seconds(const std::deque<Tally>& tallies, std::size_t side, std::size_t group,
                 std::vector<double>& bits) {
  std::vector<double> sums = {0};
  for (std::size_t ms = kWarmUpMs; ms < tallies[0].busy_bytes.size(); ++ms) {
    sums.push_back(sums.back());
    for (std::size_t i = side; i < tallies.size(); i += 2)
      sums.back() += 8.0 * tallies[i].busy_bytes[ms][group];
    if (sums.size() > 1000) bits.push_back(sums.back() - sums[sums.size() - 1001]);
  }
}

void report(const std::deque<Tally>& tallies, double seconds) {
  const auto rate = [&](std::uint64_t Tally::* field) {
    return std::accumulate(tallies.begin(), tallies.end(), 0.0, [&](double sum, const Tally& tally) {
      return sum + static_cast<double>(tally.*field) / seconds;
    });
  };
  std::vector<double> bits;
  for (std::size_t group = 0; group < kBusyGroups; ++group) {
    for (const std::size_t side : {0, 1}) add_seconds(tallies, side, group, bits);
  }
  const nlohmann::json figures = {{"taken", rate(&Tally::sent_packets)},
                                  {"forwarded", rate(&Tally::packets)},
                                  {"bits", 8 * rate(&Tally::bytes)},
                                  {"quiet_loss", 1 - rate(&Tally::quiet_packets) / rate(&Tally::quiet_sent)},
                                  {"fullest", std::ranges::max(bits)},
                                  {"emptiest", std::ranges::min(bits)}};
  fmt::print("{}\n", figures.dump());
}

void run(const std::vector<std::string>& words) {
  check(words.size() >= 6 && words.size() % 2 == 0,
        "it is given two ports, seconds, Gbps and pairs of cores");
  const std::size_t seconds = std::stoul(words[2]);
  const std::size_t queues = (words.size() - 4) / 2;
  const double mean_bits = 8.0 * std::accumulate(kImix.begin(), kImix.end(), 0.0) / kImix.size();
  const double per_ms = std::stod(words[3]) * 1e6 / mean_bits / static_cast<double>(queues);
  const Ends ends({words[0], words[1]}, queues, 4096);
  const Clock::time_point start = Clock::now() + milliseconds(1500);  // The wire sees its links by then.
  std::deque<Tally> tallies(2 * queues);
  std::vector<std::jthread> threads;
  threads.reserve(tallies.size());
  for (std::size_t i = 0; i < tallies.size(); ++i) {
    threads.emplace_back([&, i] {
      settle_on(std::stoul(words[4 + i]));
      Tally tally;
      tally.busy_bytes.resize(kWarmUpMs + 1000 * seconds);
      play(ends, i % 2, i / 2, start, per_ms, tally);
      tallies[i] = std::move(tally);
    });
  }
  threads.clear();
  report(tallies, static_cast<double>(seconds));
}

}  // namespace
}  // namespace tidegate::bench

// NOLINTNEXTLINE(bugprone-exception-escape): it ends the benchmark.
int main(int argc, char** argv) { tidegate::bench::run({argv + 1, argv + argc}); }
