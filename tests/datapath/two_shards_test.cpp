// Packets whose pools lie in two shards, and so need two tokens.
#include <gmock/gmock.h>

#include "datapath/policer_story.h"

namespace tidegate {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Group 1 sends to group 2.
class TwoShards : public PolicerStory {
 protected:
  static constexpr ShardId kSender = 1;
  static constexpr ShardId kReceiver = 0;

  TwoShards() : PolicerStory({.count = 2}) {
    for (const ShardId shard : {kSender, kReceiver}) {
      gates.set_pool_far(shard, false);
      policer.set_answer_time(shard, 1ms);
    }
    add_group(1);
    add_group(2);
    EXPECT_EQ(offer({1, 2, 1000}), Verdict::kHold);
  }

  void ask_both() {
    ASSERT_EQ(take_asks(kSender).size(), 1);
    ASSERT_EQ(take_asks(kReceiver).size(), 1);
  }
  void answer(ShardId shard, AskId ask, Fit fit = Fit::kRoom) {
    policer.take(now, shard, {.ask = ask, .fit = fit, .until = now + 30ms}, kNever);
    pass(1ms);
  }
  std::vector<std::pair<AskId, bool>> receipts(ShardId shard) {
    std::vector<std::pair<AskId, bool>> taken;
    policer.tokens().take_receipts(shard, [&](const Receipt& one) { taken.emplace_back(one.ask, one.used); });
    return taken;
  }
};

TEST_F(TwoShards, EachIsAskedAtOnceForItsOwnCap) {
  for (const auto& [shard, cap] : {std::pair{kSender, out(1)}, {kReceiver, in(2)}}) {
    const std::vector<Ask> asks = take_asks(shard);
    ASSERT_EQ(asks.size(), 1);
    ASSERT_EQ(asks[0].parts.size(), 1);
    EXPECT_EQ(asks[0].parts[0].cap, cap);
    EXPECT_TRUE(asks[0].is_partial);
  }
}

TEST_F(TwoShards, APacketLeavesOnlyWithBothTokens) {
  ask_both();
  answer(kSender, 1);
  EXPECT_EQ(bytes, 0);
  answer(kReceiver, 1);
  EXPECT_EQ(bytes, 1000);
  EXPECT_THAT(receipts(kSender), ElementsAre(Pair(1, true)));
  EXPECT_THAT(receipts(kReceiver), ElementsAre(Pair(1, true)));
}

TEST_F(TwoShards, ARefusalHandsTheOtherTokenBack) {
  ask_both();
  answer(kSender, 1);
  answer(kReceiver, 1, Fit::kNoRoom);
  EXPECT_THAT(receipts(kSender), ElementsAre(Pair(1, false)));
  EXPECT_EQ(dropped_by(in(2)), 1000);
  EXPECT_EQ(usage_of(out(1)).forwarded_bytes, 0);
}

TEST_F(TwoShards, ARefusalWithdrawsTheOtherAskAndItsLateTokenPaysForNothing) {
  ask_both();
  answer(kReceiver, 1, Fit::kNoRoom);
  EXPECT_THAT(receipts(kSender), ElementsAre(Pair(1, false)));
  offer({1, 2, 1000});
  ask_both();
  answer(kReceiver, 2);
  answer(kSender, 1);
  EXPECT_EQ(bytes, 0);
  EXPECT_THAT(receipts(kSender), IsEmpty());
}

TEST_F(TwoShards, ATokenThatRunsOutIsRenewedWhileTheOtherIsAwaited) {
  ask_both();
  answer(kSender, 1);
  pass(50ms);
  EXPECT_THAT(receipts(kSender), ElementsAre(Pair(1, false)));
  EXPECT_THAT(take_asks(kReceiver), IsEmpty());
  const std::vector<Ask> again = take_asks(kSender);
  ASSERT_EQ(again.size(), 1);
  EXPECT_EQ(again[0].parts[0].demand, 0);
  answer(kSender, 2);
  answer(kReceiver, 1);
  EXPECT_EQ(bytes, 1000);
}

TEST_F(TwoShards, TheEndOfOneSessionVoidsOnlyItsOwnToken) {
  ask_both();
  answer(kSender, 1);
  policer.tokens().reset(kSender);
  answer(kReceiver, 1);
  EXPECT_EQ(bytes, 0);
  EXPECT_THAT(take_asks(kReceiver), IsEmpty());
  ASSERT_EQ(take_asks(kSender).size(), 1);
  answer(kSender, 1);
  EXPECT_EQ(bytes, 1000);
}

TEST_F(TwoShards, AShardThatDoesNotAnswerHoldsUpNoPacketOfTheOtherAlone) {
  ask_both();
  offer({kNoGroup, 2, 500});
  ASSERT_FALSE(take_asks(kReceiver).at(0).is_partial);
  answer(kReceiver, 2);
  EXPECT_EQ(bytes, 500);
}

// The sender's token is lent for 100 ms, under a short lease that has 20 ms left.
class ProlongedToken : public TwoShards {
 protected:
  ProlongedToken() {
    ask_both();
    policer.take(now, kSender, {.ask = 1, .fit = Fit::kRoom, .until = now + 100ms}, now + 20ms);
  }

  bool pays_after(Duration wait) {
    pass(wait);
    answer(kReceiver, 1);
    return bytes > 0;
  }
};

TEST_F(ProlongedToken, LastsAsTheShortLeaseIsRenewed) {
  policer.tokens().prolong(now, kSender, now + 60ms);
  EXPECT_TRUE(pays_after(50ms));
}

TEST_F(ProlongedToken, EndsWithTheRenewedShortLease) {
  policer.tokens().prolong(now, kSender, now + 60ms);
  EXPECT_FALSE(pays_after(61ms));
}

TEST_F(ProlongedToken, EndsWhenItsOwnerSays) {
  policer.tokens().prolong(now, kSender, now + 170ms);
  EXPECT_FALSE(pays_after(101ms));
}

TEST_F(ProlongedToken, StaysVoidOnceItHasRunOut) {
  now += 21ms;
  policer.tokens().prolong(now, kSender, now + 170ms);
  EXPECT_FALSE(pays_after(1ms));
}

}  // namespace
}  // namespace tidegate
