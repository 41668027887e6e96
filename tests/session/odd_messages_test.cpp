// A faulty node that holds the key may say anything. No other node may crash or hang for it.
#include <cmath>

#include "session/session_story.h"
#include "support/dice.h"

namespace tidegate {
namespace {

class OddEntries {
 public:
  explicit OddEntries(std::uint64_t seed) : dice_(seed) {}

  void add_to(wire::SliceBatch& batch) {
    if (dice_.one_in(4)) fill(*batch.add_reports());
    if (dice_.one_in(10)) fill(*batch.add_holdings());
    if (dice_.one_in(40)) {
      batch.mutable_greeting()->set_default_slice(number());
      batch.mutable_greeting()->set_farewell(dice_.one_in(20));
    }
    if (dice_.one_in(4)) {
      for (const std::uint32_t word : {dice_.below(16), number(), cap() << 2U | dice_.below(4)})
        batch.add_asks(word);
    }
    for (auto* const words : {batch.mutable_asks(), batch.mutable_receipts(), batch.mutable_answers()}) {
      while (dice_.one_in(6)) words->Add(number());
    }
    if (dice_.one_in(10)) batch.set_receipts_used_by(number());
    if (dice_.one_in(10)) batch.set_tokens_until(number());
    if (dice_.one_in(40)) batch.set_too_far(dice_.one_in(4));
    if (dice_.one_in(10)) fill(*batch.add_grants());
    if (dice_.one_in(10)) fill(*batch.add_advice());
    if (dice_.one_in(4)) fill(*batch.add_addresses());
    if (dice_.one_in(40)) {
      batch.mutable_welcome()->set_default_slice(number());
      batch.mutable_welcome()->set_age_us(number());
    }
  }

  void spoil(wire::SliceBundle& bundle) {
    for (wire::SliceMessage& message : *bundle.mutable_messages()) {
      if (message.frame().sequence() != 0) add_to(*message.mutable_frame()->mutable_batch());
    }
    if (dice_.one_in(50)) bundle.set_stamp(number());
    if (dice_.one_in(50)) bundle.set_echo(number());
  }

 private:
  std::uint32_t number() {
    return dice_.pick(
        {0U, 1U, dice_.below(64), dice_.below(100'000), dice_.below(kWholeCap), 1U << 31U, ~0U});
  }
  std::uint32_t cap() { return dice_.pick({0U, 2U, 2U, 2U, 3U, 9U, 2 * kMaxGroups}); }
  float figure() { return dice_.pick({0.0F, 1e-30F, 0.5F, 1e7F, 1e30F, -1.0F, NAN, INFINITY}); }

  void fill(wire::AddressRates& piece) {
    piece.set_cap(cap());
    piece.set_follows(dice_.one_in(4));
    piece.set_is_followed(dice_.one_in(4));
    while (!dice_.one_in(3)) {
      piece.add_keys(number());
      piece.add_rates(figure());
    }
  }
  void fill(wire::SliceReport& report) {
    report.set_cap(cap());
    report.set_rate(figure());
    report.set_lump(number());
    report.set_noise_thousandths(number());
    report.set_fairness(number());
    if (dice_.one_in(4)) report.set_released_in_us(static_cast<std::int32_t>(number()));
  }
  void fill(wire::SliceHolding& holding) {
    fill(*holding.mutable_report());
    if (dice_.one_in(2)) holding.set_slice(number());
    holding.set_owed(number());
    holding.set_owed_for_us(number());
    holding.set_tokens_paid_in_us(number());
  }
  void fill(wire::SliceGrant& grant) {
    grant.set_cap(cap());
    grant.set_slice(number());
    grant.set_age_us(number());
    grant.set_is_cut(dice_.one_in(2));
    grant.set_is_default(dice_.one_in(4));
  }
  void fill(wire::SliceAdvice& advice) {
    advice.set_cap(cap());
    advice.set_version(number());
    advice.set_chance(figure());
    advice.set_fair_rate(figure());
    advice.set_is_shared(dice_.one_in(2));
    advice.set_full(dice_.one_in(2));
    advice.set_huge_trains(dice_.one_in(2));
    advice.set_slice_is_all(dice_.one_in(2));
  }

  Dice dice_;
};

class OddMessages : public SessionStory, public testing::WithParamInterface<int> {};

TEST_P(OddMessages, AreSurvivedAndForgottenUnderTheNextLeaseAndOwner) {
  OddEntries odd(GetParam());
  on_bundle = [&](NodeId, wire::SliceBundle& bundle) { odd.spoil(bundle); };
  servers[0].packet = 10'000;
  servers[1].packet = 400;
  for (int round = 0; round < 3; ++round, new_owner()) pass(1200ms);
  on_bundle = nullptr;
  for (Server& server : servers) server.renews = false;
  pass(3s);
  new_owner();
  for (Server& server : servers) server.renews = true;
  pass(1s);
  EXPECT_GT(slice(0), 0.8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OddMessages, testing::Range(0, 30));

// It would wait in a queue that keeps no account open.
TEST_F(SessionStory, AnAskForNoBytesIsRefusedAtOnce) {
  pass(2s);
  std::vector<Fit> fits;
  TokenCodec codec;
  bool asked = false;
  on_message = [&](wire::SliceMessage& message) {
    wire::SliceBatch& batch = *message.mutable_frame()->mutable_batch();
    codec.read_answers(now, batch, [&](const Answer& answer) { fits.push_back(answer.fit); });
    if (batch.asks().empty() || std::exchange(asked, true)) return;
    batch.mutable_asks()->Truncate(3);
    batch.set_asks(1, 0);
    batch.set_asks(2, kCap << 2U);
  };
  servers[0].packet = 4'000'000;
  pass(kStep);
  servers[0].packet = 0;
  pass(5ms);
  EXPECT_EQ(fits, std::vector{Fit::kNoRoom});
}

}  // namespace
}  // namespace tidegate
