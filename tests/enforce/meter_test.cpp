#include "enforce/meter.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "support/area_record.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};

constexpr Area whole_cap_for(Duration span) { return area(kWholeCap, span); }

// Uses a meter at random, and notes what it owns by its own word, and what it lets through.
class RandomUse {
 public:
  explicit RandomUse(std::uint64_t seed) : dice_(seed), loans_live_(seed % 3 == 0 ? 0ms : 150ms) {}

  void step() {
    now_ += dice_.between(0s, dice_.one_in(10) ? 200ms : 5ms);
    if (dice_.one_in(20)) resize(dice_.one_in(4) ? 0 : static_cast<Share>(dice_.between(1, kWholeCap)));
    const Area cost = dice_.between(1, area(meter_.share(), dice_.one_in(5) ? 400ms : 20ms) + 1);
    const Instant until = now_ + dice_.between(0s, loans_live_);
    if (const auto reservation = meter_.try_reserve(now_, cost, until, now_ + 500ms))
      open_.push_back({*reservation, now_, until});
    std::erase_if(open_,
                  [&](const Open& open) { return (loans_live_ == 0s || dice_.one_in(4)) && close(open); });
    book_cuts();
  }

  void give_everything_up() {
    resize(0);
    std::erase_if(open_, [&](const Open& open) { return close(open); });
    book_cuts();
  }

  ShareHistory owned;
  std::vector<Spent> spent;

 private:
  struct Open {
    Meter::Reservation reservation;
    Instant from;
    Instant until;
  };

  void resize(Share share) {
    const Share before = meter_.share();
    if (share > before) {
      const Instant since = now_ + dice_.between(-1200ms, 100ms);
      meter_.raise(now_, share, since, dice_.one_in(3) ? now_ : kNever);
      owned.add(since, share - before);
    } else if (share < before) {
      meter_.cut(share);
      cut_ += before - share;
      book_cuts();
    }
  }

  // The traffic leaves at any time in its life, and the meter is told of one that is no earlier.
  bool close(const Open& open) {
    if (dice_.one_in(5)) {
      meter_.cancel(open.reservation);
      return true;
    }
    const Duration life = std::min(now_, open.until) - open.from;
    const Duration left = dice_.between(0s, life);
    spent.push_back({open.from + left, open.reservation.cost});
    meter_.settle(open.reservation, open.from + (dice_.one_in(2) ? left : life));
    return true;
  }

  void book_cuts() {
    if (const auto free_from = meter_.cuts_free_from(); free_from && cut_ > 0)
      owned.add(*free_from, -std::exchange(cut_, 0));
  }

  Dice dice_;
  Duration loans_live_;
  Instant now_ = kStart;
  Meter meter_;
  std::vector<Open> open_;
  std::int64_t cut_ = 0;
};

TEST(Meter, NoWindowPassesTheAreaOwned) {
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    RandomUse use(seed);
    for (int i = 0; i < 500; ++i) use.step();
    use.give_everything_up();
    ASSERT_GT(use.spent.size(), 10) << "seed " << seed;
    ASSERT_EQ(use.owned.at(kNever), 0) << "seed " << seed;
    ASSERT_TRUE(every_window_is_covered(use.spent, use.owned)) << "seed " << seed;
  }
}

// guard_allows() remembers how far it has added up the log.
TEST(Meter, TheGuardsAnswerDoesNotDependOnEarlierQuestions) {
  Dice dice(1);
  std::array<Meter, 2> meters;
  const auto& [asked, never_asked] = meters;
  for (Instant now = kStart; now < kStart + 60s; now += dice.between(0s, dice.one_in(200) ? 1s : 5ms)) {
    const auto share = dice.one_in(100) ? static_cast<Share>(dice.between(0, kWholeCap)) : asked.share();
    const Area cost = dice.between(1, area(share, 10ms) + 1);
    const Instant left_by = now - dice.between(0s, dice.one_in(10) ? 900ms : 1ms);
    for (Meter& meter : meters) {
      if (share > meter.share()) meter.raise(now, share, now, kNever);
      if (share < meter.share()) meter.cut(share);
      if (const auto reservation = meter.try_reserve(now, cost, now, kNever))
        meter.settle(*reservation, left_by);
    }
    const Instant time = now + dice.between(0s, 1s);
    const Area wanted = dice.between(0, area(share, 1s));
    ASSERT_EQ(asked.guard_allows(time, wanted), Meter(never_asked).guard_allows(time, wanted));
  }
}

class MeterStory : public testing::Test {
 protected:
  void hold_whole_cap() { meter.raise(kStart, kWholeCap, kLongAgo, kNever); }

  Meter::Reservation reserve(Duration at, Duration worth) {
    return meter.try_reserve(kStart + at, whole_cap_for(worth), kStart + at, kNever).value();
  }
  void spend(Duration at, Duration worth) { meter.settle(reserve(at, worth), kStart + at); }

  // The most that could be spent, in time at the whole cap.
  Duration room(Duration at, Instant held_until = kNever) {
    Duration room{};
    for (Duration more = 1024ms; more >= 1ms; more /= 2) {
      const auto reservation = meter.try_reserve(kStart + at, whole_cap_for(room + more), kStart, held_until);
      if (!reservation) continue;
      meter.cancel(*reservation);
      room += more;
    }
    return room;
  }

  Meter meter;
};

TEST_F(MeterStory, ANewShareHasNoSavings) {
  meter.raise(kStart, kWholeCap, kStart, kNever);
  EXPECT_EQ(room(0ms), 0ms);
  EXPECT_EQ(room(10ms), 10ms);
  EXPECT_NEAR(to_seconds(meter.guard_opens(kStart + 10ms, whole_cap_for(30ms)) - kStart), 0.030, 1e-6);
}

TEST_F(MeterStory, ABackdatedShareBringsItsPast) {
  meter.raise(kStart, kWholeCap / 2, kStart - 200ms, kNever);
  EXPECT_EQ(room(0ms), 100ms);
}

TEST_F(MeterStory, SpendingReturnsAWindowLater) {
  hold_whole_cap();
  spend(0ms, 700ms);
  EXPECT_EQ(room(1000ms), 301ms);
  EXPECT_EQ(meter.guard_opens(kStart + 1000ms, whole_cap_for(400ms)), kStart + kWindow);
  EXPECT_TRUE(meter.guard_allows(kStart + kWindow, whole_cap_for(400ms)));
  EXPECT_EQ(room(1002ms), 1001ms);
  EXPECT_EQ(meter.guard_opens(kStart + 1002ms, whole_cap_for(2s)), kNever);
}

TEST_F(MeterStory, ABurstReturnsAMarginLater) {
  hold_whole_cap();
  meter.settle(reserve(0ms, 700ms), kStart, 3ms);
  EXPECT_EQ(meter.guard_opens(kStart + 1000ms, whole_cap_for(400ms)), kStart + kWindow + 3ms);
}

TEST_F(MeterStory, EvenSpendingPaysNoMargin) {
  hold_whole_cap();
  for (Duration at = 0ms; at < 1s; at += 1ms) meter.settle(reserve(at, 1ms), kStart + at, 3ms);
  EXPECT_EQ(room(1011ms), 11ms);
}

TEST_F(MeterStory, NoDebtOutlastsTheShare) {
  hold_whole_cap();
  spend(0ms, 60ms);
  EXPECT_EQ(room(10ms, kStart + 100ms), 40ms);
  EXPECT_EQ(room(100ms, kStart + 100ms), 0ms);
}

TEST_F(MeterStory, ACutShareIsFreeOnceItsDebtIsPaid) {
  hold_whole_cap();
  spend(0ms, 50ms);
  meter.cut(kWholeCap / 10);
  EXPECT_EQ(meter.cuts_free_from(), kStart + 50ms);
  EXPECT_EQ(room(1ms), 95ms);
}

TEST_F(MeterStory, ACutShareIsNotFreeWhileAReservationIsOpen) {
  hold_whole_cap();
  const Meter::Reservation reservation = reserve(0ms, 50ms);
  meter.cut(0);
  EXPECT_EQ(meter.cuts_free_from(), std::nullopt);
  meter.settle(reservation, kStart + 200ms);
  EXPECT_EQ(meter.cuts_free_from(), kStart + 250ms);
}

TEST_F(MeterStory, WhatIsCancelledCostsNothing) {
  hold_whole_cap();
  const Meter::Reservation reservation = reserve(0ms, 900ms);
  EXPECT_EQ(room(0ms), 101ms);
  meter.cancel(reservation);
  EXPECT_EQ(room(0ms), 1001ms);
  EXPECT_TRUE(meter.at_rest(kStart));
}

TEST_F(MeterStory, BatchesThatAreLateTogetherOweTogetherAndMoveNoOthers) {
  hold_whole_cap();
  const std::array late{reserve(0ms, 10ms), reserve(10ms, 10ms)};
  spend(20ms, 10ms);
  meter.settle(late[0], kStart + 200ms);
  meter.settle(late[1], kStart + 201ms);
  EXPECT_EQ(meter.debt(kStart + 201ms), 19ms);
  EXPECT_EQ(room(1100ms), 981ms);
}

TEST_F(MeterStory, VoidedSavingsStartAgainFromNothing) {
  hold_whole_cap();
  meter.void_savings(kStart);
  EXPECT_EQ(room(30ms), 30ms);
}

TEST_F(MeterStory, IsAtRestAWindowAfterItsDebt) {
  hold_whole_cap();
  spend(0ms, 100ms);
  EXPECT_FALSE(meter.at_rest(kStart + kWindow + 99ms));
  EXPECT_TRUE(meter.at_rest(kStart + kWindow + 101ms));
}

TEST(Price, AWindowBuysAtMostASecondsBytesAndHardlyLess) {
  for (const Rate cap : {kLowestCap, Rate{2'000'000}, Rate{9'999'991}, Rate{400'000'000'000}, kHighestCap}) {
    // The lowest keeps half a packet back.
    const std::uint64_t bytes = cap.bits_per_second / 8 - (cap == kLowestCap ? 750 : 0);
    EXPECT_GT(Price(cap).of(bytes + 1), whole_cap_for(kWindow));
    EXPECT_LE(Price(cap).of(bytes - bytes / 5000), whole_cap_for(kWindow));
  }
}

TEST(Price, NoMeterCanPayWithoutACapOrForAbsurdSizes) {
  const Area most = area(2 * kWholeCap, kWindow);
  EXPECT_GT(Price(Rate{}).of(1), most);
  EXPECT_GT(Price(kUnlimited).of(1), most);
  EXPECT_GT(Price(kLowestCap).of(~std::uint64_t{0}), most);
}

TEST(Meter, GivesBackTheMemoryOfABusySecond) {
  const auto heap_bytes = [] { return static_cast<std::int64_t>(mallinfo2().uordblks); };
  std::vector<Meter> meters(50);
  const auto spend = [&](Instant now) {
    for (Meter& meter : meters)
      meter.settle(meter.try_reserve(now, whole_cap_for(100us), now, now + 1s).value(), now);
  };
  for (Meter& meter : meters) meter.raise(kStart, kWholeCap, kStart - 1s, kStart + 1s);
  const std::int64_t idle = heap_bytes();
  for (Instant now = kStart; now < kStart + 1s; now += 1ms) spend(now);
  const std::int64_t busy = heap_bytes() - idle;
  for (Instant now = kStart + 1s; now < kStart + 3s; now += 100ms) spend(now);
  EXPECT_LE(heap_bytes() - idle, busy / 8);
}

}  // namespace
}  // namespace tidegate
