// A share that is lent to workers, spent by purses and flights that may be stopped at any step.
#include <gtest/gtest.h>

#include <deque>

#include "enforce/flight.h"
#include "enforce/worker_credit.h"
#include "support/area_record.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};
constexpr Rate kCap{8'000'000'000};  // A byte a nanosecond.
constexpr CapId kId = 2;
constexpr Share kEven = kWholeCap / 4;

// One way to pay, and the batch that it has in hand.
struct Sender {
  std::optional<WorkerCredit> worker_credit;  // Or else it is the control thread.
  Flight flight;
  bool in_batch = false;
  bool may_draw = false;
  std::vector<std::uint32_t> batch;
  Instant stalled_until = kLongAgo;
};

class Server {
 public:
  explicit Server(std::size_t workers, KernelCredit* kernel = nullptr)
      : buckets(kernel), senders(workers + 1) {
    for (std::size_t i = 1; i <= workers; ++i) senders[i].worker_credit.emplace(buckets);
    renew();
  }

  void renew() {
    ladder.lease_until = ladder.short_lease_until = ladder.vouched_until = now + 400ms;
    ladder.grace_until = now + 800ms;
    follow();
  }

  void follow() {
    allowance.follow(now, ladder);
    buckets.set_ladder(now, ladder);
  }

  // As a real owner, it sends nothing while a cut is unconfirmed.
  void grant(Share slice, Instant since) {
    if (unconfirmed_ != 0) return;
    const Share before = allowance.slice();
    std::ignore = allowance.grant(now, ladder, slice, since);
    if (slice >= before) {
      owned.add(since, slice - before);
      raised_at_ = std::max(raised_at_, since);
    } else {
      unconfirmed_ = before - slice;
      control();
    }
  }

  void control() {
    buckets.conclude(now);
    allowance.widen(now);
    if (unconfirmed_ == 0 || allowance.is_cutting()) return;
    freed_from = std::max(allowance.owed_until(), raised_at_);
    owned.add(freed_from, -std::exchange(unconfirmed_, 0));
  }

  bool lend(Duration depth) {
    return !allowance.is_lent() && allowance.try_lend(now, buckets, kId, depth, -kWindow);
  }

  bool admit(Sender& sender, std::uint32_t bytes, std::uint32_t draw = 0) {
    if (!std::exchange(sender.in_batch, true) && sender.worker_credit)
      sender.may_draw = sender.worker_credit->begin(now);
    if (!sender.worker_credit) {
      if (!sender.flight.try_spend(now, ladder, std::array{&allowance}, {}, bytes)) return false;
    } else {
      WorkerCredit& worker_credit = *sender.worker_credit;
      if (!sender.may_draw ||
          !(worker_credit.has(kId, bytes) || worker_credit.try_draw(now, kId, bytes, draw, 1s, false)))
        return false;
      worker_credit.spend(kId, bytes);
    }
    sender.batch.push_back(bytes);
    return true;
  }

  // Returns the bytes that leave.
  std::uint64_t send(Sender& sender) {
    if (!std::exchange(sender.in_batch, false)) return 0;
    std::uint64_t bytes = 0;
    if (now < (sender.worker_credit ? sender.worker_credit->deadline() : sender.flight.deadline())) {
      for (const std::uint32_t length : sender.batch) bytes += length;
    }
    if (bytes > 0) spent.push_back({now, Price(kCap).of(bytes)});
    sender.batch.clear();
    sender.worker_credit ? sender.worker_credit->land(now) : sender.flight.land(now);
    return bytes;
  }

  Instant now = kStart;
  Ladder ladder{.even = kEven, .grace_share = kEven, .min_cap = kCap};
  Buckets buckets;
  Allowance allowance{now, ladder, kCap, 0, now};
  std::deque<Sender> senders;
  ShareHistory owned;
  std::vector<Spent> spent;
  Instant freed_from = kNever;

 private:
  Share unconfirmed_ = 0;
  Instant raised_at_ = kLongAgo;
};

void change_at_random(Server& server, Dice& dice, std::size_t rarity) {
  if (dice.one_in(rarity)) {
    const auto any = static_cast<Share>(dice.between(kWholeCap / 50, kWholeCap));
    const Share near = std::max(1, server.allowance.slice() / 10 * 9);
    server.grant(dice.pick({0, near, near, any, any, any}),
                 server.now + dice.pick({0ms, 0ms, 20ms, -5ms, -1500ms}));
  }
  if (dice.one_in(rarity / 4)) std::ignore = server.lend(dice.pick({2ms, 6ms, 16ms, 64ms, 250ms}));
  if (dice.one_in(rarity) && server.allowance.is_lent()) server.allowance.take_back(server.now);
  if (dice.one_in(2)) server.control();
}

// Senders are greedy, but for pauses, so that many windows are as full as they can be.
TEST(Bucket, NoWindowPassesTheAreaOwned) {
  std::size_t by_workers = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Dice dice(seed);
    Server server(dice.pick({1, 3}));
    server.grant(kEven, kStart - 2s);
    const std::size_t rarity = dice.pick({20, 100, 400});
    const Duration step = dice.pick({3ms, 8ms});
    for (int i = 0; i < 700; ++i) {
      server.now += dice.between(0s, dice.one_in(150) ? 60ms : step);
      server.renew();
      change_at_random(server, dice, rarity);
      for (int turn = 0; turn < 2; ++turn) {
        Sender& sender = server.senders[dice.below(server.senders.size())];
        if (server.now < sender.stalled_until) continue;
        server.send(sender);
        const auto bytes =
            static_cast<std::uint32_t>(1 + to_fraction(server.allowance.meter().share()) * 200'000);
        const std::uint32_t draw = dice.pick({0U, 3 * bytes});
        for (int packets = dice.pick({1, 40, 200}); packets > 0 && server.admit(sender, bytes, draw);
             --packets)
          by_workers += sender.worker_credit ? 1 : 0;
        if (dice.one_in(3)) server.control();
        if (dice.one_in(60)) {
          sender.stalled_until = server.now + dice.between(0s, dice.pick({20ms, 600ms}));
        } else if (!dice.one_in(4)) {
          server.send(sender);
        }
      }
    }
    ASSERT_TRUE(every_window_is_covered(server.spent, server.owned)) << "seed " << seed;
  }
  EXPECT_GT(by_workers, 100'000);
}

// One change in steady, greedy traffic, with a pause or a stall near it. Any slip then shows in some window.
void play_one_change(Server& server, Dice& dice, Duration depth) {
  server.grant(dice.pick({kEven, kWholeCap / 2}), kStart - 2s);
  if (!dice.one_in(4)) std::ignore = server.lend(depth);
  const int change_at = 1100;
  const int pause_at = change_at + static_cast<int>(dice.between(-25, 5));
  const int pause = dice.pick({0, 3, 20});
  const bool stalls = dice.one_in(2);
  Sender& odd_one = server.senders[dice.below(2)];
  for (int step = 0; step < 2200; ++step, server.now += 1ms) {
    server.renew();
    server.control();
    const bool paused = step >= pause_at && step < pause_at + pause;
    const auto bytes =
        static_cast<std::uint32_t>(1 + to_fraction(server.allowance.meter().share()) * 100'000);
    if (stalls && step == pause_at) {
      for (int i = 0; i < 100; ++i) server.admit(odd_one, bytes);
    }
    if (step == change_at) {
      const Share slice = dice.pick({0, kEven / 2, kWholeCap, kWholeCap});
      if (dice.one_in(2)) {
        server.grant(slice, server.now + dice.pick({0ms, 20ms}));
      } else if (!server.lend(depth) && server.allowance.is_lent()) {
        server.allowance.take_back(server.now);
      }
    }
    if (!paused) server.send(odd_one);
    if (paused && !stalls) continue;
    // As a shaper would, this keeps the meter's own debt short.
    Sender& sender = server.senders[server.allowance.is_lent() ? 2 : 0];
    const int most = server.allowance.is_lent() ? 400 : (step > change_at ? 30 : 10);
    if (sender.in_batch) continue;
    for (int i = 0; i < most && server.admit(sender, bytes); ++i) {
    }
    server.send(sender);
  }
}

TEST(Bucket, NoWindowPassesTheAreaOwnedAroundOneChange) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Dice dice(seed);
    Server server(2);
    play_one_change(server, dice, dice.pick({2ms, 16ms}));
    ASSERT_TRUE(every_window_is_covered(server.spent, server.owned)) << "seed " << seed;
  }
}

TEST(SlowBucket, NoWindowPassesTheAreaOwnedAroundOneChange) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Dice dice(seed);
    Server server(2);
    play_one_change(server, dice, dice.pick({64ms, 250ms}));
    ASSERT_TRUE(every_window_is_covered(server.spent, server.owned)) << "seed " << seed;
  }
}

// Senders fill the bucket as its share runs out, and leave at once or at the last moment.
TEST(SlowBucket, IsPaidOffBeforeItsShareEnds) {
  std::size_t in_long_debt = 0;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Dice dice(seed);
    Server server(2);
    const Share share = dice.pick({kEven, 2 * kEven});
    server.ladder.short_lease_until = server.now + 170ms;
    server.follow();
    server.grant(share, kStart - 2s);
    ASSERT_TRUE(server.lend(250ms));
    const Instant end = share > kEven ? server.ladder.short_lease_until : server.ladder.lease_until;
    server.now = end - dice.between(1ms, 170ms);
    for (Sender& sender : server.senders) {
      const std::uint32_t draw = dice.pick({0U, 10'000'000U});
      for (int packets = dice.pick({0, 1, 5, 100}); packets > 0 && server.admit(sender, 1'000'000, draw);)
        --packets;
      if (dice.one_in(2)) server.send(sender);
    }
    for (; server.now < end; server.now += 1ms) {
      for (Sender& sender : server.senders) {
        if (!sender.in_batch && sender.worker_credit && server.now + 18ms >= end)
          server.admit(sender, 1'000'000);
        const Instant deadline =
            sender.worker_credit ? sender.worker_credit->deadline() : sender.flight.deadline();
        if (server.now + 1ms < deadline || server.send(sender) == 0) continue;
        ASSERT_LE(server.buckets[kId].paid_until(), end) << "seed " << seed;
        in_long_debt += server.buckets[kId].debt(server.now) > kDeepestBucket ? 1 : 0;
      }
    }
    if (!server.spent.empty()) {
      ASSERT_LE(server.buckets[kId].paid_until(), end) << "seed " << seed;
    }
  }
  EXPECT_GT(in_long_debt, 100);
}

// A batch whose deadline had passed before it began would lose the packets of all caps.
TEST(SlowBucket, LeavesEachBatchTimeToLeave) {
  for (const std::size_t place : {0, 1}) {
    Server server(1);
    server.grant(kEven, kStart - 2s);
    ASSERT_TRUE(server.lend(250ms));
    server.ladder.grace_until = server.ladder.lease_until;
    server.now = server.ladder.lease_until - 100ms;
    Sender& sender = server.senders[place];
    while (server.admit(sender, 1'000'000)) {
    }
    EXPECT_GT(server.send(sender), 0);
  }
}

TEST(SlowBucket, LeavesNoCreditForALaterBatch) {
  Server server(1);
  server.grant(kEven, kStart - 2s);
  ASSERT_TRUE(server.lend(250ms));
  ASSERT_TRUE(server.admit(server.senders[1], 1000, 100'000));
  server.send(server.senders[1]);
  EXPECT_FALSE(server.senders[1].worker_credit->has(kId, 1));
}

TEST(SlowBucket, RefusesAFlightThatItCouldNotPayInTime) {
  Server server(0);
  server.grant(2 * kEven, kStart - 2s);
  ASSERT_TRUE(server.lend(250ms));
  const Instant end = server.ladder.short_lease_until;
  server.now = end - 50ms;
  for (int i = 0; i < 100 && server.admit(server.senders[0], 1'000'000); ++i) server.send(server.senders[0]);
  EXPECT_LE(server.buckets[kId].paid_until(), end);
}

TEST(SlowBucket, ItsDebtDoesNotHoldUpARaise) {
  Server server(1);
  server.grant(kEven / 100, kStart - 2s);
  ASSERT_TRUE(server.lend(250ms));
  while (server.admit(server.senders[1], 1500)) {
  }
  server.send(server.senders[1]);
  server.grant(kWholeCap, server.now - 1s);
  EXPECT_TRUE(server.admit(server.senders[0], 1'000'000));
}

TEST(Bucket, AnyOneWorkerCanUseTheWholeShare) {
  Server server(8);
  server.grant(kWholeCap, kStart - 2s);
  ASSERT_TRUE(server.lend(2ms));
  std::uint64_t bytes = 0;
  for (Sender& sender : server.senders) {
    ASSERT_TRUE(server.admit(sender, 64, 30'000));
    server.send(sender);
  }
  for (const Instant end = server.now + 2s; server.now < end; server.now += 500us) {
    server.renew();
    while (server.admit(server.senders[1], 1500, 30'000)) {
    }
    bytes += server.send(server.senders[1]);
  }
  EXPECT_NEAR(static_cast<double>(bytes) / 2e9, 0.997, 0.002);
}

TEST(Bucket, ACutIsConfirmedOnlyOnceTheBatchInHandHasLeft) {
  Server server(2);
  server.grant(kWholeCap, kStart - 2s);
  ASSERT_TRUE(server.lend(6ms));
  ASSERT_TRUE(server.admit(server.senders[1], 1000, 100'000));
  server.grant(kEven, server.now);
  server.now += 30ms;
  server.control();
  EXPECT_TRUE(server.allowance.is_cutting());
  EXPECT_TRUE(server.admit(server.senders[2], 1000)) << "the others go on";
  server.send(server.senders[2]);

  EXPECT_EQ(server.send(server.senders[1]), 1000);
  server.control();
  EXPECT_GE(server.freed_from, server.now);
  EXPECT_LE(server.freed_from, server.now + 1ms);
  ASSERT_TRUE(server.senders[1].worker_credit->begin(server.now));
  EXPECT_FALSE(server.senders[1].worker_credit->has(kId, 1)) << "credit at the old price is void";
}

struct FakeKernel : KernelCredit {
  void share(Bucket*) override {}
  CreditDeadlines& deadlines() override { return published; }
  void recall(CapId cap) override { recalled.push_back(cap); }
  std::optional<Instant> heard_by(std::uint64_t) override { return heard_at; }

  CreditDeadlines published;
  std::vector<CapId> recalled;
  std::optional<Instant> heard_at;
};

TEST(Bucket, ACutIsConfirmedOnlyOnceTheKernelsCoresHaveHeardOfIt) {
  FakeKernel kernel;
  Server server(0, &kernel);
  server.grant(kWholeCap, kStart - 2s);
  ASSERT_TRUE(server.lend(6ms));
  server.grant(kEven, server.now);
  EXPECT_EQ(kernel.recalled, std::vector{kId});
  server.now += 30ms;
  server.control();
  EXPECT_TRUE(server.allowance.is_cutting());

  kernel.heard_at = server.now + 2ms;
  server.control();
  EXPECT_FALSE(server.allowance.is_cutting());
  EXPECT_GE(server.freed_from, *kernel.heard_at);
}

TEST(Bucket, AWorkerThatNeverReturnsDelaysACutOnlyUntilItsDeadline) {
  Server server(1);
  server.grant(kWholeCap, kStart - 2s);
  ASSERT_TRUE(server.lend(6ms));
  ASSERT_TRUE(server.admit(server.senders[1], 1000));
  const Instant deadline = server.senders[1].worker_credit->deadline();
  server.grant(0, server.now);
  for (; server.now < deadline; server.now += 1ms) {
    server.renew();
    server.control();
    ASSERT_TRUE(server.allowance.is_cutting());
  }
  server.control();
  EXPECT_FALSE(server.allowance.is_cutting());
  EXPECT_EQ(server.send(server.senders[1]), 0);
}

TEST(Bucket, ARevocationVoidsCreditAndTheBatchInHand) {
  Server server(2);
  server.grant(kWholeCap, kStart - 2s);
  ASSERT_TRUE(server.lend(6ms));
  for (const std::size_t worker : {1, 2}) ASSERT_TRUE(server.admit(server.senders[worker], 1000, 100'000));
  server.send(server.senders[2]);

  server.ladder.lease_until = server.ladder.grace_until = server.ladder.vouched_until = server.now - 400ms;
  server.follow();
  EXPECT_EQ(server.send(server.senders[1]), 0);
  server.allowance.replace(server.now, server.ladder, 0, server.now);
  server.renew();
  EXPECT_FALSE(server.admit(server.senders[2], 1000)) << "a new lease does not bring old credit back";
}

TEST(Bucket, OnlyAnEarlyStepDownTheLadderCancelsTheBatchInHand) {
  using enum LeaseState;
  constexpr std::array kUpwards{kAlone, kGrace, kHeadless, kUnvouched, kLapsed, kLeased};
  const auto put_in = [](Server& server, LeaseState state) {
    const auto until = [&](bool holds) { return holds ? server.now + 400ms : kLongAgo; };
    server.ladder.short_lease_until = until(state == kLeased);
    server.ladder.vouched_until = until(state == kLeased || state == kLapsed);
    server.ladder.lease_until = until(state == kLeased || state == kLapsed || state == kUnvouched);
    server.ladder.headless_until = until(state == kHeadless);
    server.ladder.grace_until = until(state != kAlone);
    ASSERT_EQ(server.ladder.state(server.now), state);
    server.follow();
  };
  for (std::size_t from = 0; from < kUpwards.size(); ++from) {
    for (std::size_t to = 0; to < kUpwards.size(); ++to) {
      Server server(1);
      put_in(server, kUpwards[from]);
      WorkerCredit& worker_credit = *server.senders[1].worker_credit;
      ASSERT_TRUE(worker_credit.begin(server.now));
      put_in(server, kUpwards[to]);
      EXPECT_EQ(worker_credit.deadline() <= server.now, to < from) << "from " << from << " to " << to;
    }
  }
}

TEST(Bucket, CreditEndsWithTheLeaseThoughTheControlThreadHasStopped) {
  Server server(1);
  server.grant(kWholeCap, kStart - 2s);
  ASSERT_TRUE(server.lend(6ms));
  ASSERT_TRUE(server.admit(server.senders[1], 1000, 100'000));
  server.send(server.senders[1]);
  server.now = server.ladder.lease_until - 6ms;
  EXPECT_FALSE(server.admit(server.senders[1], 1000));
}

TEST(Bucket, OnlyCreditOfALargeShareEndsWithTheShortLease) {
  for (const Share share : {kEven, kEven + 1}) {
    Server server(1);
    server.ladder.short_lease_until = server.now + 100ms;
    server.follow();
    server.grant(share, kStart - 2s);
    ASSERT_TRUE(server.lend(6ms));
    ASSERT_TRUE(server.admit(server.senders[1], 1000, 100'000));
    EXPECT_LE(server.senders[1].worker_credit->deadline(), server.ladder.short_lease_until - 6ms);
    server.send(server.senders[1]);
    server.now += 95ms;
    EXPECT_EQ(server.admit(server.senders[1], 1000), share == kEven);
  }
}

TEST(Bucket, AWorkerThatHasMissedManyRecallsKeepsNoCredit) {
  Server server(1);
  server.grant(kWholeCap, kStart - 2s);
  ASSERT_TRUE(server.lend(6ms));
  ASSERT_TRUE(server.admit(server.senders[1], 1000, 100'000));
  server.send(server.senders[1]);
  server.grant(0, server.now);
  for (CapId other = 4; other < 10'000; ++other) server.buckets.recall(other);
  EXPECT_FALSE(server.admit(server.senders[1], 1000));
}

}  // namespace
}  // namespace tidegate
