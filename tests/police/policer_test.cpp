#include "police/policer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <vector>

namespace tidegate {
namespace {

constexpr Rate kTenMegabits{10'000'000};

// A policer on a fake clock, and a record of what it forwards.
class PolicerTest : public testing::Test {
 protected:
  struct Forwarded {
    Instant at;
    int number;
    Charge charge;
  };

  void add_group(GroupId group, Rate cap, bool shadow = false) {
    policer_.set_limits(now_, group, {.caps = {cap, cap}, .shadow = shadow, .serial = group});
  }

  void lease_until(Instant end) {
    policer_.set_tenure(now_, {.lease_until = end,
                               .grace_until = end + 400ms,
                               .vouched_until = end,
                               .even = kWholeCap / 10,
                               .grace_share = kWholeCap / 10,
                               .alone = to_share(0.00005),
                               .min_cap = kTenMegabits});
  }

  void grant(CapId cap, double fraction, Duration patience = 5ms) {
    policer_.set_terms(now_, cap, {to_share(fraction), Regime::kOver, patience, 2}, now_);
  }

  void run_until(Instant end) {
    while (policer_.next_deadline() <= end) {
      now_ = std::max(now_, policer_.next_deadline());
      std::vector<Decision> released;
      policer_.release(now_, released);
      for (const Decision decision : released) {
        const Forwarded packet = held_.at(decision.ticket);
        held_.erase(decision.ticket);
        longest_hold_ = std::max(longest_hold_, now_ - packet.at);
        if (decision.verdict == Verdict::kForward) record({now_, packet.number, packet.charge});
      }
      policer_.sent(now_);
    }
    now_ = end;
  }

  Verdict offer(Charge charge) {
    Decision decision;
    policer_.admit(now_, {&charge, 1}, {&decision, 1});
    policer_.sent(now_);
    if (decision.verdict == Verdict::kForward) record({now_, offered_, charge});
    if (decision.verdict == Verdict::kHold) held_[decision.ticket] = {now_, offered_, charge};
    ++offered_;
    return decision.verdict;
  }

  void offer_evenly(Charge charge, double bits_per_second, Duration span) {
    const Instant start = now_;
    const double gap = charge.length * 8 / bits_per_second;
    for (std::int64_t i = 0; now_ < start + span;
         run_until(start + from_seconds(gap * static_cast<double>(++i))))
      offer(charge);
  }

  void record(const Forwarded& packet) {
    bytes_ += packet.charge.length;
    if (keep_log_) log_.push_back(packet);
  }

  [[nodiscard]] double worst_second_bits(Instant from = kLongAgo) const {
    double worst = 0;
    double bits = 0;
    std::size_t oldest = 0;
    for (const Forwarded& packet : log_) {
      bits += packet.charge.length * 8;
      for (; log_[oldest].at <= packet.at - 1s || (log_[oldest].at < from && log_[oldest].at < packet.at);
           ++oldest) {
        bits -= log_[oldest].charge.length * 8;
      }
      if (packet.at >= from) worst = std::max(worst, bits);
    }
    return worst;
  }

  static constexpr CapId kIn = cap_id(1, Direction::kIngress);
  Policer policer_;
  Instant now_{1000s};
  std::map<Ticket, Forwarded> held_;
  std::vector<Forwarded> log_;
  bool keep_log_ = true;
  double bytes_ = 0;
  int offered_ = 0;
  Duration longest_hold_{};
};

// A tenth of a megabit a second, of which a burst would leave a hole in every later second.
TEST_F(PolicerTest, AThinHeadlessShareOfMixedSizesIsUsedInEverySecond) {
  add_group(1, kTenMegabits);
  std::mt19937 random(1);
  const Instant start = now_;
  for (int ms = 0; ms < 20'000; ++ms, run_until(now_ + 1ms)) {
    if (ms % 50 == 0) policer_.set_tenure(now_, {.headless_until = now_ + 790ms, .even = kWholeCap / 96});
    if (ms % 90 == 0) offer({.destination = 1, .length = 1400});
    if (random() % 77 == 0) offer({.destination = 1, .length = 200});
  }
  const double share = 10e6 / 8 / 96;
  EXPECT_LE(worst_second_bits() / 8, share);
  for (Instant from = start + 2s; from + 1s < now_; from += 2ms) {
    double bytes = 0;
    for (const Forwarded& packet : log_)
      bytes += packet.at >= from && packet.at < from + 1s ? packet.charge.length : 0;
    ASSERT_GE(bytes, 0.9 * share - 1400) << to_seconds(from - start);
  }
}

// What the owner gives a cap's only server: the whole cap, and the drift allowance.
const double kWhole = to_seconds(kWindow) + 0.0005;

TEST_F(PolicerTest, EnforcesUnscaledCapsToATenthOfAPercentAlsoAfterAnIdleMonth) {
  keep_log_ = false;
  lease_until(now_ + 100 * 24h);
  for (const double cap : {10e9, 400e9}) {
    add_group(1, Rate{static_cast<std::uint64_t>(cap)});
    grant(kIn, kWhole);
    for (const Duration idle : {Duration{0s}, Duration{30 * 24h}}) {
      now_ += idle;
      const Charge charge{.destination = 1, .length = cap > 100e9 ? 65000U : 9000U};
      offer_evenly(charge, 1.3 * cap, 1s);
      bytes_ = 0;
      offer_evenly(charge, 1.1 * cap, 8s);
      EXPECT_NEAR(bytes_ * 8 / 8 / cap, 1, 0.001) << cap << " after " << to_seconds(idle);
    }
  }
}

TEST_F(PolicerTest, EnforcesASliceThatEarnsLessThanAByteBetweenPackets) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  grant(kIn, 0.0512 * kWhole);  // 64,000 bytes a second, offered 100,000 packets a second.
  offer_evenly({.destination = 1, .length = 64}, 51.2e6, 1s);
  bytes_ = 0;
  offer_evenly({.destination = 1, .length = 64}, 51.2e6, 5s);
  EXPECT_NEAR(bytes_ / 5 / 64000, 1, 0.001);
}

TEST_F(PolicerTest, DropsATorrentWithoutAQueueAndCountsEveryByte) {
  lease_until(now_ + 1h);
  add_group(1, Rate{1'000'000'000});
  grant(kIn, kWhole);
  offer_evenly({.destination = 1, .length = 1000}, 2.5e9, 3s);
  EXPECT_EQ(longest_hold_, 0s);
  EXPECT_NEAR(worst_second_bits(), 1e9, 0.001e9);
  EXPECT_NEAR(bytes_ * 8 / 3, 1e9, 0.005e9);
  EXPECT_NEAR(policer_.report(now_, kIn).demand.rate * 8, 2.5e9, 0.025e9);
  std::vector<Usage> usage;
  policer_.collect_usage(now_, usage);
  ASSERT_EQ(usage.size(), 1);
  EXPECT_EQ(usage[0].forwarded_bytes, bytes_);
  EXPECT_EQ(usage[0].dropped_bytes[0], offered_ * 1000.0 - bytes_);
}

TEST_F(PolicerTest, AShortPacketDoesNotOvertakeAHeldOneOfItsBatch) {
  lease_until(now_ + 1h);
  add_group(1, Rate{100'000'000});
  grant(kIn, 1);
  run_until(now_ + 1s);
  ASSERT_EQ(offer({.destination = 1, .length = 100}), Verdict::kForward);
  std::vector<Charge> charges(100, {.destination = 1, .length = 9000});
  for (std::size_t i = 1; i < charges.size(); i += 2) charges[i].length = 64;
  std::vector<Decision> decisions(charges.size());
  policer_.admit(now_, charges, decisions);
  EXPECT_NE(decisions.back().verdict, Verdict::kForward);
  EXPECT_TRUE(
      std::ranges::is_partitioned(decisions, [](Decision d) { return d.verdict == Verdict::kForward; }));
}

TEST_F(PolicerTest, FlightsThatOverlapAndLeaveLateKeepTheCapAndUseIt) {
  struct Sender {
    Flight flight;
    Instant leaves = kNever;
    std::ptrdiff_t packets = 0;
  };
  lease_until(now_ + 1h);
  add_group(1, Rate{1'000'000'000});
  grant(kIn, kWhole);
  std::mt19937 random(3);
  std::array<Sender, 8> senders;
  const std::vector<Charge> charges(8, {.destination = 1, .length = 1000});
  std::vector<Decision> decisions(charges.size());
  const auto too_old = [&](const Sender& other) { return now_ >= other.flight.since + kFlightOverlap; };
  for (const Instant end = now_ + 10s; now_ < end; now_ += 10us) {
    for (Sender& sender : senders) {
      if (now_ < sender.leaves) continue;
      for (; sender.packets > 0; --sender.packets) record({now_, 0, charges[0]});
      policer_.swap_flight(sender.flight);
      policer_.sent(now_);
      sender.leaves = kNever;
    }
    if (policer_.next_deadline() <= now_) {
      if (std::ranges::any_of(senders, [](const Sender& other) { return other.leaves != kNever; })) continue;
      run_until(now_);
    }
    Sender& sender = senders.at(random() % senders.size());
    if (sender.leaves != kNever || std::ranges::any_of(senders, too_old)) continue;
    policer_.admit(now_, charges, decisions);
    for (const Decision decision : decisions) {
      if (decision.verdict == Verdict::kHold) held_[decision.ticket] = {now_, 0, charges[0]};
    }
    policer_.swap_flight(sender.flight);
    sender.packets = std::ranges::count(decisions, Verdict::kForward, &Decision::verdict);
    sender.leaves = now_ + (random() % 50'000 == 0 ? 30ms : micros(random() % 500));
  }
  EXPECT_LE(worst_second_bits(), kWhole * 1e9);
  EXPECT_GT(bytes_ * 8 / 10, 0.95e9);
}

TEST_F(PolicerTest, AFlightIsLateByWhenItLeftAndNotByWhenThePolicerHears) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  for (const Duration took : {kSendSlack, kSendSlack + 1ns}) {
    grant(kIn, kWhole);
    run_until(now_ + 2s);
    const Charge charge{.destination = 1, .length = 1000};
    Decision decision;
    policer_.admit(now_, {&charge, 1}, {&decision, 1});
    ASSERT_EQ(decision.verdict, Verdict::kForward);
    Flight flight;
    policer_.swap_flight(flight);
    flight.left_by = now_ + took;
    policer_.swap_flight(flight);
    policer_.sent(now_ += 4ms);
    const Instant free_from = policer_.set_terms(now_, kIn, {.regime = Regime::kOver}, now_);
    EXPECT_EQ(free_from > now_, took > kSendSlack);
  }
}

TEST_F(PolicerTest, ForwardsNothingBeforeItsFirstLease) {
  add_group(1, kTenMegabits);
  offer_evenly({.destination = 1, .length = 100}, 1e6, 2s);
  EXPECT_EQ(bytes_, 0);
  EXPECT_LE(longest_hold_, 300ms);
}

TEST_F(PolicerTest, GoesDownTheLadderOnThePacketPathAlone) {
  const Instant lease_end = now_ + 2s;
  lease_until(lease_end);
  add_group(1, kTenMegabits);
  grant(kIn, 1);
  offer_evenly({.destination = 1, .length = 500}, 20e6, 5s);
  EXPECT_NEAR(worst_second_bits(), 10e6, 0.05e6);
  EXPECT_LE(worst_second_bits(lease_end), 1e6 * 0.4);
  EXPECT_GT(worst_second_bits(lease_end), 1e6 * 0.35);
  EXPECT_EQ(worst_second_bits(lease_end + 400ms), 0);
}

TEST_F(PolicerTest, ACapCutForgivesNothingThatWasSentAlone) {
  policer_.set_tenure(now_,
                      {.grace_share = kWholeCap / 4, .alone = kWholeCap / 100, .min_cap = kTenMegabits});
  add_group(1, Rate{40'000'000});
  grant(kIn, 0.1);
  run_until(now_ + 2s);
  for (int i = 0; i < 2; ++i) ASSERT_EQ(offer({.destination = 1, .length = 4000}), Verdict::kForward);
  add_group(1, kTenMegabits);
  policer_.forfeit(now_);
  const Holding holding = policer_.meet_owner(now_).at(0);
  EXPECT_NEAR(to_fraction(holding.owed) * to_seconds(holding.owed_until - now_), 8000 * 8 / 10e6, 1e-5);
}

TEST_F(PolicerTest, APacketThatOneCapRefusesCostsTheOtherNothing) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  add_group(2, kTenMegabits);
  grant(cap_id(1, Direction::kEgress), 1);
  grant(cap_id(2, Direction::kIngress), 0.01);
  for (int i = 0; i < 3000; ++i) {
    offer({.source = 1, .destination = 2, .length = 1200});
    offer({.source = 1, .length = 1200});
    run_until(now_ + 1ms);
  }
  EXPECT_GE(std::ranges::count_if(log_, [](const Forwarded& p) { return p.charge.destination == kNoGroup; }),
            2995);
}

TEST_F(PolicerTest, KeepsEachFlowInOrderAndHoldsNothingTooLong) {
  lease_until(now_ + 1h);
  std::mt19937 random(7);
  for (GroupId group = 1; group <= 3; ++group) {
    add_group(group, kTenMegabits);
    grant(cap_id(group, Direction::kEgress), 0.1 * group, kLongestHold);
    grant(cap_id(group, Direction::kIngress), 0.4 - 0.1 * group, kLongestHold);
  }
  for (int i = 0; i < 20000; ++i) {
    const auto pick = [&](unsigned count) { return static_cast<std::uint32_t>(random() % count); };
    offer({.source = pick(4), .destination = pick(4), .length = 64 + pick(1400)});
    run_until(now_ + micros(pick(1500)));
  }
  std::map<std::pair<GroupId, GroupId>, int> last;
  for (const Forwarded& packet : log_) {
    int& previous = last.try_emplace({packet.charge.source, packet.charge.destination}, -1).first->second;
    ASSERT_GT(packet.number, std::exchange(previous, packet.number));
  }
  EXPECT_GT(longest_hold_, 100ms);
  EXPECT_LE(longest_hold_, 300ms);
}

TEST_F(PolicerTest, TokensPayOnlyUntilTheyExpire) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  ASSERT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
  run_until(now_ + 1ms);
  ASSERT_LE(policer_.asking_since(), now_);
  EXPECT_EQ(policer_.next_ask(now_, true).ask.lengths.size(), 1);
  policer_.add_tokens(now_, kIn, {.bytes = 3000, .until = now_ + 5ms});
  run_until(now_ + 1ms);
  EXPECT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kForward);
  run_until(now_ + 5ms);
  EXPECT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
  EXPECT_EQ(bytes_, 2000);
}

TEST_F(PolicerTest, TheTokensOfAShadowGroupSetNoDeadline) {
  const Instant lease_end = now_ + 1h;
  lease_until(lease_end);
  add_group(1, kTenMegabits, true);
  policer_.add_tokens(now_, kIn, {.bytes = 3000, .until = now_ + 5ms});
  const Charge charge{.destination = 1, .length = 1000};
  Decision decision;
  policer_.admit(now_, {&charge, 1}, {&decision, 1});
  EXPECT_EQ(policer_.send_deadline(), lease_end);
}

TEST_F(PolicerTest, ShadowModeForwardsAllAndCountsWhatEnforcingWouldDrop) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits, true);
  grant(kIn, 1);
  offer_evenly({.destination = 1, .length = 1000}, 25e6, 4s);
  std::vector<Usage> usage;
  policer_.collect_usage(now_, usage);
  ASSERT_EQ(usage.size(), 1);
  EXPECT_EQ(bytes_, offered_ * 1000.0);
  EXPECT_NEAR(static_cast<double>(usage[0].dropped_bytes[0]) / bytes_, 0.6, 0.005);
}

TEST_F(PolicerTest, JointTokensSendTheirPacketAndDropOlderOnes) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  add_group(2, kTenMegabits);
  for (int i = 0; i < 3; ++i) ASSERT_EQ(offer({1, 2, 1500}), Verdict::kHold);
  run_until(now_ + 1ms);
  const Report asking = policer_.next_ask(now_, false);
  EXPECT_EQ(asking.cap, cap_id(1, Direction::kEgress));
  EXPECT_EQ(asking.ask.with, cap_id(2, Direction::kIngress));
  ASSERT_EQ(asking.ask.places.size(), 3);

  const Instant turn = now_ + 5ms;
  policer_.add_tokens(now_, asking.cap,
                      {.bytes = 1500,
                       .wait = 5ms,
                       .until = turn + 5ms,
                       .with = asking.ask.with,
                       .place = asking.ask.places[1]});
  run_until(now_ + 20ms);
  ASSERT_EQ(log_.size(), 1);
  EXPECT_EQ(log_[0].number, 1);
  EXPECT_EQ(log_[0].at, turn);
  EXPECT_EQ(held_.size(), 1);
}

TEST_F(PolicerTest, JointTokensMayArriveOutOfOrder) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  add_group(2, kTenMegabits);
  const std::array<std::uint32_t, 2> lengths{1500, 64};
  for (const std::uint32_t length : lengths) ASSERT_EQ(offer({1, 2, length}), Verdict::kHold);
  run_until(now_ + 1ms);
  const Report asking = policer_.next_ask(now_, false);
  for (const int i : {1, 0}) {
    policer_.add_tokens(now_, asking.cap,
                        {.bytes = lengths[i],
                         .wait = 5ms,
                         .until = now_ + 10ms,
                         .with = asking.ask.with,
                         .place = asking.ask.places[i]});
    run_until(now_ + 1ms);
  }
  run_until(now_ + 20ms);
  ASSERT_EQ(log_.size(), 2);
  EXPECT_EQ(log_[0].number, 0);
}

TEST_F(PolicerTest, ANewOwnerVoidsJointTokens) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  add_group(2, kTenMegabits);
  ASSERT_EQ(offer({1, 2, 1500}), Verdict::kHold);
  run_until(now_ + 1ms);
  const Report asking = policer_.next_ask(now_, false);
  policer_.add_tokens(
      now_, asking.cap,
      {.bytes = 1500, .wait = 5ms, .until = now_ + 10ms, .with = asking.ask.with, .place = asking.ask.last});
  std::ignore = policer_.meet_owner(now_);
  run_until(now_ + 1s);
  EXPECT_TRUE(log_.empty());
  EXPECT_TRUE(held_.empty());
}

TEST_F(PolicerTest, APacketThatLeavesABridgeIsNotHeldAfresh) {
  lease_until(now_ + 1h);
  add_group(1, kTenMegabits);
  add_group(2, kTenMegabits);
  grant(cap_id(1, Direction::kEgress), 0.3, kLongestHold);
  run_until(now_ + 2s);
  ASSERT_EQ(offer({1, 2, 1500}), Verdict::kHold);
  run_until(now_ + 250ms);
  for (int i = 0; i < 60; ++i) offer({1, kNoGroup, 1500});
  grant(cap_id(2, Direction::kIngress), 0.9, kLongestHold);
  offer({1, 2, 1500});
  run_until(now_ + 1s);
  for (const Forwarded& packet : log_)
    EXPECT_NE(packet.number, 0) << "forwarded after " << to_seconds(longest_hold_) << " s";
  EXPECT_LE(longest_hold_, 300ms);
}

}  // namespace
}  // namespace tidegate
