// What a Policer asks of the pools, and does with their answers.
#include "datapath/policer_story.h"

namespace tidegate {
namespace {

class PoolStory : public PolicerStory {
 protected:
  PoolStory() {
    gates.set_pool_far(0, false);
    policer.set_answer_time(0, 1ms);
    add_group(1);
    add_group(2);
  }

  std::vector<std::pair<AskId, bool>> take_receipts() {
    std::vector<std::pair<AskId, bool>> receipts;
    policer.tokens().take_receipts(0, [&](const Receipt& one) { receipts.emplace_back(one.ask, one.used); });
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
  policer.take(now, 0, {.ask = 1, .fit = Fit::kRoom, .until = now + 50ms, .debt = 100ms}, kNever);
  std::vector<Decision> released;
  policer.release(now, released);
  policer.sent(now += 20ms);
  const std::vector<Holding> holdings = gates.holdings(now, 0);
  ASSERT_EQ(holdings.size(), 2);
  for (const Holding& holding : holdings) EXPECT_EQ(holding.tokens_paid_by, now + 100ms);
}

TEST_F(PoolStory, ARefusalDropsThePacketAndIsCountedAtThePoolThatRefused) {
  ASSERT_EQ(offer({1, 2, 1000}), Verdict::kHold);
  ASSERT_EQ(take_asks().at(0).parts.size(), 2);
  policer.take(now, 0, {.ask = 1, .refuser = 1}, kNever);
  pass(1ms);
  EXPECT_TRUE(held.empty() && log.empty());
  EXPECT_EQ(dropped_by(out(1)), 0);
  EXPECT_EQ(dropped_by(in(2)), 1000);
}

TEST_F(PoolStory, ExcessThatIsNotAskedForIsCountedAtTheFullCapAndNotAtOneWithRoom) {
  add_group(3, kTenMegabits, {.parent = 2});
  offer({1, 3, 1000});
  gates.advise(now, {.cap = in(3), .version = 1, .fairness = {.chance = 0.01, .full = true}});
  for (int i = 0; i < 100; ++i) offer({1, 3, 1000});
  EXPECT_GT(usage_of(in(3)).dropped_bytes[static_cast<std::size_t>(DropCause::kOverCap)], 90'000);
  EXPECT_EQ(dropped_by(in(2)), 0);
  EXPECT_EQ(dropped_by(out(1)), 0);
}

TEST_F(PoolStory, OfTwoFullCapsTheOneThatRanksAPacketAsExcessCountsItsDrop) {
  add_group(3, kTenMegabits, {.parent = 2});
  offer({.destination = 3, .length = 1000});
  gates.advise(now, {.cap = in(3), .version = 1, .fairness = {.chance = 0.01, .full = true}});
  gates.advise(now, {.cap = in(2), .version = 1, .fairness = {.full = true}});
  for (int i = 0; i < 100; ++i) offer({.destination = 3, .length = 1000});
  EXPECT_GT(dropped_by(in(3)), 90'000);
  EXPECT_EQ(dropped_by(in(2)), 0);
}

TEST_F(PoolStory, ATrainAfterASilenceIsNotDroppedBecauseTheCapOnceWasFull) {
  offer({.destination = 1, .length = 1000});
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.chance = 0.01, .full = true}});
  pass(2s);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
}

TEST_F(PoolStory, AServerWithoutASliceAsksThoughItWasToldThatItsSliceIsAll) {
  gates.advise(now, {.cap = in(1), .slice_is_all = true});
  for (int i = 0; i < 10; ++i) EXPECT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
}

TEST_F(PoolStory, AsksForEverMoreWhileAPoolTakesWhatItsAdviceCallsExcess) {
  offer({.destination = 1, .length = 1000});
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.chance = 0.001, .full = true}});
  AskId asked = 0;
  const auto passed_in = [&](int packets, Fit fit) {
    const double before = bytes;
    for (int i = 0; i < packets; ++i) {
      offer({.destination = 1, .length = 1000});
      for (std::size_t left = take_asks().size(); left > 0; --left) lend(++asked, 5ms, fit);
      pass(1ms);
    }
    return (bytes - before) / 1000;
  };
  EXPECT_GT(passed_in(1000, Fit::kRoom), 500);  // It goes by the advice for up to a second.
  EXPECT_GT(passed_in(100, Fit::kRoom), 90);
  const AskId before = asked;
  passed_in(100, Fit::kNoRoom);
  EXPECT_LT(asked - before, 25) << "a refusal ends it";
}

// Left where they were, they would block the queue, and the packets behind would leave in one burst.
TEST_F(PoolStory, PacketsThatWaitAtASliceThatIsForfeitedAskThePool) {
  grant(in(1), 0.5);
  pass(1s);
  while (offer({.destination = 1, .length = 1000}) == Verdict::kForward) continue;
  ASSERT_EQ(held.size(), 1);
  ASSERT_TRUE(take_asks().empty());
  gates.forfeit(now);
  pass(5ms);
  EXPECT_EQ(take_asks().size(), 1);
}

TEST_F(PoolStory, APacketThatMayHaveLainBehindTheBacklogOfAPauseIsHeldForLess) {
  ASSERT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
  now += 700ms;
  pass(100ms);
  ASSERT_TRUE(held.empty());
  ASSERT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
  pass(200ms);
  EXPECT_TRUE(held.empty()) << "it is 300 ms since the server woke";

  pass(1s);
  ASSERT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kHold);
  pass(270ms);
  EXPECT_EQ(held.size(), 1);
}

TEST_F(PoolStory, APauseIsNoticedThoughNoPacketWasHeld) {
  grant(in(1), 1);
  pass(1s);
  offer_evenly({.destination = 1, .length = 1000}, 5e6, 200ms);
  ASSERT_GT(gates.report(now, in(1)).demand.rate, 0);
  ASSERT_TRUE(held.empty());
  now += 700ms;
  pass(100ms);
  ASSERT_EQ(offer({.destination = 2, .length = 1000}), Verdict::kHold);
  pass(200ms);
  EXPECT_TRUE(held.empty()) << "it is 300 ms since the server woke";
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

// A few such trains would pass for huge ones, and packets could then be held for a second.
TEST_F(PoolStory, TheQueueOfASliceThatIsCutIsNoTrain) {
  gates.set_pool_far(0, true);
  grant(in(1), 0.2);
  offer_evenly({.destination = 1, .length = 9000}, 4e6, 1s);
  gates.set_pool_far(0, false);
  grant(in(1), 0);
  pass(50ms);
  const std::vector<Ask> asks = take_asks();
  ASSERT_GT(asks.size(), 2);
  EXPECT_EQ(std::ranges::count_if(asks, &Ask::in_train), 0);
}

TEST_F(PoolStory, AReceiptSaysHowMuchOfARunWasNotUsed) {
  for (int i = 0; i < 3; ++i) offer({.destination = 1, .length = 80});
  ASSERT_EQ(take_asks().at(0).bytes, 240);
  policer.evict(now, 1);
  lend(1, 5ms);
  pass(1ms);
  EXPECT_EQ(bytes, 160);
  std::vector<std::uint32_t> left;
  policer.tokens().take_receipts(0, [&](const Receipt& one) { left.push_back(one.left); });
  EXPECT_EQ(left, std::vector<std::uint32_t>{80});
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
  policer.tokens().reset(0);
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

// Each time takes a look at every held packet, which would leave the control thread no time for the others.
TEST_F(PoolStory, RoomIsMadeRarelyAmongManyEqualQueues) {
  constexpr GroupId kBusy = 600;
  for (GroupId group = 3; group < 3 + kBusy; ++group) {
    add_group(group);
    grant(in(group), 0);
  }
  int times = 0;
  for (GroupId i = 0; i < 40'000; ++i) {
    offer({.destination = 3 + i % kBusy, .length = 576});
    if (i % 4000 == 0) offer({.destination = 2, .length = 576});
    const std::size_t before = held.size();
    pass(1ns);
    times += held.size() < before ? 1 : 0;
  }
  EXPECT_GT(times, 0);
  EXPECT_LE(times, 10);
  EXPECT_EQ(
      std::ranges::count_if(held, [](const auto& entry) { return entry.second.charge.destination == 2; }),
      10);
}

}  // namespace
}  // namespace tidegate
