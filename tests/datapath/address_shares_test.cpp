#include "datapath/address_shares.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

constexpr CapId kCap = 2;
constexpr float kFairRate = 1e6;

class AddressSharesStory : public testing::Test {
 protected:
  AddressSharesStory() { shares->advise(now, {.chance = 0.3, .fair_rate = kFairRate, .full = true}); }

  // Offers `rate` bytes a second, of which `part` passes, and returns the last chance.
  float play(MemberKey key, Duration span, double rate, double part) {
    float chance = 0;
    for (const Instant end = now + span; now < end; now += 1ms) {
      chance = shares->odds(now, key).chance;
      shares->count_offered(key, rate / 1000);
      shares->count_passed(key, part * rate / 1000);
    }
    return chance;
  }

  void share(MemberKey key, float elsewhere) {
    shares->advise(now, {.chance = 0.3, .fair_rate = kFairRate, .is_shared = true, .full = true});
    std::ignore = shares->odds(now, key);
    shares->take_answer(now, {.cap = kCap, .entries = {{key, elsewhere}}});
  }

  Instant now{100s};
  AddressRoom room;
  std::optional<AddressShares> shares{std::in_place, now, kCap, room};
};

TEST_F(AddressSharesStory, ASoleAddressHasTheCapsChanceAndIsListedOnce) {
  EXPECT_FLOAT_EQ(play(1, 10ms, 3e6, 0.3), 0.3);
  EXPECT_LE(shares->due(), now + 250ms);
  shares->tend(now += 1s);
  EXPECT_GT(shares->due(), now);
  EXPECT_EQ(shares->list(now).value().entries.size(), 1);
  play(1, 1s, 3e6, 0.3);
  EXPECT_EQ(shares->due(), kNever);
  play(3, 1ms, 1e3, 1);
  EXPECT_LE(shares->due(), now);
}

TEST_F(AddressSharesStory, OfTwoBusyAddressesTheOneThatHasHadLessGoesFirst) {
  share(1, 0);
  share(3, 0);
  float fed = 0;
  float starved = 0;
  for (int i = 0; i < 1000; ++i) {
    fed = play(1, 1ms, 8e6, 0.5);
    starved = play(3, 1ms, 8e6, 0.1);
  }
  EXPECT_NEAR(fed, tuning::kFairPart / 4 / 2, 0.01);
  EXPECT_NEAR(starved, tuning::kFairPart / 4 * 2, 0.03);
  EXPECT_TRUE(shares->odds(now, 1).is_overdrawn);
}

TEST_F(AddressSharesStory, AFloodThatIsAloneKeepsItsChanceWhateverPasses) {
  share(1, 0);
  for (const double part : {0.1, 0.5}) {
    EXPECT_NEAR(play(1, 2s, 4e6, part), tuning::kFairPart / 4, 0.01);
    EXPECT_FALSE(shares->odds(now, 1).is_overdrawn);
  }
}

TEST_F(AddressSharesStory, AnAddressIsJudgedByItsRateOverAllServers) {
  share(1, 0);
  share(3, 9.5e6);
  EXPECT_EQ(play(1, 1s, 0.5e6, 1), 1);
  EXPECT_LT(play(3, 1s, 0.5e6, 0.1), 0.2);
}

TEST_F(AddressSharesStory, AScanIsBoundedAndSparesAnAddressThatIsKnown) {
  share(1, 0);
  for (MemberKey key = 3; key < 8 * kMostAddressesOfCap; key += 2) {
    std::ignore = shares->odds(now += 10us, key);
    shares->count_offered(key, 1500);
    shares->publish(key);
  }
  EXPECT_EQ(room.addresses, kMostAddressesOfCap);
  EXPECT_EQ(play(1, 10ms, 1e4, 1), 1);
  EXPECT_FLOAT_EQ(shares->newcomers_chance(), 0.3);
  EXPECT_NE(room.chances().find(kCap, 3), AddressChances::kUnknown);
  EXPECT_EQ(room.chances().find(kCap + 1, 3), AddressChances::kUnknown);

  shares->tend(now += tuning::kAddressMemory);
  EXPECT_EQ(room.addresses, 0);
  EXPECT_EQ(room.chances().find(kCap, 3), AddressChances::kUnknown);
}

TEST_F(AddressSharesStory, AScanLeavesRoomForAnAddressWithAMinimum) {
  for (MemberKey key = 3; key < 4 * kMostAddressesOfCap; key += 2) std::ignore = shares->odds(now, key);
  EXPECT_EQ(shares->list(now).value().entries.front().key, kMoreAddresses);
  shares->take_answer(now, {.cap = kCap, .entries = {{.key = 1, .minimum = 5e6}}});
  EXPECT_EQ(room.addresses, kMostAddressesOfCap + 1);
  EXPECT_EQ(play(1, 1s, 4e6, 1), 1);
  EXPECT_LT(shares->odds(now, 3).chance, 0.01);
}

TEST_F(AddressSharesStory, AddressesTooThinToMeasureYieldToAMinimumThatIsInUse) {
  share(3, 0);
  shares->advise(now, {.chance = 0.3, .fair_rate = 15, .is_shared = true, .full = true});
  shares->take_answer(now, {.cap = kCap, .entries = {{.key = 1, .minimum = 1e6}}});
  EXPECT_EQ(shares->odds(now, 3).chance, 1);
  EXPECT_EQ(play(1, 1s, 0.9e6, 1), 1);
  EXPECT_LT(shares->odds(now, 3).chance, 0.01);
  EXPECT_LT(shares->newcomers_chance(), 0.01);
}

TEST_F(AddressSharesStory, AFloodedAddressHasJustItsMinimumRankedFirst) {
  constexpr float kMinimum = 2e6;
  share(1, 0);
  shares->take_answer(now, {.cap = kCap, .entries = {{.key = 1, .minimum = kMinimum}}});
  double guaranteed = 0;
  for (const Instant end = now + 2s; now < end; now += 100us) {
    const bool is_guaranteed = shares->odds(now, 1).is_guaranteed;
    shares->count_offered(1, 1000);
    if (is_guaranteed) shares->count_guaranteed(1, 1000);
    guaranteed += is_guaranteed ? 1000 : 0;
  }
  EXPECT_NEAR(guaranteed / 2, kMinimum, kMinimum / 100);
}

// Minimums and shares go by the key.
TEST(MemberKey, IsTheSameForTheMappedFormOfAnAddress) {
  const Address plain = Address::ipv4(0x0a00'0001);
  Address mapped = *parse_address("::1");
  mapped.low = 0xffff'0a00'0001;
  EXPECT_EQ(key_of(mapped), key_of(plain));
}

TEST_F(AddressSharesStory, LeavesNothingBehind) {
  play(1, 10ms, 3e6, 0.3);
  shares->publish(1);
  EXPECT_EQ(room.chances().find(kCap, 1), to_chance(0.3F));
  shares.reset();
  EXPECT_EQ(room.chances().find(kCap, 1), AddressChances::kUnknown);
  EXPECT_EQ(room.addresses, 0);
}

}  // namespace
}  // namespace tidegate
