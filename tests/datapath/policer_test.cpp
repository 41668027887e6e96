#include "datapath/policer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <numeric>

#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Rate kTenMegabits{10'000'000};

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

  PolicerStory() {
    lease_until(now + 100 * 24h);
    gates.set_pool_far(true);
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
    const PacketHeader header{.length = charge.length, .markable = markable};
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
    gates.collect_usage(usage_);
    const auto found = std::ranges::find(usage_, cap, &Usage::cap);
    return found == usage_.end() ? Usage{} : *found;
  }
  double dropped_by(CapId cap) {
    const auto dropped = usage_of(cap).dropped_bytes;
    return std::accumulate(dropped.begin(), dropped.end(), 0.0);
  }

  std::vector<Ask> take_asks() {
    std::vector<Ask> asks;
    while (policer.tokens().has_asks())
      policer.tokens().ask(now, 1s, [&](const Ask& ask) { asks.push_back(ask); });
    return asks;
  }
  void lend(AskId ask, Duration life = 5ms, Fit fit = Fit::kRoom) {
    policer.take(now, {.ask = ask, .fit = fit, .until = now + life});
  }

  Policer policer;
  GateTable& gates = policer.gates();
  Instant now{1000s};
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

TEST_F(PolicerStory, EnforcesTrueCapsCloselyAlsoAfterAnIdleMonth) {
  keeps_log = false;
  for (const double cap : {10e9, 400e9}) {
    add_group(1, Rate{static_cast<std::uint64_t>(cap)});
    grant(in(1), 1.001);
    for (const Duration idle : {Duration{0s}, Duration{30 * 24h}}) {
      now += idle;
      const Charge charge{.destination = 1, .length = cap > 100e9 ? 65000U : 9000U};
      offer_evenly(charge, 1.3 * cap, 1s);
      EXPECT_NEAR(offer_evenly(charge, 1.1 * cap, 2s) / cap, 1, 0.002)
          << cap << " after " << to_seconds(idle);
    }
  }
}

TEST_F(PolicerStory, EnforcesASliceThatEarnsLessThanAByteBetweenPackets) {
  add_group(1);
  grant(in(1), 0.0512);
  offer_evenly({.destination = 1, .length = 64}, 51.2e6, 1s);
  EXPECT_NEAR(offer_evenly({.destination = 1, .length = 64}, 51.2e6, 5s) / 512e3, 0.998, 0.002);
}

TEST_F(PolicerStory, DropsAFloodWithHardlyAQueueAndCountsEveryByte) {
  add_group(1, Rate{1'000'000'000});
  grant(in(1), 1);
  EXPECT_GT(offer_evenly({.destination = 1, .length = 1000}, 2.5e9, 3s), 0.99e9);
  EXPECT_NEAR(gates.report(now, in(1)).demand.rate * 8, 2.5e9, 0.025e9);
  pass(1s);
  EXPECT_LE(longest_hold, 6ms);
  EXPECT_LE(worst_second_bits(), 1e9);
  EXPECT_EQ(usage_of(in(1)).forwarded_bytes, bytes);
  EXPECT_EQ(dropped_by(in(1)), offered * 1000.0 - bytes);
}

TEST_F(PolicerStory, KeepsEachFlowInOrderAndHoldsNothingTooLong) {
  Dice dice(7);
  for (GroupId group = 1; group <= 3; ++group) add_group(group);
  for (int i = 0; i < 20'000; ++i) {
    if (i % 100 == 0) grant(in(1) + dice.below(6), dice.pick({0.0, 0.02, 0.1, 0.3}));
    offer({dice.below(4), dice.below(4), dice.one_in(2) ? 64U : 1500U});
    pass(dice.between(0s, 1500us));
  }
  pass(300ms);
  std::map<std::pair<GroupId, GroupId>, int> last;
  for (const Packet& packet : log) {
    int& previous = last.try_emplace({packet.charge.source, packet.charge.destination}, -1).first->second;
    ASSERT_GT(packet.number, std::exchange(previous, packet.number));
  }
  EXPECT_EQ(last.size(), 16);
  EXPECT_GT(longest_hold, 0s);
  EXPECT_LE(longest_hold, 300ms);
  EXPECT_TRUE(held.empty());
}

TEST_F(PolicerStory, APacketThatOneCapRefusesCostsTheOtherNothing) {
  add_group(1);
  add_group(2);
  grant(out(1), 1);
  grant(in(2), 0.01);
  pass(1s);
  for (int i = 0; i < 3000; ++i, pass(1ms)) {
    offer({.source = 1, .destination = 2, .length = 1200});
    offer({.source = 1, .length = 1200});
  }
  EXPECT_GE(passed_to(kNoGroup), 2990);
  EXPECT_EQ(dropped_by(out(1)), 0);
  EXPECT_GT(dropped_by(in(2)), 0);
}

TEST_F(PolicerStory, ALateBatchIsChargedFromWhenItLeft) {
  add_group(1);
  grant(in(1), 1);
  pass(2s);
  ASSERT_EQ(admit({.destination = 1, .length = 1000}).verdict, Verdict::kForward);
  policer.sent(now += 50ms);
  EXPECT_GT(grant(in(1), 0), now);
}

// ---- The ladder

TEST_F(PolicerStory, ForwardsNothingWithoutALease) {
  gates.set_ladder(now, {});
  add_group(1);
  grant(in(1), 1);
  EXPECT_EQ(offer_evenly({.destination = 1, .length = 100}, 1e6, 2s), 0);
  EXPECT_GT(usage_of(in(1)).dropped_bytes[static_cast<std::size_t>(DropCause::kNoLease)], 0);
}

TEST_F(PolicerStory, GoesDownTheLadderOnThePacketPathAlone) {
  const Instant lease_end = now + 2s;
  lease_until(lease_end);
  add_group(1);
  grant(in(1), 1);
  offer_evenly({.destination = 1, .length = 500}, 20e6, 5s);
  EXPECT_NEAR(worst_second_bits(), 9.97e6, 0.03e6);
  EXPECT_LE(worst_second_bits(lease_end), 1e6 * 0.4);
  EXPECT_GT(worst_second_bits(lease_end), 1e6 * 0.35);
  EXPECT_EQ(worst_second_bits(lease_end + 400ms), 0);
}

// Others may have been on even shares during the lapse, and used this slice.
TEST_F(PolicerStory, ALapseThatNoPacketSawStillLeavesNoSavings) {
  lease_until(now + 1s);
  for (const GroupId group : {1, 2, 3}) add_group(group);
  gates.set_default_slice(now, to_share(0.5), kLongAgo);
  grant(in(1), 1);
  now += 3s;
  lease_until(now + 1h);
  gates.grant(now, in(2), kWholeCap, now - 1s, false);
  for (const GroupId group : {1, 2, 3}) EXPECT_NE(offer({kNoGroup, group, 1500}), Verdict::kForward) << group;
}

// A tenth of a megabit a second, of which a burst would leave a hole in every later second.
TEST_F(PolicerStory, AThinHeadlessShareOfMixedSizesIsUsedInEverySecond) {
  add_group(1);
  Dice dice(1);
  const Instant start = now;
  for (int ms = 0; ms < 20'000; ++ms, pass(1ms)) {
    if (ms % 50 == 0) gates.set_ladder(now, {.headless_until = now + 790ms, .even = kWholeCap / 96});
    if (ms % 90 == 0) offer({.destination = 1, .length = 1400});
    if (dice.one_in(77)) offer({.destination = 1, .length = 200});
  }
  const double share = 10e6 / 8 / 96;
  EXPECT_LE(worst_second_bits() / 8, share);
  double emptiest = share;
  for (Instant from = start + 2s; from + 1s < now; from += 2ms) {
    double sum = 0;
    for (const Packet& packet : log)
      sum += packet.at >= from && packet.at < from + 1s ? packet.charge.length : 0;
    emptiest = std::min(emptiest, sum);
  }
  EXPECT_GE(emptiest, 0.9 * share - 1400);
}

// One server of 24 through 3,000 s of an outage, with the last owner's advice still in force.
class ThinShare : public PolicerStory {
 protected:
  static constexpr int kServers = 24;
  static constexpr int kSeconds = 3000;

  struct Flow {
    Charge charge;
    double mbps = 0;  // On all servers.
    bool poisson = true;
    Instant next = kLongAgo;
  };

  void play(std::vector<Flow> flows) {
    Dice dice(1);
    for (Flow& flow : flows) flow.next = now;
    for (Instant poll = now; poll < start + 1s * kSeconds; poll += 50ms) {
      gates.set_ladder(now, {.headless_until = now + 390ms, .even = kWholeCap / kServers});
      if (poll == start + 1s) gates.advise(now, {out(2), 1, {.others = 0.6F, .full = true}});
      for (;;) {
        Flow& flow = *std::ranges::min_element(flows, {}, &Flow::next);
        run_until(std::min(flow.next, poll + 50ms));
        if (now < flow.next) break;
        offer(flow.charge);
        const double luck = flow.poisson ? -std::log((1.0 + dice.below(1'000'000)) / 1e6) : 1;
        flow.next += from_seconds(luck * flow.charge.length * 8 * kServers / flow.mbps / 1e6);
      }
    }
  }

  // In how many seconds some window starts that holds under 90% of group 1's share, less one packet.
  [[nodiscard]] int poor_seconds(Rate cap, double packet) const {
    std::vector<double> sums(kSeconds * 1000 + 2);
    for (const Packet& sent : log)
      sums[(sent.at - start) / 1ms + 1] += sent.charge.destination == 1 ? sent.charge.length : 0;
    std::partial_sum(sums.begin(), sums.end(), sums.begin());
    const double least = 0.9 * bytes_per_second(kWholeCap / kServers, cap) - packet;
    int poor = 0;
    for (int ms = 3000; ms < (kSeconds - 2) * 1000; ++ms) {
      if (sums[ms + 1000] - sums[ms] >= least) continue;
      ++poor;
      ms += 999 - ms % 1000;
    }
    return poor;
  }

  const Instant start = now;
};

TEST_F(ThinShare, OfJumboAndShortPacketsSeldomHasAPoorSecond) {
  add_group(1);
  play({{{kNoGroup, 1, 9000}, 6, false}, {{kNoGroup, 1, 1500}, 9}, {{kNoGroup, 1, 64}, 0.5}});
  EXPECT_LE(poor_seconds(kTenMegabits, 9000), 8);
  const auto jumbos = std::ranges::count(log, 9000, [](const Packet& sent) { return sent.charge.length; });
  EXPECT_GT(9000 * static_cast<double>(jumbos) / bytes, 0.15) << "they must not starve";
}

TEST_F(ThinShare, ThatSharesPacketsWithAnotherFullCapSeldomHasAPoorSecond) {
  constexpr Rate kCap{12'000'000};
  add_group(1, kCap);
  add_group(2);
  play({{{2, 1, 1250}, 8.7}, {{2, kNoGroup, 1400}, 7, false}, {{kNoGroup, 1, 1400}, 10}});
  EXPECT_LE(poor_seconds(kCap, 1400), 24);
}

TEST_F(PolicerStory, AStallComesOffTheHoldOfThePacketsThatWaitedForIt) {
  add_group(1);
  gates.set_ladder(now, {.headless_until = now + 1h, .even = kWholeCap / 24});
  offer_evenly({.destination = 1, .length = 1400}, 1e6, 3s);
  ASSERT_GT(longest_hold, 260ms);
  pass(500ms);
  while (offer({.destination = 1, .length = 1400}) != Verdict::kHold) continue;
  const Instant stalled = policer.next_deadline();
  now = stalled + 40ms;
  const int first = offered;
  for (int i = 0; i < 200; ++i) offer({.destination = 1, .length = 200});
  pass(1s);
  for (const Packet& packet : log) EXPECT_LE(packet.number < first ? 0s : packet.at - stalled, 290ms);
}

// ---- Kinds of caps

TEST_F(PolicerStory, ACeilingBindsItsOwnPacketsAndTheGroupBindsAll) {
  add_group(1);
  add_group(2, Rate{2'000'000}, {.parent = 1});
  grant(in(1), 1);
  pass(1s);
  grant(in(2), 1);
  EXPECT_NEAR(offer_evenly({.destination = 2, .length = 500}, 20e6, 3s), 2e6, 0.05e6);
  EXPECT_EQ(dropped_by(in(1)), 0);
  EXPECT_EQ(usage_of(in(1)).forwarded_bytes, bytes);
  for (int i = 0; i < 15'000; ++i, pass(200us)) offer({kNoGroup, i % 2 + 1U, 500});
  EXPECT_NEAR(worst_second_bits(), 9.9e6, 0.1e6);
}

TEST_F(PolicerStory, APacketBetweenTwoCeilingsNeedsAllFourCaps) {
  for (const GroupId group : {1, 3}) {
    add_group(group);
    add_group(group + 1, kTenMegabits, {.parent = group});
  }
  const std::array caps{out(1), out(2), in(3), in(4)};
  for (const CapId missing : {out(1), out(2), in(3), in(4), CapId{0}}) {
    for (const CapId cap : caps) grant(cap, cap == missing ? 0 : 1);
    pass(1s);
    EXPECT_EQ(offer({2, 4, 1000}), missing == 0 ? Verdict::kForward : Verdict::kDrop) << missing;
  }
  for (const CapId cap : caps) EXPECT_EQ(usage_of(cap).forwarded_bytes, 1000);
}

TEST_F(PolicerStory, AnUnlimitedDirectionNeedsNoSliceButItsCeilingsDo) {
  gates.set_limits(now, 1, {.caps = {kUnlimited, kTenMegabits}, .serial = 1});
  add_group(2, kTenMegabits, {.parent = 1});
  EXPECT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kForward);
  EXPECT_EQ(offer({.source = 1, .length = 1000}), Verdict::kDrop);
  EXPECT_EQ(offer({.destination = 2, .length = 1000}), Verdict::kDrop);
}

TEST_F(PolicerStory, AShadowGroupForwardsAllUnmarkedAndCountsWhatEnforcingWouldDrop) {
  add_group(1, kTenMegabits, {.shadow = true});
  grant(in(1), 1);
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.full = true}});
  markable = true;
  offer_evenly({.destination = 1, .length = 1000}, 25e6, 4s);
  EXPECT_EQ(log.size(), offered);
  EXPECT_EQ(longest_hold, 0s);
  EXPECT_EQ(std::ranges::count(log, true, &Packet::marked), 0);
  EXPECT_NEAR(dropped_by(in(1)) / bytes, 0.6, 0.01);
}

TEST_F(PolicerStory, AShadowPeerLoosensNoCap) {
  add_group(1, kTenMegabits, {.shadow = true});
  add_group(2);
  grant(in(2), 1);
  EXPECT_NEAR(offer_evenly({1, 2, 1000}, 25e6, 3s), 9.95e6, 0.05e6);
}

TEST_F(PolicerStory, AShadowGroupSetsNoDeadline) {
  add_group(1, kTenMegabits, {.shadow = true});
  grant(in(1), 1);
  pass(1s);
  ASSERT_EQ(admit({.destination = 1, .length = 1000}).verdict, Verdict::kForward);
  EXPECT_EQ(policer.send_deadline(), kNever);
}

TEST_F(PolicerStory, AFullCapMarksWhatAllowsItAndChargesForThat) {
  add_group(1, Rate{100'000'000});
  grant(in(1), 1);
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.full = true}});
  offer_evenly({.destination = 1, .length = 1500}, 300e6, 1s);
  EXPECT_EQ(std::ranges::count(log, true, &Packet::marked), 0);
  markable = true;
  EXPECT_GT(offer_evenly({.destination = 1, .length = 1500}, 300e6, 2s), 95e6);
  const std::ptrdiff_t marked = std::ranges::count(log, true, &Packet::marked);
  EXPECT_GT(marked, 1000);
  EXPECT_EQ(usage_of(in(1)).marked_bytes, 1500 * marked);
  EXPECT_LE(worst_second_bits(), 100e6);
}

TEST_F(PolicerStory, ASmallSliceOfACapWithRoomMarksNothing) {
  add_group(1, Rate{100'000'000});
  grant(in(1), 0.1);
  markable = true;
  EXPECT_GT(offer_evenly({.destination = 1, .length = 1500}, 30e6, 2s), 9e6);
  EXPECT_EQ(std::ranges::count(log, true, &Packet::marked), 0);
}

// ---- Tokens

class PoolStory : public PolicerStory {
 protected:
  PoolStory() {
    gates.set_pool_far(false);
    policer.set_answer_time(1ms);
    add_group(1);
    add_group(2);
  }

  std::vector<std::pair<AskId, bool>> take_receipts() {
    std::vector<std::pair<AskId, bool>> receipts;
    policer.tokens().take_receipts([&](const Receipt& one) { receipts.emplace_back(one.ask, one.used); });
    return receipts;
  }
};

TEST_F(PoolStory, AsksOnlyForTheCapsThatItsSlicesCannotPay) {
  grant(out(1), 1);
  pass(1s);
  ASSERT_EQ(offer({1, 2, 1000}), Verdict::kHold);
  const std::vector<Ask> asks = take_asks();
  ASSERT_EQ(asks.size(), 1);
  ASSERT_EQ(asks[0].parts.size(), 1);
  EXPECT_EQ(asks[0].parts[0].cap, in(2));
  EXPECT_EQ(asks[0].bytes, 1000);
  lend(1, 5ms, Fit::kRoom);
  pass(1ms);
  EXPECT_EQ(bytes, 1000);
  EXPECT_EQ(take_receipts(), (std::vector{std::pair(AskId{1}, true)}));
  EXPECT_GT(gates.open(now, out(1)).allowance.meter().debt(now - 1ms), 0s);
}

TEST_F(PoolStory, TheNextOwnerIsToldOfThePoolsDebtFromWhenThePacketLeft) {
  ASSERT_EQ(offer({1, 2, 1000}), Verdict::kHold);
  take_asks();
  policer.take(now, {.ask = 1, .fit = Fit::kRoom, .until = now + 50ms, .debt = 100ms});
  std::vector<Decision> released;
  policer.release(now, released);
  policer.sent(now += 20ms);
  const std::vector<Holding> holdings = gates.holdings(now);
  ASSERT_EQ(holdings.size(), 2);
  for (const Holding& holding : holdings) EXPECT_EQ(holding.tokens_paid_by, now + 100ms);
}

TEST_F(PoolStory, ARefusalDropsThePacketAndIsCountedAtThePoolThatRefused) {
  ASSERT_EQ(offer({1, 2, 1000}), Verdict::kHold);
  ASSERT_EQ(take_asks().at(0).parts.size(), 2);
  policer.take(now, {.ask = 1, .refuser = 1});
  pass(1ms);
  EXPECT_TRUE(held.empty() && log.empty());
  EXPECT_EQ(dropped_by(out(1)), 0);
  EXPECT_EQ(dropped_by(in(2)), 1000);
}

TEST_F(PoolStory, ExcessThatIsNotAskedForIsCountedAtTheFullCapAndNotAtOneWithRoom) {
  add_group(3, kTenMegabits, {.parent = 2});
  offer({1, 3, 1000});
  gates.advise(now, {.cap = in(3), .version = 1, .fairness = {.others = 0.01, .full = true}});
  for (int i = 0; i < 100; ++i) offer({1, 3, 1000});
  EXPECT_GT(usage_of(in(3)).dropped_bytes[static_cast<std::size_t>(DropCause::kOverCap)], 90'000);
  EXPECT_EQ(dropped_by(in(2)), 0);
  EXPECT_EQ(dropped_by(out(1)), 0);
}

TEST_F(PoolStory, OfTwoFullCapsTheOneThatRanksAPacketAsExcessCountsItsDrop) {
  add_group(3, kTenMegabits, {.parent = 2});
  offer({.destination = 3, .length = 1000});
  gates.advise(now, {.cap = in(3), .version = 1, .fairness = {.others = 0.01, .full = true}});
  gates.advise(now, {.cap = in(2), .version = 1, .fairness = {.full = true}});
  for (int i = 0; i < 100; ++i) offer({.destination = 3, .length = 1000});
  EXPECT_GT(dropped_by(in(3)), 90'000);
  EXPECT_EQ(dropped_by(in(2)), 0);
}

TEST_F(PoolStory, ATrainAfterASilenceIsNotDroppedBecauseTheCapOnceWasFull) {
  offer({.destination = 1, .length = 1000});
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.others = 0.01, .full = true}});
  pass(2s);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
}

TEST_F(PoolStory, TokensThatComeOutOfOrderOrTwicePayTheirOwnPacketsInOrder) {
  for (int i = 0; i < 3; ++i) ASSERT_EQ(offer({1, 2, 1500}), Verdict::kHold);
  ASSERT_EQ(take_asks().size(), 3);
  for (const AskId ask : {2, 2, 1, 1, 7}) {
    lend(ask);
    pass(1ms);
  }
  ASSERT_EQ(log.size(), 2);
  EXPECT_EQ(log[0].number, 0);
  EXPECT_EQ(log[1].number, 1);
}

TEST_F(PoolStory, ATokenThatHasRunOutPaysNothingAndIsGivenBack) {
  ASSERT_EQ(offer({1, 2, 1500}), Verdict::kHold);
  take_asks();
  lend(1, 0ms);
  pass(300ms);
  EXPECT_TRUE(held.empty() && log.empty());
  EXPECT_EQ(take_receipts(), (std::vector{std::pair(AskId{1}, false)}));
}

TEST_F(PoolStory, ANewOwnerVoidsTokensAndIsAskedAgain) {
  ASSERT_EQ(offer({1, 2, 1500}), Verdict::kHold);
  take_asks();
  lend(1, 1s);
  policer.tokens().reset();
  pass(1ms);
  EXPECT_TRUE(log.empty());
  EXPECT_EQ(take_asks().size(), 1);
}

TEST_F(PoolStory, ASliceThatComesLaterSendsWhatWaitsForThePool) {
  ASSERT_EQ(offer({.destination = 1, .length = 1500}), Verdict::kHold);
  pass(20ms);
  grant(in(1), 1);
  pass(20ms);
  EXPECT_EQ(bytes, 1500);
}

TEST_F(PoolStory, AnEvictedPacketIsDroppedOnce) {
  ASSERT_EQ(offer({1, 2, 1500}), Verdict::kHold);
  const Ticket ticket = held.begin()->first;
  take_asks();
  for (const Ticket evicted : {ticket, ticket, kMaxHeldPackets}) policer.evict(now, evicted);
  lend(1);
  pass(1s);
  EXPECT_TRUE(held.empty() && log.empty());
}

TEST_F(PoolStory, MemoryIsBoundedAndTheLongestQueuePays) {
  for (const std::uint32_t length : {64U, 9000U}) {
    for (int i = 0; i < 100'000; ++i) {
      offer({.destination = 1, .length = length});
      if (i % 1000 == 0) offer({.destination = 2, .length = length});
      if (i % 64 != 0) continue;
      pass(1us);
      ASSERT_LE(held.size() * length, tuning::kMostHeldBytes);
    }
    const auto is_bystander = [](const auto& entry) { return entry.second.charge.destination == 2; };
    EXPECT_EQ(std::ranges::count_if(held, is_bystander), 100);
    pass(1s);
  }
}

}  // namespace
}  // namespace tidegate
