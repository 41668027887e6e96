#include "ledger/ledger.h"

#include <gtest/gtest.h>

#include <limits>

#include "support/area_record.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};
constexpr int kServers = 4;
constexpr Share kEven = kWholeCap / kServers;
constexpr Share kDefault = kEven / 2;
constexpr Share kAlone = kWholeCap / 100;
constexpr Duration kGrace = 400ms;

const LedgerTerms kTerms{.even = kEven,
                         .default_slice = kDefault,
                         .alone = kAlone,
                         .servers = kServers,
                         .known_since = kStart - 10s,
                         .vouched_since = kStart - 10s,
                         .vouched_until = kNever,
                         .overdrafts_from = kStart};

// Proposes at random, and keeps its own record of what each server may use, from the grants alone.
class RandomOwner {
 public:
  RandomOwner(std::uint64_t seed, Mode mode) : dice_(seed), mode_(mode) {
    terms_.known_since = terms_.vouched_since = kNever;
    terms_.vouched_until = kLongAgo;
    // Until the books are known, and while it is in debt, an earlier owner's pool has all that is left.
    const Instant pool_debt = now_ + dice_.between(0s, 400ms);
    Share rest = kLedgerLimit;
    for (ServerIndex server = 0; server < kServers; ++server) {
      const Share slice = servers_[server].holds = dice_.one_in(2) ? kDefault : any_share() / 5;
      if (slice != kDefault) ledger_.adopt(now_, server, slice);
      const Share owed = any_share() / 20;
      const Instant until = now_ + dice_.between(0s, 800ms);
      ledger_.adopt_debt(now_, owed, until);
      others.add(kStart - 2s, slice);
      others.add(kStart - 2s, until, owed);
      rest -= slice + owed;
    }
    for (int silent = 0; silent < 3 && rest > 0; ++silent) {
      const Share withheld = std::min(rest, any_share() / 5);
      const Instant until = now_ + dice_.between(0s, 3s);
      terms_.withheld.add(withheld, until);
      others.add(kStart - 2s, until, withheld);
      rest -= withheld;
    }
    ledger_.adopt_pool_debt(pool_debt);
    others.add(kStart - 2s, pool_debt, rest);
    terms_.known_since = now_;
  }

  void step() {
    now_ += dice_.between(0s, dice_.one_in(20) ? 300ms : 15ms);
    if (dice_.one_in(4)) vouch();
    move(static_cast<ServerIndex>(dice_.below(kServers)));
    if (dice_.one_in(6)) ledger_.propose_pool(now_, wild_share(), wild_share(), mode_);
    const Area cost = dice_.between(-1, area(ledger_.pool().share(), dice_.one_in(4) ? 400ms : 30ms));
    const Instant until = now_ + dice_.between(0s, 80ms);
    if (const auto loan = ledger_.try_lend(now_, cost, until)) loans_.push_back({*loan, now_, until});
    std::erase_if(loans_, [&](const Loan& loan) { return dice_.one_in(3) && close(loan); });
    if (ledger_.overdraft() > 0) overdrawn.push_back(now_);
  }

  // All that servers do not hold, while nobody can be headless.
  [[nodiscard]] ShareHistory left_for_pool() const {
    ShareHistory left;
    for (const auto& [from, until] : vouches_) {
      left.add(from, until, kLedgerLimit - others.at(from));
      for (const auto& [at, amount] : others.steps()) {
        if (at > from) left.add(at, until, -amount);
      }
    }
    return left;
  }

  ShareHistory others;
  std::vector<Spent> lent;
  std::vector<Instant> overdrawn;
  int raises = 0;

 private:
  struct Server {
    Share holds = 0;
    std::optional<Share> cut_to;
    Instant since = kLongAgo;
  };
  struct Loan {
    Meter::Reservation reservation;
    Instant from;
    Instant until;
  };

  Share any_share() { return static_cast<Share>(dice_.between(0, kWholeCap)); }
  Share wild_share() {
    using Limits = std::numeric_limits<Share>;
    return dice_.pick(
        {0, kDefault, any_share(), any_share() / 8, -any_share(), Limits::min(), Limits::max()});
  }

  void vouch() {
    if (now_ >= terms_.vouched_until) terms_.vouched_since = now_;
    terms_.vouched_until = vouches_[terms_.vouched_since] = now_ + 400ms;
  }

  void lower(Server& server, Share most, Instant from) {
    if (server.holds > most)
      others.add(std::max(from, server.since), most - std::exchange(server.holds, most));
  }

  void move(ServerIndex index) {
    Server& server = servers_[index];
    if (server.cut_to && dice_.one_in(2)) {
      const Instant free_from = now_ + dice_.between(-1200ms, 400ms);
      ledger_.confirm(now_, index, free_from);
      lower(server, *std::exchange(server.cut_to, std::nullopt), free_from);
    } else if (dice_.one_in(30)) {
      const Instant ended = now_ - dice_.between(0s, 500ms);
      ledger_.reclaim(now_, index, ended, kGrace);
      lower(server, kEven, ended);
      lower(server, kAlone, ended + kGrace);
      server.cut_to.reset();
    } else if (dice_.one_in(5)) {
      // From then on the server may spend a whole window of the default slice.
      if (!ledger_.propose_default(now_, index)) return;
      EXPECT_EQ(server.holds, kDefault);
      EXPECT_LE(server.since, now_ - kWindow);
    } else if (const auto grant =
                   dice_.one_in(3) ? ledger_.propose(now_, index, wild_share()) : std::nullopt) {
      take(server, *grant);
    }
  }

  void take(Server& server, const Grant& grant) {
    EXPECT_GE(grant.slice, 0);
    EXPECT_FALSE(server.cut_to);
    EXPECT_EQ(grant.is_cut, grant.slice < server.holds);
    if (grant.is_cut) {
      server.cut_to = grant.slice;
      return;
    }
    others.add(grant.since, grant.slice - std::exchange(server.holds, grant.slice));
    server.since = std::max(server.since, grant.since);
    ++raises;
  }

  bool close(const Loan& loan) {
    if (dice_.one_in(5)) {
      ledger_.cancel(now_, loan.reservation);
      return true;
    }
    lent.push_back(
        {loan.from + dice_.between(0s, std::min(now_, loan.until) - loan.from), loan.reservation.cost});
    ledger_.settle(now_, loan.reservation, lent.back().at);
    return true;
  }

  Dice dice_;
  Mode mode_;
  Instant now_ = kStart;
  LedgerTerms terms_ = kTerms;
  Ledger ledger_{terms_};
  std::array<Server, kServers> servers_;
  std::vector<Loan> loans_;
  std::map<Instant, Instant> vouches_;
};

TEST(Ledger, NoInstantIsOwnedBeyondTheLimitAndThePoolLendsOnlyTheRest) {
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    RandomOwner owner(seed, Mode::kStrict);
    for (int i = 0; i < 600; ++i) owner.step();
    ASSERT_GT(owner.raises, 3) << "seed " << seed;
    ASSERT_GT(owner.lent.size(), 10) << "seed " << seed;
    ASSERT_LE(owner.others.highest(), kLedgerLimit) << "seed " << seed;
    ASSERT_TRUE(owner.overdrawn.empty()) << "seed " << seed;
    ASSERT_TRUE(every_window_is_covered(owner.lent, owner.left_for_pool())) << "seed " << seed;
  }
}

// An excess shows in every window that holds one of its tokens, so it ends in time only if there are pauses.
TEST(Ledger, OverdraftsAreShortAndFarApart) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    RandomOwner owner(seed, Mode::kLoose);
    for (int i = 0; i < 1000; ++i) owner.step();
    ASSERT_LE(owner.others.highest(), kLedgerLimit) << "seed " << seed;
    ASSERT_FALSE(owner.overdrawn.empty()) << "seed " << seed;
    ShareHistory allowed = owner.left_for_pool();
    Instant began = kLongAgo;
    Instant last = kLongAgo;
    for (const Instant at : owner.overdrawn) {
      if (at >= std::exchange(last, at) + 2s) {
        began = at;
        allowed.add(at, at + kOverdraftLength + kLongestTokenDebt, kWholeCap);
      }
      ASSERT_LT(at - began, 400ms) << "seed " << seed;
    }
    ASSERT_TRUE(every_window_is_covered(owner.lent, allowed)) << "seed " << seed;
  }
}

class LedgerStory : public testing::Test {
 protected:
  void cut(ServerIndex server, Share slice, Instant free_from) {
    ASSERT_TRUE(ledger.propose(now, server, slice).value().is_cut);
    ledger.confirm(now, server, free_from);
  }
  void give_the_rest_to(ServerIndex server) { ASSERT_TRUE(ledger.propose(now, server, kLedgerLimit)); }
  Instant raise_by(ServerIndex server, Share amount) {
    return ledger.propose(now, server, ledger.granted(server) + amount).value().since;
  }
  std::optional<Meter::Reservation> lend(Duration worth) {
    return ledger.try_lend(now, area(ledger.pool().share(), worth), now);
  }

  Instant now = kStart;
  LedgerTerms terms = kTerms;
  Ledger ledger{terms};
};

TEST_F(LedgerStory, ARaiseStopsAtTheLimit) {
  EXPECT_EQ(ledger.propose(now, 0, 2 * kWholeCap).value().slice, kLedgerLimit - 3 * kDefault);
  EXPECT_FALSE(ledger.propose(now, 1, kEven));
  EXPECT_FALSE(ledger.propose(now, 1, -1));
  EXPECT_LE(to_fraction(kLedgerLimit), 1.002);
}

TEST_F(LedgerStory, ACutFreesNothingUntilItIsConfirmedAndPaid) {
  give_the_rest_to(0);
  ASSERT_TRUE(ledger.propose(now, 1, 0));
  EXPECT_EQ(ledger.free(now + 1h), 0);
  EXPECT_FALSE(ledger.propose(now, 1, kDefault));
  EXPECT_TRUE(ledger.restate(now, 1).value().is_cut);
  ledger.confirm(now, 1, now + 50ms);
  EXPECT_EQ(ledger.free(now + 49ms), 0);
  EXPECT_EQ(ledger.next_change(now), now + 50ms);
  EXPECT_EQ(ledger.free(now + 50ms), kDefault);
}

TEST_F(LedgerStory, HandsOutTheLongestIdleShareFirst) {
  give_the_rest_to(0);
  cut(1, kDefault - 30, now - 500ms);
  cut(2, kDefault - 50, now - 5ms);
  cut(3, kDefault - 20, now + 100ms);
  EXPECT_EQ(ledger.free(now), 80);
  EXPECT_EQ(raise_by(0, 30), now - 500ms);
  EXPECT_EQ(raise_by(0, 10), now - 5ms);
}

TEST_F(LedgerStory, ALostServersSliceComesBackDownTheLadder) {
  give_the_rest_to(0);
  const Share slice = ledger.granted(0);
  ledger.reclaim(now, 0, now, kGrace);
  EXPECT_EQ(ledger.free(now), slice - kEven);
  EXPECT_EQ(ledger.free(now + kGrace), slice - kEven);
  EXPECT_EQ(ledger.free(now + at_least(kGrace)), slice - kAlone);
}

TEST_F(LedgerStory, TheEndOfAShortLeaseFreesOnlyWhatIsAboveTheEvenShare) {
  give_the_rest_to(0);
  const Share slice = ledger.granted(0);
  EXPECT_FALSE(ledger.reclaim_excess(now, 1, now));
  EXPECT_EQ(ledger.reclaim_excess(now, 0, now).value().slice, kEven);
  EXPECT_EQ(ledger.free(now + 1h), slice - kEven);
  EXPECT_EQ(raise_by(1, 10), now);
}

TEST_F(LedgerStory, ACutFromBeforeAShortLeaseEndedIsConfirmedBeforeTheNext) {
  give_the_rest_to(0);
  ASSERT_TRUE(ledger.propose(now, 0, 2 * kEven));
  ASSERT_TRUE(ledger.reclaim_excess(now, 0, now));
  EXPECT_FALSE(ledger.propose(now, 0, 0));
  ledger.confirm(now, 0, now);
  EXPECT_EQ(ledger.charged(0), kEven);
  EXPECT_TRUE(ledger.propose(now, 0, 0));
}

TEST_F(LedgerStory, WhatServersSayTheyHoldIsChargedEvenIfItDoesNotFit) {
  for (const ServerIndex server : {0, 1}) ledger.adopt(now, server, kWholeCap);
  cut(0, 0, now);
  EXPECT_EQ(ledger.free(now), 0);
  cut(1, 0, now);
  EXPECT_EQ(ledger.free(now), kLedgerLimit - 2 * kDefault);
}

TEST_F(LedgerStory, NothingIsHandedOutOrBackdatedBeforeTheBooksAreKnown) {
  terms.known_since = now + 100ms;
  ledger.adopt_pool_debt(now + 300ms);
  EXPECT_EQ(ledger.free(now + 299ms), 0);
  now += 400ms;
  EXPECT_EQ(raise_by(0, 1), kStart + 300ms);
}

TEST_F(LedgerStory, AServerLeavesTheListAfterAWindowOnTheDefaultSlice) {
  give_the_rest_to(0);
  cut(1, 0, now);
  EXPECT_EQ(raise_by(1, kDefault), now);
  EXPECT_FALSE(ledger.propose_default(now + 1s, 1));
  EXPECT_TRUE(ledger.propose_default(now + kWindow, 1).value().is_default);
  EXPECT_FALSE(ledger.is_listed(1));
}

TEST_F(LedgerStory, ANewcomerHoldsNothingAndALeaverFreesItsSlice) {
  give_the_rest_to(0);
  ++terms.servers;
  ledger.admit(kServers);
  EXPECT_EQ(ledger.granted(kServers), 0);
  ledger.dismiss(now, 1);
  --terms.servers;
  ledger.propose_pool(now, kWholeCap, 0, Mode::kStrict);
  EXPECT_EQ(ledger.pool_share(), kDefault);
}

TEST_F(LedgerStory, ThePoolsCutWaitsForItsTokens) {
  ledger.propose_pool(now, kWholeCap, 0, Mode::kStrict);
  const Meter::Reservation loan = lend(100ms).value();
  ledger.propose_pool(now, 0, 0, Mode::kStrict);
  EXPECT_EQ(ledger.free(now + 1h), 0);
  ledger.settle(now + 30ms, loan, now + 20ms);
  EXPECT_EQ(ledger.next_change(now + 30ms), now + 120ms);
  EXPECT_EQ(ledger.free(now + 120ms), kLedgerLimit - kServers * kDefault);
}

TEST_F(LedgerStory, ATokenIsPaidBeforeANewOwnerStopsWaiting) {
  ledger.propose_pool(now, kWholeCap, 0, Mode::kStrict);
  EXPECT_FALSE(lend(kLongestTokenDebt));
  EXPECT_TRUE(lend(kLongestTokenDebt - 1ms));
}

TEST_F(LedgerStory, ThePoolKeepsToTheDeclaredDebtAndSaysWhatItNeeds) {
  terms.token_debt = 50ms;
  ledger.propose_pool(now, kWholeCap, 0, Mode::kStrict);
  EXPECT_TRUE(lend(30ms));
  EXPECT_EQ(terms.needed_token_debt, 30ms);
  EXPECT_FALSE(lend(30ms));
  EXPECT_EQ(terms.needed_token_debt, 60ms);
  EXPECT_TRUE(lend(20ms));
}

TEST_F(LedgerStory, WhatWasWithheldComesFreeWithoutSavings) {
  const Share rest = ledger.free(now);
  terms.withheld.add(rest - 10, now + 300ms);
  EXPECT_EQ(ledger.free(now + 299ms), 10);
  EXPECT_EQ(ledger.next_change(now), now + 300ms);
  now += 400ms;
  EXPECT_EQ(raise_by(0, 10), now - kWindow);
  EXPECT_EQ(raise_by(1, 1), kStart + 300ms);
}

TEST_F(LedgerStory, ThePoolLendsOnlyWithinAVouchAndSavesNothingBetweenTwo) {
  terms.vouched_until = now + 100ms;
  ledger.propose_pool(now, kWholeCap, 0, Mode::kStrict);
  EXPECT_FALSE(lend(101ms));
  now += 1s;
  EXPECT_FALSE(lend(1ms));
  terms.vouched_since = now - 10ms;
  terms.vouched_until = kNever;
  EXPECT_FALSE(lend(11ms));
  EXPECT_TRUE(lend(10ms));
}

TEST_F(LedgerStory, AnOverdraftWaitsOutAnEarlierOwnersAndEndsWithLooseMode) {
  ledger.propose_pool(now - 1ms, 0, kEven, Mode::kLoose);
  EXPECT_EQ(ledger.overdraft(), 0);
  ledger.propose_pool(now, 0, kEven, Mode::kLoose);
  EXPECT_EQ(ledger.overdraft(), kEven);
  ledger.propose_pool(now + 1ms, 0, kEven, Mode::kStrict);
  EXPECT_EQ(ledger.overdraft(), 0);
  EXPECT_FALSE(ledger.at_rest(now + kOverdraftPause));
}

TEST_F(LedgerStory, IsNotForgottenWhileAFreshOneWouldLendTheSamePastAgain) {
  ledger.propose_pool(now, kWholeCap, 0, Mode::kStrict);
  ledger.settle(now, lend(100ms).value(), now);
  EXPECT_FALSE(ledger.at_rest(now + kWindow));
  ledger.propose_pool(now, 0, 0, Mode::kStrict);
  EXPECT_FALSE(ledger.at_rest(now + kWindow));
  EXPECT_TRUE(ledger.at_rest(now + kWindow + 101ms));
}

}  // namespace
}  // namespace tidegate
