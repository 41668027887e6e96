// A server with workers, and a data plane that drives one of them. The test takes the owner's place.
#pragma once

#include <gmock/gmock.h>

#include "node/worker_coordinator.h"

namespace tidegate::worker_test {

constexpr Rate kCap{8'000'000'000};  // A byte a nanosecond.
constexpr Share kEven = kWholeCap / 4;
constexpr CapId kIn = cap_id(1, Direction::kIngress);

// Group n has the addresses 10.0.n.0/24.
inline PacketHeader packet_to(GroupId group, std::uint32_t length, std::uint32_t host = 1) {
  return {Address::ipv4(0xc0000201), Address::ipv4(0x0a000000 + (group << 8U) + host), length};
}

inline bool no_reminders(Instant /*until*/) { return true; }

inline auto has(Verdict verdict) { return testing::Field(&Decision::verdict, verdict); }

class Server {
 public:
  explicit Server(std::size_t workers, bool never_holds = false)
      : coordinator(now, policer, table,
                    {.workers = workers, .lanes = {true, never_holds}, .sample_talkers = true}) {
    coordinator.bulletin().serves_until.set(kNever);
    coordinator.bulletin().uncapped_until.set(kNever);
    control();
    gates().set_default_slice(now, 0, kEven / 2, now);
    for (GroupId group = 1; group <= 4; ++group) {
      table.insert({Address::ipv4(0x0a000000 + (group << 8U)), 24}, group);
      gates().set_limits(now, group, {.caps = {kCap, kCap}, .serial = group});
    }
    for (int i = 0; i < 200; ++i, now += 10ms) control();
  }

  GateTable& gates() { return policer.gates(); }

  void control() {
    gates().set_ladder(now, {now + 400ms, now + 400ms, now + 800ms, now + 400ms, kLongAgo, kEven, kEven});
    coordinator.catch_up(now);
    coordinator.take_requests(now, [](const Charge&) {});
    coordinator.release(now);
    while (gates().has_reports(0)) std::ignore = gates().next_report(now, 0);
  }

  // The verdict of a batch of one.
  Verdict offer(const PacketHeader& packet) {
    Decision decision;
    coordinator.worker(0).admit(now, {&packet, 1}, {&decision, 1});
    coordinator.worker(0).sent(now);
    return decision.verdict;
  }

  Usage usage_of(CapId cap) {
    std::vector<Usage> usage;
    coordinator.collect_usage(now, usage);
    const auto found = std::ranges::find(usage, cap, &Usage::cap);
    return found == usage.end() ? Usage{} : *found;
  }

  void make_full(const Fairness& fairness) {
    std::ignore = gates().grant(now, kIn, kEven, now, false);
    gates().advise(now, {kIn, 1, fairness, true});
  }

  Instant now{100s};
  AddressTable table;
  Policer policer{0, {.count = 1}};
  WorkerCoordinator coordinator;
};

// One worker's data plane. It checks that each host's packets leave in order.
class Plane {
 public:
  explicit Plane(Worker& worker) : worker_(worker) {}

  // `clock` is read before the batch, as it leaves, and after it.
  void batch(const auto& clock, std::span<const PacketHeader> packets) {
    const Instant now = clock();
    std::vector<Decision> decisions(256);
    decisions.resize(worker_.release(now, decisions));
    for (const Decision& decision : decisions) decide(held_[decision.ticket], decision.verdict);
    decisions.resize(packets.size());
    worker_.admit(now, packets, decisions);
    for (std::size_t i = 0; i < packets.size(); ++i) {
      const Numbered packet{packets[i], ++offered};
      if (decisions[i].verdict == Verdict::kHold) {
        held_[decisions[i].ticket] = packet;
        ++holds;
      } else {
        decide(packet, decisions[i].verdict);
      }
    }
    const Instant left = clock();
    if (leaving_ > 0 && left < worker_.send_deadline(no_reminders)) sent.emplace_back(left, leaving_);
    leaving_ = 0;
    worker_.sent(clock());
  }

  std::uint64_t offered = 0;
  std::uint64_t decided = 0;
  std::uint64_t holds = 0;
  std::uint64_t marks = 0;
  std::uint64_t reordered = 0;
  std::array<std::uint64_t, 256> passed_bytes{};  // By host.
  std::vector<std::pair<Instant, std::uint64_t>> sent;

 private:
  struct Numbered {
    PacketHeader header;
    std::uint64_t number = 0;
  };

  void decide(const Numbered& packet, Verdict verdict) {
    ++decided;
    if (!passes(verdict)) return;
    const std::size_t host = packet.header.destination.low % 256;
    reordered += std::exchange(last_[host], packet.number) > packet.number ? 1 : 0;
    marks += verdict == Verdict::kMark ? 1 : 0;
    passed_bytes[host] += packet.header.length;
    leaving_ += packet.header.length;
  }

  Worker& worker_;
  std::vector<Numbered> held_{kMaxHeldPackets};
  std::array<std::uint64_t, 256> last_{};
  std::uint64_t leaving_ = 0;
};

}  // namespace tidegate::worker_test
