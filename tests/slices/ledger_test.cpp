#include "slices/ledger.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "slices/shares.h"

namespace tidegate {
namespace {

// Each share is owned from the time that take() names until the time given to release().
TEST(Ledger, NoInstantIsEverOwnedBeyondTheLimit) {
  struct Spell {
    Instant from;
    Instant to;
    Share amount;
  };
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    Ledger ledger;
    std::vector<Spell> spells;
    Instant now{100s};
    for (int i = 0; i < 300; ++i) {
      now += micros(random() % 40'000);
      const std::int64_t free = ledger.free_since(now);
      if (free > 0 && random() % 2 == 0) {
        const auto amount = static_cast<Share>(1 + random() % free);
        spells.push_back({ledger.take(now, amount), kNever, amount});
      }
      for (Spell& spell : spells) {
        if (spell.to != kNever || random() % 8 != 0) continue;
        spell.to = std::max(spell.from, now + micros(random() % 800'000) - 600ms);
        ledger.release(now, spell.amount, spell.to);
      }
    }
    ASSERT_GT(spells.size(), 20);
    for (const Spell& edge : spells) {
      std::int64_t owned = 0;
      for (const Spell& spell : spells)
        owned += spell.from <= edge.from && edge.from < spell.to ? spell.amount : 0;
      ASSERT_LE(owned, kLedgerLimit) << "seed " << seed;
    }
  }
}

TEST(Ledger, HandsOutTheLongestIdleShareFirst) {
  const Instant now{100s};
  Ledger ledger;
  ledger.charge(kLedgerLimit);
  ledger.release(now, 30, now - 500ms);
  ledger.release(now, 50, now - 5ms);
  ledger.release(now, 20, now + 100ms);
  EXPECT_EQ(ledger.free_since(now), 80);
  EXPECT_EQ(ledger.take(now, 30), now - 500ms);
  EXPECT_EQ(ledger.take(now, 10), now - 5ms);
  EXPECT_EQ(ledger.next_release(now), now + 100ms);
}

}  // namespace
}  // namespace tidegate
