// The owner's accounts and its token server, with scripted servers that obey at once.
#include "allocate/token_server.h"

#include <gtest/gtest.h>

#include "allocate/accounts.h"
#include "lease/terms.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

constexpr int kServers = 4;
constexpr Share kEven = kWholeCap / kServers;
constexpr Rate kCap{8'000'000};
constexpr double kCapBytes = 1e6;
constexpr CapId kFirst = cap_id(1, Direction::kIngress);
constexpr CapId kSecond = cap_id(2, Direction::kIngress);
constexpr std::uint32_t kPacket = 1000;

class AccountStory : public testing::Test, public FleetView {
 protected:
  AccountStory() {
    terms = {.even = kEven,
             .default_slice = kEven / 2,
             .alone = kWholeCap / 1000,
             .servers = kServers,
             .known_since = now - 10s,
             .vouched_since = now - 10s,
             .vouched_until = kNever,
             .overdrafts_from = now};
    frame_gap = 1ms;
    for (ServerIndex server = 0; server < kServers; ++server) {
      roster.push_back(server);
      servers.push_back({.reach = Reach::kNear, .session = server + 1U, .round_trip = 1ms});
    }
  }

  void send(Instant, CapId cap, const Grant& grant) override {
    if (grant.is_cut) cuts.emplace_back(cap, grant.server);
  }
  void send(Instant /*now*/, ServerIndex /*server*/, const AddressList& /*answer*/) override {}
  void send(Instant, ServerIndex, const Advice& advice) override { last_advice = advice; }
  void send(Instant, ServerIndex server, const Answer& answer) override {
    EXPECT_TRUE(answers.emplace(answer.ask, answer).second) << "an ask has one answer";
    if (answer.fit != Fit::kNoRoom) tokens_out.emplace_back(server, answer.ask);
  }

  void pass(Duration span) {
    for (const Instant end = now + span; now < end; now += 250us) {
      if (confirms_cuts) {
        for (const auto& cut : std::exchange(cuts, {}))
          accounts.visit(now, cut.first, [&](Account& account) { account.confirm(now, cut.second, now); });
      }
      if (uses_tokens) {
        for (const auto& [server, id] : std::exchange(tokens_out, {})) give_receipt(server, {id, true}, now);
      }
      accounts.tick(now);
      tokens.tick(now);
    }
  }

  AskId ask(ServerIndex server, std::initializer_list<CapId> caps, std::uint32_t bytes = kPacket,
            bool after_stall = false) {
    Ask ask{.bytes = bytes, .after_stall = after_stall};
    for (const CapId cap : caps) ask.parts.push_back({cap, bytes});
    tokens.ask(now, server, ++last_ask, ask);
    return last_ask;
  }

  void give_receipt(ServerIndex server, Receipt receipt, Instant used_by) {
    tokens.take(now, server, {&receipt, 1}, used_by);
  }

  // Two servers ask for twice the cap. Returns the part of the cap that they got.
  double flood(std::initializer_list<CapId> caps, Duration span) {
    const AskId first = last_ask + 1;
    for (const Instant end = now + span; now < end; pass(500us)) ask(last_ask % 2, caps);
    double bytes = 0;
    for (AskId id = first; id <= last_ask; ++id) bytes += is_granted(id) ? kPacket : 0;
    return bytes / kCapBytes / to_seconds(span);
  }

  void report(ServerIndex server, double load) {
    const Demand demand{.rate = load * kCapBytes, .lump = 100};
    accounts.visit(now, kFirst, [&](Account& account) { account.report(now, server, {kFirst, demand}); });
  }

  void set_reach(ServerIndex server, Reach reach) {
    servers[server].reach = reach;
    accounts.for_each(now, [](Account& account) { account.touch(); });
  }

  [[nodiscard]] bool is_granted(AskId id) const {
    return answers.contains(id) && answers.at(id).fit != Fit::kNoRoom;
  }
  Ledger& ledger(CapId cap = kFirst) { return accounts.open(cap).ledger(); }
  double slice(ServerIndex server) { return to_fraction(ledger().granted(server)); }

  Instant now{100s};
  std::vector<GroupLimits> limits{{}, {.caps = {kCap, kCap}}, {.caps = {kCap, kCap}}};
  Accounts accounts{*this, ShardMap{.count = 1}, limits};
  TokenServer tokens{*this, accounts};
  bool confirms_cuts = true;
  bool uses_tokens = true;
  std::vector<std::pair<CapId, ServerIndex>> cuts;
  std::vector<std::pair<ServerIndex, AskId>> tokens_out;
  std::map<AskId, Answer> answers;
  Advice last_advice;
  AskId last_ask = 0;
};

TEST_F(AccountStory, AQuietCapAnswersAtOnceAndDisturbsNoOtherServer) {
  EXPECT_TRUE(is_granted(ask(0, {kFirst})));
  pass(1s);
  for (ServerIndex server = 0; server < kServers; ++server) EXPECT_FALSE(ledger().is_listed(server));
}

TEST_F(AccountStory, AFloodedPoolTakesTheDefaultSlicesAndLendsTheCap) {
  flood({kFirst}, 1s);
  EXPECT_NEAR(flood({kFirst}, 3s), 0.98, 0.025);
  EXPECT_TRUE(last_advice.fairness.full);
  pass(300ms);
  EXPECT_EQ(answers.size(), last_ask);
}

TEST_F(AccountStory, ThePoolLendsNothingOfSlicesWhoseCutIsNotConfirmed) {
  confirms_cuts = false;
  EXPECT_NEAR(flood({kFirst}, 4s), 0.53, 0.1);
}

TEST_F(AccountStory, AnAskThatOnePoolRefusesCostsTheOtherNothing) {
  limits[2].caps = {};
  const AskId id = ask(0, {kFirst, kSecond});
  pass(400ms);
  EXPECT_EQ(answers.at(id).fit, Fit::kNoRoom);
  EXPECT_TRUE(ledger().pool().guard_allows(now, area(ledger().pool().share(), kWindow)));
}

TEST_F(AccountStory, AJointTokenIsChargedToEveryPool) {
  const AskId id = ask(0, {kFirst, kSecond});
  give_receipt(0, {id, true}, now);
  for (const CapId cap : {kFirst, kSecond}) {
    EXPECT_GE(ledger(cap).pool().debt(now), 1ms);
    EXPECT_GE(answers.at(id).debt, ledger(cap).pool().debt(now));
  }
}

TEST_F(AccountStory, AJointAskIsBoundByTheSmallerCapWhicheverComesFirst) {
  limits[1].caps[0] = Rate{100 * kCap.bits_per_second};
  flood({kFirst, kSecond}, 1s);
  EXPECT_NEAR(flood({kFirst, kSecond}, 3s), 0.98, 0.025);
  EXPECT_NEAR(flood({kSecond, kFirst}, 3s), 0.98, 0.025);
}

TEST_F(AccountStory, ATokenThatIsGivenBackCostsNothingAndOneWithoutAReceiptCounts) {
  uses_tokens = false;
  give_receipt(0, {ask(0, {kFirst}), false}, now);
  const Area all = area(ledger().pool().share(), kWindow);
  EXPECT_TRUE(ledger().pool().guard_allows(now, all));

  const AskId id = ask(0, {kFirst});
  give_receipt(1, {id, false}, now);
  pass(500ms);
  give_receipt(0, {id, false}, now);
  EXPECT_EQ(ledger().pool().reserved_time(), 0s);
  EXPECT_FALSE(ledger().pool().guard_allows(answers.at(id).until + 1s, all));
}

TEST_F(AccountStory, ARunIsChargedForThePacketsThatUsedIt) {
  uses_tokens = false;
  give_receipt(0, {ask(0, {kFirst, kSecond}, 3 * kPacket), true, 2 * kPacket}, now);
  for (const CapId cap : {kFirst, kSecond}) {
    const Area rest = area(ledger(cap).pool().share(), kWindow) - accounts.open(cap).cost(kPacket);
    EXPECT_TRUE(ledger(cap).pool().guard_allows(now, rest));
    EXPECT_FALSE(ledger(cap).pool().guard_allows(now, rest + 1));
  }
  give_receipt(0, {ask(0, {kFirst}), true, 5 * kPacket}, now);
  EXPECT_EQ(ledger().pool().reserved_time(), 0s);
}

TEST_F(AccountStory, ATokenCountsFromItsReceiptOrFromWhenAStoppedClockWouldShow) {
  uses_tokens = false;
  for (const bool has_receipt : {true, false}) {
    const AskId id = ask(0, {kFirst});
    const Area all = area(ledger().pool().share(), kWindow);
    const Instant used_by = answers.at(id).until + (has_receipt ? 100ms : kRemindedWithin);
    pass(used_by - now);
    if (has_receipt) give_receipt(0, {id, true}, used_by);
    pass(100ms);
    EXPECT_FALSE(ledger().pool().guard_allows(used_by + 1s, all));
    EXPECT_TRUE(ledger().pool().guard_allows(used_by + 1010ms, all));
    pass(1s);
  }
}

TEST_F(AccountStory, AFarServerGetsNoTokenAndASilentOneNoneOfAFullCap) {
  set_reach(2, Reach::kFar);
  EXPECT_EQ(answers.at(ask(2, {kFirst})).fit, Fit::kNoRoom);
  set_reach(2, Reach::kSilent);
  EXPECT_TRUE(is_granted(ask(2, {kFirst})));
  flood({kFirst}, 1s);
  pass(3ms);
  EXPECT_EQ(answers.at(ask(2, {kFirst})).fit, Fit::kNoRoom);
  EXPECT_TRUE(is_granted(ask(0, {kFirst})));
}

// A server that reads its packets in batches makes such trains of a smooth flood.
TEST_F(AccountStory, OnlyHugeTrainsWithLongPausesGetTheLongHold) {
  const auto gets_long_hold = [&](CapId cap, Duration pause) {
    for (const Instant end = now + 2s; now < end; pass(pause)) ask(0, {cap}, 40'000);
    return last_advice.fairness.huge_trains;
  };
  EXPECT_FALSE(gets_long_hold(kFirst, 2ms));
  pass(5s);
  EXPECT_TRUE(gets_long_hold(kSecond, 25ms));
}

TEST_F(AccountStory, TheBacklogsOfAServerThatKnowsOfItsStallsGetNoLongHold) {
  for (const Instant end = now + 3s; now < end; pass(60ms)) ask(0, {kFirst}, 80'000, /*after_stall=*/true);
  EXPECT_FALSE(last_advice.fairness.huge_trains);
}

// The workers of server 0 keep stalling between their batches, so its backlogs pass for huge trains.
TEST_F(AccountStory, KnownIssueASmoothPacketWaitsBehindAnotherServersBacklogs) {
  for (const Instant end = now + 3s; now < end; pass(60ms)) ask(0, {kFirst}, 80'000);
  const Instant asked_at = now;
  const AskId id = ask(1, {kFirst});
  while (!answers.contains(id)) pass(1ms);
  EXPECT_LE(now - asked_at, 1s);
  known_issue::fails("long-holds", [&] { EXPECT_LE(now - asked_at, 300ms); });
}

TEST_F(AccountStory, AnAskOfAnEndedSessionIsNeverAnswered) {
  terms.vouched_until = now;
  const AskId id = ask(0, {kFirst});
  ASSERT_FALSE(answers.contains(id));
  servers[0].session = 9;
  terms.vouched_until = kNever;
  pass(1s);
  EXPECT_FALSE(answers.contains(id));
}

TEST_F(AccountStory, ASliceMovesOnlyOnceItsCutIsConfirmed) {
  report(0, 2);
  pass(200ms);
  EXPECT_GT(slice(0), 0.9);
  confirms_cuts = false;
  report(0, 0);
  report(1, 2);
  pass(200ms);
  EXPECT_LT(slice(1), 0.1);
  confirms_cuts = true;
  pass(10ms);
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(AccountStory, ASilentServersSliceIsStrandedUntilItsLeaseAndGraceAreOver) {
  report(0, 2);
  pass(200ms);
  set_reach(0, Reach::kSilent);
  report(1, 2);
  pass(200ms);
  const std::vector<Stranded> stranded = accounts.take_stranded();
  EXPECT_GT(stranded.at(0).fraction, 0.9);
  EXPECT_EQ(ledger().overdraft(), 0);

  servers[0].gone = true;
  servers[0].lease_ended_by = now;
  accounts.visit(now, kFirst, [&](Account& account) { account.reclaim(now, 0); });
  pass(kGraceLength - 1ms);
  EXPECT_NEAR(slice(1), 0.72, 0.035);
  pass(20ms);
  EXPECT_GT(slice(1), 0.9);
}

TEST_F(AccountStory, ALooseCapBorrowsWhatIsStrandedForAMoment) {
  limits[1].mode = Mode::kLoose;
  report(0, 2);
  pass(200ms);
  set_reach(0, Reach::kSilent);
  report(1, 2);
  pass(20ms);
  EXPECT_GT(ledger().overdraft(), kWholeCap / 2);
  pass(kOverdraftLength);
  EXPECT_EQ(ledger().overdraft(), 0);
}

TEST_F(AccountStory, APlanLeavesOutServersThatHoldAndWantNothingUnlessTheyGetNoTokens) {
  report(0, 2);
  pass(200ms);
  EXPECT_EQ(accounts.open(kFirst).claims().size(), 1);
  servers[2].reach = Reach::kFar;
  accounts.reach_changed(now, 2);
  pass(1ms);
  EXPECT_EQ(accounts.open(kFirst).claims().size(), 2);
  servers[2].reach = Reach::kNear;
  accounts.reach_changed(now, 2);
  pass(1ms);
  EXPECT_EQ(accounts.open(kFirst).claims().size(), 1);
}

TEST_F(AccountStory, TheAsksOfAServerThatFlapsTakeNothingFromASteadySlice) {
  const auto slice_beside_asks = [&] {
    for (const Instant end = now + 1s; now < end; pass(500us)) ask(2, {kFirst});
    return to_fraction(accounts.open(kFirst).ledger().granted(0));
  };
  report(0, 2);
  pass(200ms);
  servers[2].flaps_until = now + 1200ms;
  pass(200ms);
  EXPECT_GT(slice_beside_asks(), 0.95);
  EXPECT_LT(slice_beside_asks(), 0.6);
}

TEST_F(AccountStory, ACapThatFallsQuietReturnsToItsDefaultSlices) {
  report(0, 2);
  pass(200ms);
  report(0, 0);
  pass(tuning::kQuietTime + 10s);
  int open = 0;
  accounts.for_each(now, [&](Account&) { ++open; });
  EXPECT_EQ(open, 0);
  for (const ServerView& server : servers) EXPECT_TRUE(server.claims.empty());
}

TEST_F(AccountStory, APartialAskThatIsWithdrawnGivesUpItsTurn) {
  uses_tokens = false;
  while (is_granted(ask(0, {kFirst}))) continue;
  const AskId withdrawn = ++last_ask;
  const AskId kept = ++last_ask;
  for (const AskId id : {withdrawn, kept})
    tokens.ask(now, 0, id, {.parts = {{kFirst, kPacket}}, .bytes = kPacket, .is_partial = true});
  ASSERT_FALSE(answers.contains(withdrawn));
  give_receipt(0, {withdrawn, false}, now);
  pass(100ms);
  EXPECT_FALSE(answers.contains(withdrawn));
  EXPECT_TRUE(is_granted(kept));
}

TEST_F(AccountStory, APartialAsksTokenIsReservedForItsExtensionToo) {
  uses_tokens = false;
  servers[0].round_trip = 50ms;
  tokens.ask(now, 0, 1, {.parts = {{kFirst, kPacket}}, .bytes = kPacket, .is_partial = true});
  const Answer answer = answers.at(1);
  EXPECT_EQ(answer.extension, 150ms);  // The round trip, and 100 ms as the cap has room.
  pass(answer.until + answer.extension + servers[0].round_trip + kRemindedWithin - now);
  EXPECT_GT(ledger().pool().reserved_time(), 0s);
  pass(10ms);
  EXPECT_EQ(ledger().pool().reserved_time(), 0s);
}

}  // namespace
}  // namespace tidegate
