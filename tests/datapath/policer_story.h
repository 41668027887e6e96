#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <numeric>

#include "datapath/policer.h"
#include "support/dice.h"

namespace tidegate {

inline constexpr Rate kTenMegabits{10'000'000};

constexpr CapId in(GroupId group) { return cap_id(group, Direction::kIngress); }
constexpr CapId out(GroupId group) { return cap_id(group, Direction::kEgress); }

// A policer on a fake clock, and a record of what it forwards. Unless a test says so, there is no pool.
class PolicerStory : public testing::Test {
 protected:
  struct Packet {
    Instant at;
    int number = 0;
    Charge charge;
    bool marked = false;
  };

  explicit PolicerStory(ShardMap shards = {.count = 1}) : policer(0, shards) {
    lease_until(now + 100 * 24h);
    gates.set_pool_far(0, true);
  }

  void add_group(GroupId group, Rate cap = kTenMegabits, GroupLimits limits = {}) {
    limits.caps = {cap, cap};
    limits.serial = group;
    gates.set_limits(now, group, limits);
  }

  void lease_until(Instant end) {
    gates.set_ladder(now, {.lease_until = end,
                           .short_lease_until = end,
                           .grace_until = end + 400ms,
                           .vouched_until = end,
                           .even = kWholeCap / 10,
                           .grace_share = kWholeCap / 10,
                           .alone = to_share(0.00005),
                           .min_cap = kTenMegabits});
  }

  Instant grant(CapId cap, double fraction) { return gates.grant(now, cap, to_share(fraction), now, false); }

  void run_until(Instant end) {
    while (policer.next_deadline() <= end) {
      now = std::max(now, policer.next_deadline());
      std::vector<Decision> released;
      policer.release(now, released);
      for (const Decision decision : released) {
        const Packet packet = held.at(decision.ticket);
        held.erase(decision.ticket);
        longest_hold = std::max(longest_hold, now - packet.at);
        record(packet, decision.verdict);
      }
      policer.sent(now);
    }
    now = end;
  }
  void pass(Duration span) { run_until(now + span); }

  Decision admit(Charge charge) {
    const PacketHeader header{.length = charge.length, .markable = markable, .goes_first = goes_first};
    Decision decision;
    policer.admit(now, {&header, 1}, {&charge, 1}, {&decision, 1});
    return decision;
  }

  Verdict offer(Charge charge) {
    const Decision decision = admit(charge);
    policer.sent(now);
    const Packet packet{now, offered++, charge};
    EXPECT_TRUE(decision.verdict != Verdict::kHold || held.emplace(decision.ticket, packet).second);
    record(packet, decision.verdict);
    return decision.verdict;
  }

  // Returns the rate that passed, in bits a second.
  double offer_evenly(Charge charge, double bits_per_second, Duration span) {
    const Instant start = now;
    const double before = bytes;
    const double gap = charge.length * 8 / bits_per_second;
    for (double i = 1; now < start + span; ++i) {
      offer(charge);
      run_until(start + from_seconds(gap * i));
    }
    return (bytes - before) * 8 / to_seconds(span);
  }

  void record(const Packet& packet, Verdict verdict) {
    if (!passes(verdict)) return;
    bytes += packet.charge.length;
    if (keeps_log) log.push_back({now, packet.number, packet.charge, verdict == Verdict::kMark});
  }

  [[nodiscard]] double worst_second_bits(Instant from = kLongAgo) const {
    double worst = 0;
    double bits = 0;
    auto oldest = std::ranges::lower_bound(log, from, {}, &Packet::at);
    for (auto packet = oldest; packet != log.end(); ++packet) {
      bits += packet->charge.length * 8;
      for (; oldest->at <= packet->at - 1s; ++oldest) bits -= oldest->charge.length * 8;
      worst = std::max(worst, bits);
    }
    return worst;
  }

  [[nodiscard]] std::ptrdiff_t passed_to(GroupId group) const {
    return std::ranges::count(log, group, [](const Packet& packet) { return packet.charge.destination; });
  }

  Usage usage_of(CapId cap) {
    gates.collect_usage(now, usage_);
    const auto found = std::ranges::find(usage_, cap, &Usage::cap);
    return found == usage_.end() ? Usage{} : *found;
  }
  double dropped_by(CapId cap) {
    const auto dropped = usage_of(cap).dropped_bytes;
    return std::accumulate(dropped.begin(), dropped.end(), 0.0);
  }

  std::vector<Ask> take_asks(ShardId shard = 0) {
    std::vector<Ask> asks;
    while (policer.tokens().has_asks(shard))
      EXPECT_TRUE(
          policer.tokens().ask(now, shard, 1s, 1000, [&](const Ask& ask) { asks.push_back(ask); }).empty());
    return asks;
  }
  void lend(AskId ask, Duration life = 5ms, Fit fit = Fit::kRoom) {
    policer.take(now, 0, {.ask = ask, .fit = fit, .until = now + life}, kNever);
  }

  Policer policer;
  GateTable& gates = policer.gates();
  Instant now{1000s};
  bool goes_first = false;
  bool markable = false;
  bool keeps_log = true;
  std::map<Ticket, Packet> held;
  std::vector<Packet> log;
  double bytes = 0;
  int offered = 0;
  Duration longest_hold{};

 private:
  std::vector<Usage> usage_;
};

// ---- Slices

}  // namespace tidegate
