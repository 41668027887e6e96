// Plays the hosts on both sides of a wire, and prints as JSON what crossed it in each millisecond. It writes
// and reads every byte of every frame, unless the plan says "headers_only". scripts/lib/wire_region.py makes
// its one argument, a plan.
//
// It prints a line once both links are up, and then reads when to start, in nanoseconds of the steady clock.
#include <absl/random/random.h>
#include <rte_ether.h>
#include <rte_ip.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "cores.h"
#include "crowd.h"
#include "headers_only.h"
#include "ports/memif/memif_port.h"

namespace tidegate::bench {
namespace {

using Clock = std::chrono::steady_clock;
using nlohmann::json;
using ports::Frame;

constexpr std::array<std::uint16_t, 12> kImix = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1500};
constexpr std::size_t kBurst = 64;

// What one side's hosts send.
struct Side {
  std::string port;
  std::vector<unsigned> cores;  // One for each queue.
  std::uint32_t busy_groups = 0;
  std::uint32_t busy_percent = 0;                // Of the packets.
  std::uint16_t busy_length = 0;                 // Or 0 for mixed sizes, as the others have.
  std::vector<std::pair<double, double>> rates;  // From which millisecond on, how many packets a millisecond.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Side, port, cores, busy_groups, busy_percent, busy_length, rates)

// Of one millisecond and thread.
struct Tally {
  std::uint64_t sent = 0;
  std::uint64_t sent_quiet = 0;  // Packets of the groups that are not busy.
  std::uint64_t sent_busy_bytes = 0;
  std::uint64_t packets = 0;
  std::uint64_t quiet = 0;
  std::uint64_t bytes = 0;
  std::array<std::uint64_t, kBusyGroups> busy_bytes{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, sent, sent_quiet, sent_busy_bytes, packets, quiet, bytes,
                                   busy_bytes)

rte_ipv4_hdr& ip_of(const Frame& frame) {
  return *reinterpret_cast<rte_ipv4_hdr*>(static_cast<std::byte*>(frame.bytes) + RTE_ETHER_HDR_LEN);
}

class Hosts {
 public:
  Hosts(const Side& side, bool are_members, ports::Port& port, std::size_t queue, ports::FramePool& pool)
      : side_(side), are_members_(are_members), port_(port), queue_(queue), pool_(pool) {}

  void play(Clock::time_point start, std::span<Tally> tallies) {
    std::this_thread::sleep_until(start);
    auto rate = side_.rates.begin();
    for (double last = 0, owed = 0;;) {
      const double ms = std::chrono::duration<double, std::milli>(Clock::now() - start).count();
      if (ms >= static_cast<double>(tallies.size())) return;
      while (rate + 1 != side_.rates.end() && rate[1].first <= ms) ++rate;
      const double per_ms = rate->second / static_cast<double>(side_.cores.size());
      // It makes up for a millisecond at most.
      owed = std::min(owed + per_ms * (ms - std::exchange(last, ms)), per_ms + kBurst);
      if (waiting_.empty() && owed >= kBurst && pool_.left() >= kBurst) {
        for (Frame& frame : out_) write(frame);
        waiting_ = out_;
        owed -= kBurst;
      }
      send(tallies[static_cast<std::size_t>(ms)]);
      // Or a ring that it is slow to empty would count as the wire's loss.
      for (int bursts = 0; bursts < 4 && receive(tallies[static_cast<std::size_t>(ms)]) == kBurst;) ++bursts;
    }
  }

 private:
  // A packet names its group in its IP header's identifier.
  void write(Frame& frame) {
    std::uint64_t dice = dice_();
    const auto below = [&dice](std::uint32_t count) {
      const auto product = static_cast<__uint128_t>(dice) * count;
      dice = static_cast<std::uint64_t>(product);
      return static_cast<std::uint32_t>(product >> 64U);
    };
    const bool is_busy = below(100) < side_.busy_percent;
    const std::uint32_t group =
        (is_busy ? 0 : kBusyGroups) + below(is_busy ? side_.busy_groups : kCrowdGroups - kBusyGroups);
    const std::uint32_t member = rte_cpu_to_be_32(member_of(group, below(kMembersEach)));
    const std::uint32_t stranger = rte_cpu_to_be_32(RTE_IPV4(198, 18, 0, 0) + below(1U << 17U));
    const std::uint16_t length =
        side_.busy_length != 0 && is_busy ? side_.busy_length : kImix[below(kImix.size())];
    frame.bytes = pool_.take();
    frame.size = RTE_ETHER_HDR_LEN + length;
    std::memset(frame.bytes, 0, is_lent_ ? frame.size : 64);
    static_cast<rte_ether_hdr*>(frame.bytes)->ether_type = rte_cpu_to_be_16(RTE_ETHER_TYPE_IPV4);
    rte_ipv4_hdr& ip = ip_of(frame);
    ip.version_ihl = RTE_IPV4_VHL_DEF;  // NOLINT(cppcoreguidelines-pro-type-union-access)
    ip.total_length = rte_cpu_to_be_16(length);
    ip.packet_id = group;
    ip.next_proto_id = IPPROTO_UDP;
    ip.src_addr = are_members_ ? member : stranger;
    ip.dst_addr = are_members_ ? stranger : member;
    frame.marked = is_busy;
  }

  void send(Tally& tally) {
    if (waiting_.empty()) return;
    const std::size_t sent = port_.send(queue_, waiting_);
    tally.sent += sent;
    for (const Frame& frame : waiting_.first(sent)) {
      tally.sent_quiet += frame.marked ? 0 : 1;
      tally.sent_busy_bytes += frame.marked ? frame.size - RTE_ETHER_HDR_LEN : 0;
    }
    waiting_ = waiting_.subspan(sent);
  }

  std::size_t receive(Tally& tally) {
    const std::span frames = std::span(in_).first(port_.receive(queue_, in_));
    tally.packets += frames.size();
    for (const Frame& frame : frames) {
      for (std::size_t i = 0; is_lent_ && i < frame.size; i += 64)
        std::ignore = +static_cast<const volatile char*>(frame.bytes)[i];
      const unsigned group = ip_of(frame).packet_id;
      const std::size_t length = frame.size - RTE_ETHER_HDR_LEN;
      tally.busy_bytes[group % kBusyGroups] += group < kBusyGroups ? length : 0;
      tally.quiet += group < kBusyGroups ? 0 : 1;
      tally.bytes += length;
    }
    port_.free(queue_, frames);
    return frames.size();
  }

  const Side& side_;
  bool are_members_;
  bool is_lent_ = ports::Spelling(side_.port).get("role") == "client";  // Otherwise the port copies them all.
  ports::Port& port_;
  std::size_t queue_;
  ports::FramePool& pool_;
  absl::InsecureBitGen dice_;
  std::array<Frame, kBurst> in_{};
  std::array<Frame, kBurst> out_{};
  std::span<Frame> waiting_;
};

void run(const json& plan) {
  spdlog::set_level(spdlog::level::err);
  const std::array<Side, 2> sides = plan.at("sides");
  // Each side has threads of its own, and so pools.
  std::array<std::vector<ports::FramePool>, 2> pools;
  std::array<std::unique_ptr<ports::memif::MemifPort>, 2> ends;
  for (const std::size_t side : {0, 1}) {
    constexpr std::size_t kBuffers = 4096;
    while (pools[side].size() < sides[side].cores.size())
      pools[side].emplace_back(ports::SharedRegion::make(kBuffers * ports::FramePool::kBufferBytes).value(),
                               kBuffers);
    const auto settings = ports::memif::Settings::read(ports::Spelling(sides[side].port));
    ends[side] = ports::memif::MemifPort::open(settings.value(), pools[side]).value();
  }
  const auto are_up = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    return std::ranges::count_if(ends,
                                 [](auto& end) { return end->check_link() == ports::Port::Link::kUp; }) == 2;
  };
  while (!are_up()) {
  }
  std::cout << "ready\n" << std::flush;
  std::int64_t start_ns = 0;
  check(static_cast<bool>(std::cin >> start_ns), "it is told when to start");
  const Clock::time_point start{std::chrono::nanoseconds(start_ns)};

  std::array<std::deque<std::vector<Tally>>, 2> tallies;
  {
    std::vector<std::jthread> threads;
    for (const std::size_t side : {0, 1}) {
      for (std::size_t queue = 0; queue < sides[side].cores.size(); ++queue) {
        const std::span<Tally> own = tallies[side].emplace_back(plan.at("ms").get<std::size_t>());
        threads.emplace_back([&, side, queue, own] {
          settle_on(sides[side].cores[queue]);
          HeadersOnly brief(ends[side]->connection(), pools[side][queue]);
          ports::Port& port = plan.at("headers_only") ? static_cast<ports::Port&>(brief) : *ends[side];
          Hosts(sides[side], side == 1, port, queue, pools[side][queue]).play(start, own);
        });
      }
    }
  }
  std::cout << json(tallies) << '\n' << std::flush;
}

}  // namespace
}  // namespace tidegate::bench

// NOLINTNEXTLINE(bugprone-exception-escape): it ends the benchmark.
int main(int argc, char** argv) { tidegate::bench::run(nlohmann::json::parse(argc == 2 ? argv[1] : "")); }
