// A server's slice on the ladder of safe shares, spent through flights.
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "enforce/flight.h"
#include "support/area_record.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};
constexpr Rate kCap{8'000'000};  // A byte a microsecond.
constexpr Share kEven = kWholeCap / 4;
constexpr Duration kGrace = 400ms;

class Server {
 public:
  Server() { renew(400ms, 400ms); }

  void renew(Duration lease, Duration vouch, Duration short_lease = 1h) {
    ladder.lease_until = std::max(ladder.lease_until, now + lease);
    ladder.short_lease_until = std::max(ladder.short_lease_until, now + std::min(lease, short_lease));
    ladder.grace_until = ladder.lease_until + kGrace;
    if (vouch > 0s) ladder.vouched_until = std::max(ladder.vouched_until, now + vouch);
    follow();
  }

  void go_headless(Duration span) {
    ladder.headless_until = std::max(ladder.headless_until, now + span);
    follow();
  }

  void pass(Duration span) {
    const Instant end = now + span;
    while (ladder.end_of(state()) <= end) {
      now = ladder.end_of(state());
      follow();
    }
    now = end;
  }

  Instant grant(Share slice, Instant since) {
    since = std::max(since, states_.rbegin()->first);
    const Share before = allowance.slice();
    const Instant free_from = allowance.grant(now, ladder, slice, since);
    if (slice > before) raised_at_ = std::max(raised_at_, since);
    books_.add(slice > before ? since : std::max(free_from, raised_at_), slice - before);
    excess_[now] = std::max(0, slice - kEven);
    return free_from;
  }

  // Under a new lease, the owner charges only the debt that the server names.
  void forfeit() {
    books_.add(now, -allowance.slice());
    allowance.replace(now, ladder, 0, now);
    excess_[now] = 0;
    books_.add(now, allowance.owed_until(), allowance.owed(now));
  }

  // The packet leaves `lateness` later, unless its flight's deadline has passed by then.
  bool send(
      std::uint32_t bytes, Duration lateness = {}, const std::function<void()>& before_landing = [] {}) {
    Flight flight;
    if (!flight.try_spend(now, ladder, std::array{&allowance}, {}, bytes)) return false;
    const Instant deadline = flight.deadline();
    const Area cost = allowance.price().of(bytes);
    pass(lateness);
    before_landing();
    flight.land(now);
    if (now <= deadline) spent.push_back({now, cost});
    return true;
  }

  std::uint32_t send_all() {
    std::uint32_t bytes = 0;
    while (send(1000)) bytes += 1000;
    return bytes;
  }

  [[nodiscard]] LeaseState state() const { return states_.rbegin()->second; }

  // What the other servers leave to this one: what the owner's books say, as far as its state is sure of
  // that.
  [[nodiscard]] ShareHistory owned() const {
    std::set<Instant> edges;
    for (const auto& [at, state] : states_) edges.insert(at);
    for (const auto& [at, amount] : books_.steps()) edges.insert(at);
    for (const auto& [at, excess] : excess_) edges.insert(at);
    ShareHistory owned;
    std::int64_t before = 0;
    for (const Instant at : edges) {
      const LeaseState state = std::prev(states_.upper_bound(at))->second;
      std::int64_t share = state == LeaseState::kHeadless ? kEven : books_.at(at);
      if (state == LeaseState::kLapsed)
        share -= std::clamp<std::int64_t>(share - kEven, 0, std::prev(excess_.upper_bound(at))->second);
      if (!allows_tokens(state))
        share = std::min<std::int64_t>(share, state == LeaseState::kAlone ? ladder.alone : kEven);
      owned.add(at, share - std::exchange(before, share));
    }
    return owned;
  }

  Instant now = kStart;
  Ladder ladder{.even = kEven, .grace_share = kEven, .alone = kWholeCap / 100, .min_cap = kCap};
  Allowance allowance{now, ladder, kCap, 0, now};
  std::vector<Spent> spent;

 private:
  void follow() {
    if (ladder.state(now) == state()) return;
    states_[now] = ladder.state(now);
    allowance.follow(now, ladder);
  }

  std::map<Instant, LeaseState> states_{{kLongAgo, LeaseState::kAlone}};
  std::map<Instant, Share> excess_{{kLongAgo, 0}};  // Of the slice, over the even share.
  ShareHistory books_;
  Instant raised_at_ = kLongAgo;
};

void change_at_random(Server& server, Dice& dice) {
  const Ladder& ladder = server.ladder;
  const bool leased = server.now < ladder.lease_until;
  if (dice.one_in(12)) {
    if (!leased) server.forfeit();
    const bool vouched = server.now >= ladder.headless_until && !dice.one_in(4);
    server.renew(dice.between(200ms, 400ms), vouched ? dice.between(20ms, 600ms) : 0s,
                 dice.between(20ms, 600ms));
  } else if (dice.one_in(40) && server.now >= ladder.vouched_until) {
    server.go_headless(dice.between(20ms, 800ms));
  } else if (dice.one_in(6) && leased) {
    const auto any = static_cast<Share>(dice.between(1, kWholeCap));
    server.grant(dice.pick({0, kEven, any / 4, any}), server.now - dice.between(0s, 1200ms));
  }
}

void expect_random_windows_covered(const std::function<void(Server&, Dice&)>& in_flight) {
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    Dice dice(seed);
    Server server;
    for (int i = 0; i < 400; ++i) {
      server.pass(dice.between(0s, dice.one_in(30) ? 300ms : 20ms));
      change_at_random(server, dice);
      const double most = to_fraction(server.allowance.meter().share()) * (dice.one_in(3) ? 600'000 : 40'000);
      server.send(1 + dice.below(1 + static_cast<std::size_t>(most)),
                  dice.one_in(40) ? dice.between(0s, 500ms) : 0s, [&] { in_flight(server, dice); });
    }
    server.pass(2s);
    ASSERT_GT(server.spent.size(), 5) << "seed " << seed;
    ASSERT_TRUE(every_window_is_covered(server.spent, server.owned())) << "seed " << seed;
  }
}

TEST(Allowance, NoWindowPassesWhatTheBooksAndTheLadderLeave) {
  expect_random_windows_covered([](Server&, Dice&) {});
}

TEST(Allowance, NorIfTheLadderIsClimbedWhilePacketsAreInFlight) {
  expect_random_windows_covered([](Server& server, Dice& dice) {
    if (!server.allowance.is_cutting()) return;
    if (server.now >= server.ladder.vouched_until && dice.one_in(2)) {
      server.go_headless(dice.between(20ms, 800ms));
    } else if (server.now < server.ladder.lease_until && server.now >= server.ladder.headless_until) {
      server.renew(400ms, 400ms);
    }
  });
}

class AllowanceStory : public testing::Test, protected Server {
 protected:
  // Leaves the server with a window of savings, and a lease and a vouch that end as given.
  void hold(Share slice, Duration lease, Duration vouch) {
    renew(2s + lease, 2s + vouch);
    grant(slice, now);
    pass(2s);
  }

  void TearDown() override {
    pass(2s);
    EXPECT_TRUE(every_window_is_covered(spent, owned()));
  }
};

TEST_F(AllowanceStory, GoesDownTheLadderAsTimePasses) {
  hold(kWholeCap, 300ms, 100ms);
  for (const auto& [span, state, share] :
       {std::tuple(99ms, LeaseState::kLeased, kWholeCap), std::tuple(1ms, LeaseState::kUnvouched, kEven),
        std::tuple(200ms, LeaseState::kGrace, kEven), std::tuple(400ms, LeaseState::kAlone, ladder.alone)}) {
    const LeaseState before = ladder.state(now);
    pass(span);
    EXPECT_EQ(ladder.state(now), state);
    EXPECT_EQ(is_below(state, before), state != before);
    EXPECT_FALSE(is_below(before, state));
    EXPECT_EQ(allowance.meter().share(), share);
  }
}

TEST_F(AllowanceStory, ASliceOfNothingStaysNothingUnlessHeadless) {
  hold(0, 0s, 0s);
  pass(1s);
  EXPECT_EQ(allowance.meter().share(), 0);
  go_headless(2s);
  EXPECT_EQ(send_all(), 0);
  pass(101ms);
  EXPECT_EQ(send_all(), 25'000);
}

TEST_F(AllowanceStory, ALargeSliceIsPaidWithinTheVouch) {
  hold(kWholeCap, 400ms, 101ms);
  EXPECT_EQ(send_all(), 100'000);
}

TEST_F(AllowanceStory, ALargeSliceIsPaidWithinTheShortLease) {
  renew(5s, 5s, 2101ms);
  grant(kWholeCap, now);
  pass(2s);
  EXPECT_EQ(send_all(), 100'000);
  pass(101ms);
  EXPECT_EQ(ladder.state(now), LeaseState::kLapsed);
  EXPECT_EQ(allowance.meter().share(), kEven);
}

TEST_F(AllowanceStory, AnEvenShareIsPaidWithinTheGrace) {
  hold(kEven, 101ms, 101ms);
  EXPECT_EQ(send_all(), 125'000);
}

TEST_F(AllowanceStory, NothingIsSpentInAStateThatHasEnded) {
  hold(kEven, 400ms, 100ms);
  Flight flight;
  EXPECT_FALSE(flight.try_spend(now + 100ms, ladder, std::array{&allowance}, {}, 100));
}

TEST_F(AllowanceStory, ARaiseThatIsLostAtOnceTakesNoDebtAway) {
  hold(kEven, 5s, 10ms);
  EXPECT_EQ(send_all(), 250'000);
  grant(kWholeCap, now);
  pass(990ms);
  EXPECT_EQ(send_all(), 0);
}

TEST_F(AllowanceStory, AnUnvouchedServerCannotSpendTheEvenShareTwice) {
  hold(kEven, 5s, -1500ms);
  EXPECT_EQ(send_all(), 250'000);
  grant(0, now);
  grant(kEven, now - 1s);
  EXPECT_EQ(send_all(), 0);
}

TEST_F(AllowanceStory, AServerCannotOweTwoEvenSharesAfterItsShortLease) {
  renew(5s, 5s, 2100ms);
  grant(kEven, now);
  pass(2s);
  EXPECT_EQ(send_all(), 250'000);
  grant(0, now);
  grant(kEven, now - 1s);
  EXPECT_EQ(send_all(), 0);
}

TEST_F(AllowanceStory, ASliceCutFromAHeadlessServerIsNotFreeBeforeItsDebtIsPaid) {
  hold(kEven, 5s, 0s);
  ASSERT_TRUE(send(50'000));
  go_headless(100ms);
  EXPECT_GE(grant(0, now), now + 200ms);
}

TEST_F(AllowanceStory, AHeadlessServerNamesTheDebtOfASliceThatItForfeits) {
  hold(kEven, 0s, 0s);
  ASSERT_TRUE(send(50'000));
  go_headless(100ms);
  forfeit();
  EXPECT_EQ(allowance.owed(now + 199ms), kEven);
}

TEST_F(AllowanceStory, AShareThatReturnsBeforeAFlightLandsWaitsOnlyForItsDebt) {
  hold(kEven, -1s, -1s);
  go_headless(1s);
  pass(900ms);
  ASSERT_TRUE(send(10'000, 110ms, [&] {
    go_headless(1s);
    pass(100ms);
  }));
  EXPECT_GE(allowance.meter().raised_at(), now + 39ms);
  pass(140ms);
  EXPECT_GT(send_all(), 20'000);
}

TEST_F(AllowanceStory, TheAloneRateIsTheSameOnEveryCap) {
  hold(kEven, 0s, 0s);
  pass(2s);
  allowance.set_cap(now, ladder, Rate{10 * kCap.bits_per_second});
  EXPECT_EQ(send_all(), 10'000);
}

TEST(Allowance, ACapCutForgivesNothingThatWasSentAlone) {
  const Ladder ladder{.grace_share = kEven, .alone = kWholeCap / 100, .min_cap = kCap};
  Allowance allowance(kStart, ladder, Rate{4 * kCap.bits_per_second}, kEven, kLongAgo);
  Flight flight;
  ASSERT_TRUE(flight.try_spend(kStart, ladder, std::array{&allowance}, {}, 8000));
  flight.land(kStart);
  allowance.set_cap(kStart, ladder, kCap);
  EXPECT_FALSE(flight.try_spend(kStart, ladder, std::array{&allowance}, {}, 3000));
  allowance.replace(kStart, ladder, 0, kStart);
  EXPECT_NEAR(to_fraction(allowance.owed(kStart)) * to_seconds(allowance.owed_until() - kStart), 0.008, 1e-4);
}

TEST(Allowance, WhatWasSpentIsAPartOfTheCapWhateverThatBecomes) {
  const Ladder ladder{
      .lease_until = kNever, .short_lease_until = kNever, .grace_until = kNever, .vouched_until = kNever};
  for (const std::uint32_t megabytes : {1U, 100U}) {
    Allowance allowance(kStart, ladder, Rate{80'000'000}, kWholeCap, kLongAgo);
    Flight flight;
    ASSERT_TRUE(flight.try_spend(kStart, ladder, std::array{&allowance}, {}, 6'000'000));
    allowance.set_cap(kStart, ladder, Rate{megabytes * kCap.bits_per_second});
    EXPECT_FALSE(flight.try_spend(kStart, ladder, std::array{&allowance}, {}, megabytes * 401'000));
    EXPECT_TRUE(flight.try_spend(kStart, ladder, std::array{&allowance}, {}, megabytes * 399'000));
  }
}

class FlightStory : public testing::Test {
 protected:
  bool spend(std::uint32_t bytes, Token* token = nullptr, Duration at = {}) {
    return flight.try_spend(kStart + at, ladder, std::array{&wide, &narrow},
                            {&token, token == nullptr ? 0U : 1U}, bytes);
  }

  Ladder ladder{.lease_until = kStart + 2s,
                .short_lease_until = kStart + 2s,
                .grace_until = kStart + 3s,
                .vouched_until = kStart + 2s};
  Allowance wide{kStart, ladder, kCap, kWholeCap, kLongAgo};
  Allowance narrow{kStart, ladder, kCap, kWholeCap / 1000, kLongAgo};
  Flight flight;
};

TEST_F(FlightStory, PaysAllCapsOrNone) {
  EXPECT_FALSE(spend(1500));
  EXPECT_TRUE(wide.at_rest(kStart));
  EXPECT_EQ(flight.deadline(), kNever);
  EXPECT_TRUE(spend(500));
  EXPECT_GT(wide.meter().reserved_time(), 0s);
  EXPECT_GT(narrow.meter().reserved_time(), 0s);
}

TEST_F(FlightStory, MustLeaveInTimeToPayItsDebt) {
  ASSERT_TRUE(spend(500));
  EXPECT_NEAR(to_seconds(flight.deadline() - kStart), 1.5, 0.001);
}

TEST_F(FlightStory, ATokenNeedsNoShortLease) {
  ladder.short_lease_until = kStart;
  Token token{.bytes = 4000, .pays = 0b11, .until = kStart + 5ms};
  EXPECT_TRUE(spend(1500, &token));
}

TEST_F(FlightStory, ATokenPaysItsOwnCapsOnceAndOnlyWhileItLasts) {
  Token token{.bytes = 4000, .pays = 0b10, .until = kStart + 5ms};
  EXPECT_FALSE(spend(1500, &token, 5ms));
  EXPECT_TRUE(spend(1500, &token));
  EXPECT_TRUE(spend(1500, &token));
  EXPECT_FALSE(spend(1500, &token));
  EXPECT_EQ(flight.deadline(), token.until);
  EXPECT_NEAR(to_seconds(wide.meter().reserved_time()), 0.003, 1e-5);
  EXPECT_TRUE(narrow.at_rest(kStart));
}

TEST_F(FlightStory, ATokenIsKeptIfASliceRefuses) {
  Token token{.bytes = 1500, .pays = 0b01, .until = kNever};
  EXPECT_FALSE(spend(1500, &token));
  EXPECT_EQ(token.bytes, 1500);
}

TEST_F(FlightStory, ATokenIsWorthNothingWithoutALeaseAndVouches) {
  Token token{.bytes = 1500, .pays = 0b11, .until = kNever};
  EXPECT_FALSE(spend(1500, &token, 2s));
}

}  // namespace
}  // namespace tidegate
