// A new owner that opens before it has heard from every server.
#include "session/session_story.h"

namespace tidegate {
namespace {

class EarlyOpening : public SessionStory {
 protected:
  static constexpr Duration kTokenDebt = 50ms;

  EarlyOpening() { short_lease = 170ms; }
  void TearDown() override { EXPECT_LE(highest_sum, to_fraction(kLedgerLimit) + 1e-9); }

  void change_owner() {
    new_owner();
    owner_lease.inherited_token_debt = kTokenDebt;
  }

  // The server keeps its lease. The owner cannot hear it, and proves its short lease over.
  void let_lapse(std::uint16_t index) {
    servers[index].connected = servers[index].renews_short = false;
    pass(short_lease);
    prove_lapsed(index);
  }

  // Server 0 has been offered `packet`. Now server 1 wants the whole cap.
  void open_without_server_0(std::uint32_t packet) {
    servers[0].packet = packet;
    pass(2s);
    change_owner();
    servers[1].packet = 10'000;
    let_lapse(0);
    pass(kTokenDebt + 100ms);
    ASSERT_TRUE(service.allocating());
  }

  // Only its knocks get through, and its leases go on.
  void change_owner_as_server_0_turns_lossy() {
    change_owner();
    servers[0].is_lossy = true;
    on_message = [this](wire::SliceMessage& message) {
      if (passing.server() == 0 && !message.has_knock()) message.clear_body();
    };
  }

  void let_server_0_greet() {
    servers[0].connected = servers[0].renews_short = true;
    pass(3s);
    EXPECT_TRUE(servers[0].agent.ready(now));
  }
};

TEST_F(EarlyOpening, WaitsOnlyForTheShortLeaseAndTheDebtOfItsLastToken) {
  pass(1s);
  change_owner();
  let_lapse(0);
  pass(kTokenDebt - 1ms);
  EXPECT_FALSE(service.allocating());
  pass(3ms);
  EXPECT_TRUE(service.allocating());
}

TEST_F(EarlyOpening, FreesTheRestAsTheLeaseAndTheGraceEnd) {
  open_without_server_0(10'000);
  EXPECT_NEAR(slice(1), 0.6, 0.03);
  cut_off(0);
  pass(kLeaseLength);
  prove_silent(0);
  pass(kGraceLength - 1ms);
  EXPECT_NEAR(slice(1), 0.725, 0.03);
  pass(100ms);
  EXPECT_GT(slice(1), 0.95);
}

// The last owner's outlines are to be had, and its longest debt was 300 ms.
class OutlinedOpening : public EarlyOpening {
 protected:
  // Server 1 wants the whole cap.
  void lose_server_0(const Outline& outline, const Outline& floor = {.token_debt = kUnrecordedDebt}) {
    servers[1].packet = 10'000;
    pass(2s);
    new_owner();
    owner_lease.inherited_token_debt = 300ms;
    servers[0].connected = servers[0].renews_short = false;
    pass(5ms);
    OutlineBook book{.floor = floor};
    book.apply({kCap, outline});
    service.tell(now, 0,
                 {.ballot = owner_lease.ballot, .inherited = std::make_shared<const OutlineBook>(book)});
    pass(short_lease - 5ms);
    prove_lapsed(0);
  }

  [[nodiscard]] const Ledger& ledger() const { return service.account(kCap)->ledger(); }
  [[nodiscard]] double handed_out() const {
    return to_fraction(ledger().granted(1) + ledger().pool_share() + ledger().free(now));
  }
};

TEST_F(OutlinedOpening, WaitsOnlyForTheDebtOfTheFloor) {
  lose_server_0({});
  pass(kUnrecordedDebt - 1ms);
  EXPECT_FALSE(service.allocating());
  pass(3ms);
  EXPECT_TRUE(service.allocating());
}

TEST_F(OutlinedOpening, ACapWithALongerDebtWaitsForThat) {
  lose_server_0({.token_debt = 100ms});
  pass(99ms);
  ASSERT_TRUE(service.allocating());
  EXPECT_EQ(ledger().pool_share() + ledger().free(now), 0);
  EXPECT_GT(ledger().next_change(now), now);
  EXPECT_LT(ledger().next_change(now), now + 3ms);
}

TEST_F(OutlinedOpening, WithholdsNothingForAServerThatHoldsNothing) {
  lose_server_0({.holders = {{1}}});
  pass(100ms);
  EXPECT_GT(handed_out(), 0.99);
}

TEST_F(OutlinedOpening, WithholdsAllForOneThatMayHoldSomething) {
  lose_server_0({.holders = {{0, 1}}});
  pass(100ms);
  EXPECT_EQ(ledger().withheld(now) + ledger().charged(0), 3 * kWholeCap / 8);
}

TEST_F(OutlinedOpening, GainsNothingFromAnOwnerThatHadOnlyJustBegun) {
  lose_server_0({}, OutlineBook{}.floor);
  pass(299ms);
  EXPECT_FALSE(service.allocating());
}

TEST_F(OutlinedOpening, TheFloorFallsOnlyWhenNothingIsLeftOfWhatHadNoOutline) {
  pass(1s);
  service.tell(now, 0, {.ballot = owner_lease.ballot, .begins = true});
  OutlineBook book;
  const auto floor_after = [&](Duration span) {
    pass(span);
    for (const OutlineEntry& entry : service.take_outlines(0, owner_lease.ballot)) book.apply(entry);
    return book.floor;
  };
  EXPECT_EQ(floor_after(kLeaseLength + kLongestTokenDebt), OutlineBook{}.floor);
  EXPECT_EQ(floor_after(10ms).token_debt, kUnrecordedDebt);
}

TEST_F(EarlyOpening, ALateGreetingFreesWhatWasWithheld) {
  open_without_server_0(10'000);
  let_server_0_greet();
  EXPECT_GT(slice(0) + slice(1), 0.95);
}

// The cap is full when the owner opens, so its ledger lists the silent server.
TEST_F(EarlyOpening, AServerThatGreetsLateIsChargedItsDefaultSliceUntilItIsCut) {
  pass(1s);
  servers[0].connected = false;
  servers[1].packet = 10'000;
  open_without_server_0(0);
  ASSERT_EQ(slice(0), to_fraction(default_slice(region)));
  on_message = [&](const wire::SliceMessage& message) {
    if (message.frame().batch().has_greeting()) servers[0].connected = false;
  };
  servers[0].connected = true;
  pass(500ms);
  EXPECT_GT(slice(1), 0.8);
}

TEST_F(EarlyOpening, AServerThatGreetsLateWithNothingGetsNoDefaultSliceOfAFullCap) {
  servers[1].packet = 10'000;
  pass(2s);
  cut_off(0);
  pass(1s);
  change_owner();
  prove_lapsed(0);
  pass(100ms);
  ASSERT_TRUE(service.allocating());
  servers[0].renews = true;
  let_server_0_greet();
}

TEST_F(EarlyOpening, AGreetingFromBeforeTheLapseBringsNoLargeSliceBack) {
  servers[0].packet = 10'000;
  pass(2s);
  change_owner();
  servers[1].packet = 10'000;
  on_message = [&](const wire::SliceMessage& message) {
    if (passing.server() == 0 && message.has_invite()) servers[0].connected = false;
  };
  pass(10ms);
  on_message = nullptr;
  let_lapse(0);
  pass(kTokenDebt + 100ms);
  ASSERT_GT(slice(1), 0.5);
  // The owner's next plan cuts the slice too, but that comes in a later batch, which may be lost.
  on_message = [&](wire::SliceMessage& message) {
    if (passing.server() != 0) return;
    if (!servers[0].connected) message.clear_body();
    if (message.frame().batch().has_welcome()) servers[0].connected = false;
  };
  servers[0].connected = servers[0].renews_short = true;
  pass(50ms);
  ASSERT_FALSE(servers[0].connected);
  EXPECT_LE(servers[0].policer.gates().open(now, kCap).allowance.slice(), even_share(region));
  on_message = nullptr;
  let_server_0_greet();
}

// Three even shares and a half again for their debts leave no room for a fourth server's default slice.
TEST_F(EarlyOpening, WaitsUntilTheDefaultSlicesFitBesideWhatIsWithheld) {
  pass(1s);
  change_owner();
  for (const std::uint16_t index : {0, 1, 2}) servers[index].connected = false;
  for (const std::uint16_t index : {0, 1, 2}) let_lapse(index);
  pass(1s);
  EXPECT_FALSE(service.allocating());
}

TEST_F(EarlyOpening, NeedsOnlyTheKnockOfAServerThatHoldsLittle) {
  servers[1].packet = 10'000;
  pass(1s);
  change_owner_as_server_0_turns_lossy();
  pass(5ms);
  EXPECT_TRUE(service.allocating());
  on_message = nullptr;
  let_server_0_greet();
}

TEST_F(EarlyOpening, TheKnockOfAServerWithALargeSliceIsNotEnough) {
  servers[0].packet = 10'000;
  pass(2s);
  change_owner_as_server_0_turns_lossy();
  servers[1].packet = 10'000;
  pass(300ms);
  EXPECT_FALSE(service.allocating());
}

TEST_F(EarlyOpening, WaitsForTheTokensThatAKnockNames) {
  pass(1s);
  servers[0].policer.gates().open(now, kCap).tokens_paid_by = now + 40ms;
  change_owner_as_server_0_turns_lossy();
  pass(40ms);
  EXPECT_FALSE(service.allocating());
  pass(5ms);
  EXPECT_TRUE(service.allocating());
}

TEST_F(EarlyOpening, NoTokenIsUsedAfterTheShortLease) {
  pass(1s);
  servers[0].renews_short = false;
  pass(short_lease);
  servers[0].packet = 10'000;
  pass(100ms);
  ASSERT_GT(service.stats().token_entries, 0);
  EXPECT_EQ(servers[0].policer.gates().open(now, kCap).tokens_paid_by, kLongAgo);
}

TEST_F(EarlyOpening, NorIsOneThatWasExtendedForAnotherShard) {
  on_message = [](wire::SliceMessage& message) {
    // Each answer is two words. A token's second has its extension, in milliseconds, from bit 12 up.
    for (int i = 0; i < message.frame().batch().answers_size(); i += 2) {
      auto& words = *message.mutable_frame()->mutable_batch()->mutable_answers();
      if ((words[i] & 3U) != 0) words[i + 1] |= 500U << 12U;
    }
  };
  pass(1s);
  servers[0].renews_short = false;
  pass(short_lease);
  servers[0].packet = 10'000;
  pass(100ms);
  ASSERT_GT(service.stats().token_entries, 0);
  EXPECT_EQ(servers[0].policer.gates().open(now, kCap).tokens_paid_by, kLongAgo);
}

TEST_F(EarlyOpening, AnOwnerLendsNothingBeyondTheDebtThatItHasDeclared) {
  owner_lease.token_debt = 1us;
  pass(1s);
  servers[0].packet = 10'000;
  pass(100ms);
  EXPECT_EQ(servers[0].policer.gates().open(now, kCap).tokens_paid_by, kLongAgo);
  EXPECT_GT(service.take_needed_token_debt(0), 1us);
}

}  // namespace
}  // namespace tidegate
