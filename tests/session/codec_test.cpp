#include "session/codec.h"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "ledger/shares.h"
#include "session/link_end.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kNow{100s};

// Two ends of a session, whose clocks are an hour apart.
class Codec : public testing::Test {
 protected:
  void deliver(OrderedStream::Deliver take) {
    for (const wire::SliceBundle& bundle : near.flush(kNow)) far.receive(kNow + 1h, bundle, take);
  }

  LinkEnd near{1ms};
  LinkEnd far{1ms};
  OrderedStream& sender = near.stream;
  TokenCodec writer;
  TokenCodec reader;
};

auto fields_of(const Ask& ask) {
  std::vector<std::tuple<CapId, std::uint32_t, int>> parts;
  parts.reserve(ask.parts.size());
  for (const Ask::Part& part : ask.parts) parts.emplace_back(part.cap, part.demand, part.fairness);
  return std::tuple(parts, ask.bytes, ask.precedence.priority, ask.precedence.markable, ask.precedence.is_tcp,
                    ask.in_train, ask.after_stall);
}

TEST_F(Codec, AsksArriveWholeAndAreNumberedInOrder) {
  Dice dice(1);
  std::vector<Ask> asks(500);
  for (Ask& ask : asks) {
    ask.bytes = 1 + dice.below(1 << 28);
    ask.precedence = {static_cast<Priority>(dice.below(4)), dice.one_in(2), dice.one_in(2)};
    ask.in_train = dice.one_in(2);
    ask.after_stall = dice.one_in(2);
    for (std::uint32_t part = dice.below(kMostCaps) + 1; part > 0; --part) {
      const auto version = dice.pick<FairnessVersion>({kNoFairness, 1, kStaleFairness});
      ask.parts.push_back({dice.below(2 * kMaxGroups), dice.pick({0U, ask.bytes, 1U << 28U}), version});
    }
    TokenCodec::write(ask, sender);
  }
  AskId last = 0;
  deliver([&](const wire::SliceBatch& batch, Instant) {
    reader.read_asks(batch, [&](AskId id, const Ask& ask) {
      ASSERT_EQ(id, ++last);
      EXPECT_EQ(fields_of(ask), fields_of(asks.at(id - 1)));
    });
  });
  EXPECT_EQ(last, asks.size());
}

TEST_F(Codec, ReceiptsComeInAnyOrderAndShareTheLatestUse) {
  using Receipts = std::vector<std::tuple<AskId, bool, std::uint32_t>>;
  const Receipts sent{{5, true, 0}, {2, false, 0}, {900'000, true, 1500}, {3, true, 0}};
  for (const auto& [ask, used, left] : sent)
    writer.write(Receipt{ask, used, left}, kNow - 10us * ask, sender);
  Receipts received;
  deliver([&](const wire::SliceBatch& batch, Instant) {
    EXPECT_EQ(batch.receipts_used_by(), stamp_of(kNow - 20us));
    reader.read_receipts(batch,
                         [&](const Receipt& one) { received.emplace_back(one.ask, one.used, one.left); });
  });
  EXPECT_EQ(received, sent);
}

TEST_F(Codec, NoTokenOutlivesItsLoan) {
  far.stream.batch(0);
  near.receive(kNow, far.flush(kNow + 1h));
  for (const Answer& answer :
       {Answer{.ask = 3, .fit = Fit::kRoom, .until = kNow + 50ms, .debt = 200ms, .extension = 40ms},
        Answer{.ask = 1, .fit = Fit::kNoRoom, .refuser = 3},
        Answer{.ask = 2, .fit = Fit::kMarked, .until = kNow + 30ms}})
    writer.write(answer, sender, kNow);
  std::map<AskId, Answer> answers;
  deliver([&](const wire::SliceBatch& batch, Instant) {
    reader.read_answers(kNow + 1h, batch, [&](const Answer& answer) { answers[answer.ask] = answer; });
  });
  EXPECT_EQ(answers.at(1).fit, Fit::kNoRoom);
  EXPECT_EQ(answers.at(1).refuser, 3);
  EXPECT_GE(answers.at(3).debt, at_least(200ms));
  EXPECT_LT(answers.at(3).debt, 202ms);
  EXPECT_EQ(answers.at(3).extension, 40ms);
  EXPECT_EQ(answers.at(2).extension, 0ms);
  EXPECT_EQ(answers.at(2).fit, Fit::kMarked);
  EXPECT_LT(answers.at(2).until, kNow + 1h + 30ms);
  EXPECT_GT(answers.at(3).until, kNow + 1h + 29ms);
}

TEST_F(Codec, ATokenWithoutAnEndIsWorthNothing) {
  wire::SliceBatch batch;
  batch.add_answers(~0U);
  std::vector<Answer> answers;
  reader.read_answers(kNow, batch, [&](const Answer& answer) { answers.push_back(answer); });
  EXPECT_EQ(answers.at(0).until, kLongAgo);
}

TEST_F(Codec, AHoldingKeepsItsSharesAndItsDebtsLastNoLess) {
  const Holding holding{.report = {7, {.rate = 1e9, .lump = 9000, .noise = 0.25}, 9},
                        .has_own_slice = true,
                        .owed = 12'345,
                        .owed_until = kNow + 200ms + 1ns,
                        .tokens_paid_by = kNow + 50ms};
  wire::SliceHolding entry;
  write(kNow, holding, entry);
  const Holding copy = read(kNow, entry);
  EXPECT_TRUE(copy.has_own_slice);
  EXPECT_EQ(copy.slice, 0);
  EXPECT_EQ(copy.owed, holding.owed);
  EXPECT_GT(copy.owed_until, kNow + 200200us);
  EXPECT_GE(copy.tokens_paid_by, kNow + 50050us);
  const Demand& demand = copy.report.demand;
  EXPECT_EQ(std::tie(copy.report.cap, copy.report.fairness), std::tuple(7, 9));
  EXPECT_EQ(std::tie(demand.rate, demand.lump, demand.noise), std::tuple(1e9, 9000, 0.25));
}

TEST_F(Codec, AdviceArrivesWhole) {
  const Advice advice{7, 3, {.chance = 0.5, .fair_rate = 1e6, .is_shared = true, .full = true}, true};
  wire::SliceAdvice entry;
  write(advice, entry);
  const Advice copy = read(entry);
  EXPECT_EQ(std::tie(copy.cap, copy.version, copy.slice_is_all), std::tuple(7, 3, true));
  EXPECT_EQ(copy.fairness, advice.fairness);
}

TEST_F(Codec, AListOfAddressesArrivesWholeInPiecesThatFitADatagram) {
  for (const std::uint32_t length : {0, 1, 100, 101, 1234}) {
    AddressList list{.cap = 7};
    for (std::uint32_t i = 0; i < length; ++i) list.entries.push_back({~i, static_cast<float>(i)});
    std::deque<wire::SliceBatch> batches;
    write(list, [&](std::size_t) -> auto& { return batches.emplace_back(); });
    std::vector<AddressList::Entry> entries;
    for (const wire::SliceBatch& batch : batches) {
      EXPECT_LT(batch.ByteSizeLong(), 1000);
      const AddressList piece = read(batch.addresses(0));
      EXPECT_EQ(piece.is_first_piece, &batch == &batches.front());
      EXPECT_EQ(piece.is_last_piece, &batch == &batches.back());
      entries.insert(entries.end(), piece.entries.begin(), piece.entries.end());
    }
    EXPECT_FALSE(batches.empty());
    EXPECT_EQ(entries, list.entries);
  }
}

TEST_F(Codec, TimesRoundToTheSafeSide) {
  EXPECT_GT(micros_until(kNow, kNow + 1s), 1'001'000);
  EXPECT_LT(micros_since(kNow, kNow - 1s), 999'000);
  EXPECT_GT(micros_until(kNow, kNow - 1s), -999'000);
  EXPECT_EQ(micros_since(kNow, kNow + 1s), 0);
  EXPECT_GT(micros(micros_since(kNow, kLongAgo)), kWindow);
  EXPECT_GT(micros(micros_until(kNow, kNever)), kWindow);
}

TEST_F(Codec, AShareOutOfRangeIsNothingToAServerAndEverythingToTheOwner) {
  for (const std::uint32_t share : {kLedgerLimit + 1U, ~0U}) {
    EXPECT_EQ(granted_share(share), 0);
    EXPECT_EQ(held_share(share), kLedgerLimit);
  }
}

TEST_F(Codec, FiguresOutOfRangeAreBroughtWithinIt) {
  for (const float odd : {NAN, INFINITY, -1.0F}) {
    wire::SliceReport entry;
    entry.set_rate(odd);
    const Demand demand = read(entry).demand;
    EXPECT_TRUE(std::isfinite(demand.rate) && demand.rate >= 0 && demand.lump > 0);

    wire::AddressRates piece;
    for (int i = 1; i < 20; ++i) piece.add_keys(i);
    piece.add_rates(odd);
    const AddressList list = read(piece);
    ASSERT_EQ(list.entries.size(), 1);
    EXPECT_TRUE(std::isfinite(list.entries[0].rate) && list.entries[0].rate >= 0);
  }
}

TEST_F(Codec, AFrameIsNotTakenForOneOfAnotherBallotOrSession) {
  std::set<std::uint64_t> channels;
  for (Ballot round = 1; round <= 50; ++round) {
    for (std::int64_t session = 1; session <= 50; ++session) {
      const std::uint64_t channel = channel_of(round * kMaxNodeIndex + 2, session);
      EXPECT_TRUE(channels.insert(channel).second);
      EXPECT_EQ(owner_of(channel), allocator_id(2));
    }
  }
}

}  // namespace
}  // namespace tidegate
