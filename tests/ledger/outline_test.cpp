// A ledger does only what every outline that a successor could inherit allows.
#include <gtest/gtest.h>

#include <array>

#include "ledger/ledger.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};
constexpr int kServers = 6;
constexpr Share kEven = kWholeCap / kServers;

// Proposes at random, and keeps its own record of what is left of each act.
class OutlinedOwner {
 public:
  explicit OutlinedOwner(std::uint64_t seed) : dice_(seed) {
    holds_until_.fill(kNever);
    for (ServerIndex server = 0; server < kServers; ++server) move(server, 0);
  }

  void step() {
    now_ += dice_.between(0s, dice_.one_in(10) ? 500ms : 20ms);
    const auto server = static_cast<ServerIndex>(dice_.below(kServers));
    if (dice_.one_in(3)) move(server, dice_.pick({0, 0, 0, kEven / 4, kEven}));
    if (dice_.one_in(50)) greet(server);
    ledger_.propose_pool(now_, kWholeCap / 4, 0, Mode::kStrict);
    if (dice_.one_in(15)) lend();
    ledger_.review_outline(now_);
    record();
    for (const Outline& outline : inheritable_) check(outline);
  }

  int empty_servers_seen = 0;
  int long_debts = 0;

 private:
  void move(ServerIndex server, Share slice) {
    const std::optional<Grant> grant = ledger_.propose(now_, server, slice);
    if (!grant) return;
    const Instant free_from = now_ + dice_.between(0s, dice_.one_in(4) ? 1s : 10ms);
    if (grant->is_cut) ledger_.confirm(now_, server, free_from);
    holds_until_[server] = grant->slice > 0 ? kNever : free_from;
  }

  // It names less than it was charged.
  void greet(ServerIndex server) { ledger_.adopt(now_, server, (ledger_.charged(server) + 1) / 2); }

  void lend() {
    const Instant until = now_ + dice_.between(0s, 400ms);
    const auto loan = ledger_.try_lend(now_, area(ledger_.pool().share(), dice_.between(1ms, 200ms)), now_);
    if (!loan) return;
    const Duration debt = ledger_.pool().debt(now_);
    debts_.emplace_back(debt, until + debt);
    long_debts += debt > kUnrecordedDebt ? 1 : 0;
    ledger_.settle(now_, *loan, now_);
  }

  void record() {
    if (is_on_its_way_ && dice_.one_in(3)) {
      is_on_its_way_ = false;
      inheritable_ = {inheritable_.back()};
      ledger_.note_outline_recorded();
    }
    if (terms_.outlines_due.empty() || dice_.one_in(2)) return;
    ASSERT_EQ(std::exchange(terms_.outlines_due, {}).size(), 1);
    ASSERT_FALSE(std::exchange(is_on_its_way_, true));
    inheritable_.push_back(ledger_.take_outline());
  }

  void check(const Outline& outline) {
    for (ServerIndex server = 0; server < kServers; ++server) {
      if (!outline.holders || std::ranges::count(*outline.holders, server) > 0) continue;
      ++empty_servers_seen;
      EXPECT_LE(holds_until_[server], now_);
    }
    std::erase_if(debts_, [&](const auto& debt) { return debt.second <= now_; });
    for (const auto& [debt, paid_by] : debts_) EXPECT_LE(debt, std::max(kUnrecordedDebt, outline.token_debt));
  }

  Dice dice_;
  Instant now_ = kStart;
  LedgerTerms terms_{.even = kEven,
                     .default_slice = kEven / 2,
                     .servers = kServers,
                     .known_since = kStart - 10s,
                     .vouched_since = kStart - 10s,
                     .vouched_until = kNever,
                     .keeps_outlines = true};
  Ledger ledger_{terms_};
  std::vector<Outline> inheritable_{1};
  bool is_on_its_way_ = false;
  std::array<Instant, kServers> holds_until_;
  std::vector<std::pair<Duration, Instant>> debts_;
};

TEST(Outline, EveryVersionFromTheLastRecordedOneCoversAllThatIsLeftOfTheLedgersActs) {
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    OutlinedOwner owner(seed);
    for (int i = 0; i < 2000 && !HasFailure(); ++i) owner.step();
    EXPECT_GT(owner.empty_servers_seen, 100);
    EXPECT_GT(owner.long_debts, 0);
  }
}

TEST(Outline, ListsNoHoldersWhileSomethingIsWithheld) {
  LedgerTerms terms{.default_slice = kEven, .servers = 1, .known_since = kStart, .keeps_outlines = true};
  terms.withheld.add(kEven, kStart + 2s);
  Ledger ledger(terms);
  ledger.adopt(kStart, 0, 0);
  Instant now = kStart;
  for (; terms.outlines_due.empty() && now < kStart + 5s; now += 10ms) ledger.review_outline(now);
  EXPECT_GT(now, kStart + 2s);
  ASSERT_FALSE(terms.outlines_due.empty());
  EXPECT_EQ(ledger.take_outline().holders, std::vector<ServerIndex>{});
}

}  // namespace
}  // namespace tidegate
