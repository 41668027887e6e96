#pragma once

#include <algorithm>
#include <vector>

#include "node/worker_coordinator.h"

namespace tidegate {

// Workers and their coordinator on one thread, with the test in the owner's place. Groups 1 and 2 have `cap`.
class WorkerRig {
 public:
  static constexpr Share kEven = kWholeCap / 4;
  static constexpr CapId kIn = cap_id(1, Direction::kIngress);
  static constexpr Address kOutside = Address::ipv4(0xc0000201);
  static constexpr Address member_of(GroupId group) { return Address::ipv4(0x0a000001 + (group << 8U)); }

  WorkerRig(std::size_t workers, bool never_holds, Rate cap)
      : coordinator(now, policer, table, {.workers = workers, .lanes = {true, never_holds}}) {
    coordinator.bulletin().serves_until.set(kNever);
    coordinator.bulletin().uncapped_until.set(kNever);
    control();
    policer.gates().set_default_slice(now, 0, kEven / 2, now);
    for (GroupId group = 1; group <= 2; ++group) {
      table.insert(Prefix::single(member_of(group)), group);
      set_limits(group, {.caps = {cap, cap}, .serial = group});
    }
    idle(2s);
  }

  void set_limits(GroupId slot, const GroupLimits& limits) { policer.gates().set_limits(now, slot, limits); }

  void control() {
    GateTable& gates = policer.gates();
    gates.set_ladder(now, {now + 400ms, now + 400ms, now + 800ms, now + 400ms, kLongAgo, kEven, kEven});
    coordinator.catch_up(now);
    coordinator.take_requests(now, [](const Charge&) {});
    coordinator.release(now);
    while (gates.has_reports(0)) std::ignore = gates.next_report(now, 0);
  }

  void idle(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) control();
  }

  void grant(Share slice) { std::ignore = policer.gates().grant(now, kIn, slice, now, false); }

  // One batch, with one release. Returns the bytes that pass.
  std::uint64_t batch(std::size_t index, const std::vector<PacketHeader>& packets) {
    Worker& worker = coordinator.worker(index);
    std::uint64_t passed = 0;
    const auto decide = [&](const Held& packet, Verdict verdict) {
      if (!passes(verdict)) return;
      passed += packet.length;
      overtaken += std::exchange(last_passed_, packet.number) > packet.number ? 1 : 0;
    };
    std::vector<Decision> decisions(std::min(worker.held(), release_room));
    decisions.resize(worker.release(now, decisions));
    for (const Decision& decision : decisions) decide(held_[decision.ticket], decision.verdict);
    decisions.resize(packets.size());
    worker.admit(now, packets, decisions);
    for (std::size_t i = 0; i < packets.size(); ++i) {
      const Held packet{packets[i].length, ++offered_};
      decide(packet, decisions[i].verdict);
      if (decisions[i].verdict == Verdict::kHold) held_[decisions[i].ticket] = packet;
    }
    worker.sent(now);
    passed_bytes += passed;
    return passed;
  }

  // Worker 0 gets `count` packets for group 1 in each `gap`. Returns the bits a second that pass.
  double offer(Duration span, Duration gap, std::size_t count, std::uint32_t length,
               Address source = kOutside) {
    const std::vector packets(count, PacketHeader{source, member_of(1), length});
    std::uint64_t passed = 0;
    for (const Instant end = now + span; now < end; now += gap) {
      passed += batch(0, packets);
      control();
    }
    return 8 * static_cast<double>(passed) / to_seconds(span);
  }

  Instant now{100s};
  AddressTable table;
  Policer policer{0, {.count = 1}};
  WorkerCoordinator coordinator;
  std::size_t release_room = kMaxHeldPackets;
  std::uint64_t passed_bytes = 0;
  std::uint64_t overtaken = 0;

 private:
  struct Held {
    std::uint32_t length = 0;
    std::uint64_t number = 0;
  };

  std::vector<Held> held_ = std::vector<Held>(kMaxHeldPackets);
  std::uint64_t offered_ = 0;
  std::uint64_t last_passed_ = 0;
};

}  // namespace tidegate
