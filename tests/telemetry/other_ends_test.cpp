// Drops whose cause one cap's own records do not show.
#include <gmock/gmock.h>

#include "telemetry/fake_region.h"

namespace tidegate::telemetry {
namespace {

constexpr std::uint64_t kPercent = 100'000;  // Of a cap.
constexpr Serial kSender = 1;
constexpr Serial kReceiver = 2;

class OtherEnds : public testing::Test {
 protected:
  // The receiver's cap passes 20% for want of a lease. Returns one second of that.
  Span send(std::uint64_t percent, std::uint64_t senders_cap_percent, bool shadow = false) {
    Line sent = passing(key_of(kSender, Direction::kEgress), 20 * kPercent);
    sent.cap = Rate{8 * senders_cap_percent * kPercent};
    sent.refused_elsewhere = (percent - 20) * kPercent;
    sent.other_group = kReceiver;
    sent.shadow = shadow;
    if (shadow) sent.dropped[static_cast<std::size_t>(DropCause::kNoLease)] = 5 * kPercent;
    Line received = passing(key_of(kReceiver, Direction::kIngress), 20 * kPercent);
    received.offered = percent * kPercent;
    received.dropped[static_cast<std::size_t>(DropCause::kNoLease)] = sent.refused_elsewhere;
    for (const Line& line : {sent, received}) region.offer(server_id(0), line);
    region.run(8s);
    return {region.now() - 4, region.now() - 3};
  }

  Traffic sent_in(Span span) { return region.explain(0, kSender, span).directions[1].total; }

  FakeRegion region{2, 3};
};

TEST_F(OtherEnds, WhatTheProviderDroppedThereIsItsFaultHereToo) {
  const Traffic sent = sent_in(send(150, 1000));
  EXPECT_EQ(sent.dropped_by(Cause::kNoLease), 80 * kPercent);
  EXPECT_EQ(sent.dropped_by(Cause::kOtherCap), 50 * kPercent);
}

TEST_F(OtherEnds, OnlyAsFarAsThisCapHadRoom) {
  EXPECT_EQ(sent_in(send(90, 50)).dropped_below_cap(), 30 * kPercent);
}

TEST_F(OtherEnds, RatesAndEventsSaySoToo) {
  send(90, 100);
  const RatePage page = region.rates(0, {.order = RateOrder::kSerial, .limit = 2});
  const CapRate& sent = page.groups.at(0).directions[1];
  ASSERT_EQ(sent.dropped, 70 * kPercent);
  ASSERT_EQ(page.groups.at(1).directions[0].dropped_below_cap, sent.dropped);
  EXPECT_EQ(sent.dropped_below_cap, sent.dropped);
  EXPECT_EQ(region.losing_caps(page.second).caps.at(0), sent);
}

TEST_F(OtherEnds, AShadowGroupLosesThemForThatCauseWhateverItsCap) {
  const ExplainedSecond sent =
      region.explain(0, kSender, send(90, 50, /*shadow=*/true)).directions[1].seconds.at(0);
  EXPECT_EQ(sent.real_drops().dropped_by(Cause::kNoLease), 70 * kPercent);
  EXPECT_EQ(sent.real_drops().all_dropped(), 70 * kPercent);
  EXPECT_EQ(sent.shadow_drops().dropped_by(Cause::kNoLease), 5 * kPercent);

  const CapRate rate = region.rates(0, {.order = RateOrder::kSerial, .limit = 2}).groups.at(0).directions[1];
  EXPECT_EQ(rate.cause, Cause::kNoLease);
  EXPECT_EQ(rate.dropped_below_cap, 70 * kPercent);
  EXPECT_EQ(rate.shadow_dropped, 5 * kPercent);
}

}  // namespace
}  // namespace tidegate::telemetry
