#include "policy/shaper.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

constexpr Rate kCap{8'000'000};
constexpr std::uint32_t kPacket = 1000;  // A millisecond of the cap.
constexpr Duration kQueue = 20ms;

class ShaperStory : public testing::Test {
 protected:
  ShaperStory() {
    meter.raise(now, kWholeCap, kLongAgo, kNever);
    shaper.follow(now, meter, kCap);
    shaper.set_limits({.burst = 5 * kPacket, .queue = kQueue, .lump = 1500});
  }

  Fit fit(Precedence precedence = {}) { return shaper.fit(now, meter, kPacket, precedence, kQueue); }
  Duration wait_of(Shaper::Place place) { return shaper.turn(now, meter, place, kPacket) - now; }

  // Returns how many packets found room.
  int fill(Precedence precedence = {}) {
    int packets = 0;
    for (; fit(precedence) == Fit::kRoom; ++packets) places.push_back(shaper.join(now, kPacket));
    return packets;
  }

  Instant now{100s};
  Meter meter;
  Shaper shaper;
  std::vector<Shaper::Place> places;
};

TEST_F(ShaperStory, ABurstLeavesAtOnceAndTheQueueAtTheSharesRate) {
  EXPECT_NEAR(fill(), 25, 1);
  EXPECT_EQ(wait_of(places[4]), 0s);
  EXPECT_NEAR(to_seconds(wait_of(places[15])), 0.010, 1e-6);
  EXPECT_LE(wait_of(places.back()), kQueue);
  now += 10ms;
  EXPECT_NEAR(fill(), 10, 1);
}

TEST_F(ShaperStory, ExcessPacketsGiveWayToFairOnesAndThoseToLightOnes) {
  EXPECT_GT(fill({Priority::kExcess}), 5);
  EXPECT_GT(fill({Priority::kFair}), 0);
  EXPECT_GT(fill({Priority::kLight}), 0);
}

// Without a majority, advice from a flood can outlast it, and a thin share with room has a very long burst.
TEST_F(ShaperStory, WhatIsKeptForOtherAddressesDoesNotCostTheFloor) {
  shaper.set_limits({.burst = 800 * kPacket, .queue = kQueue, .debt = 800ms});
  ASSERT_TRUE(meter.try_reserve(now, Price(kCap).of(std::uint64_t{900} * kPacket), now, kNever));
  EXPECT_EQ(fit({.priority = Priority::kExcess, .is_overdrawn = true}), Fit::kRoom);
}

TEST_F(ShaperStory, MarksComeBeforeDropsAndBuyNoLongerQueue) {
  fill({.markable = true});
  EXPECT_EQ(fit({.markable = true}), Fit::kMarked);
  EXPECT_GT(fill(), 0);
  EXPECT_EQ(fit({.markable = true}), Fit::kNoRoom);
}

TEST_F(ShaperStory, APacketThatIsWithdrawnGivesItsTurnToThoseBehind) {
  fill();
  const Duration before = wait_of(places.back());
  shaper.withdraw(kPacket);
  EXPECT_NEAR(to_seconds(before - wait_of(places.back())), 0.001, 1e-6);
  EXPECT_EQ(fill(), 1);
}

TEST_F(ShaperStory, NothingFitsThatTheMeterWouldRefuse) {
  meter.settle(meter.try_reserve(now, area(kWholeCap, kWindow), now, kNever).value(), now);
  EXPECT_EQ(fit(), Fit::kNoRoom);
  now += kWindow - 10ms;
  EXPECT_EQ(fit(), Fit::kRoom);
  EXPECT_EQ(wait_of(shaper.join(now, kPacket)), 10ms);
}

TEST_F(ShaperStory, AShareTooSmallForThePacketGivesItNoTurn) {
  const Shaper::Place place = shaper.join(now, kPacket);
  meter.cut(kWholeCap / 10'000);
  shaper.follow(now, meter, kCap);
  EXPECT_EQ(fit({Priority::kLight}), Fit::kNoRoom);
  EXPECT_EQ(shaper.turn(now, meter, place, kPacket), kNever);
}

TEST_F(ShaperStory, BytesThatWaitForAnotherCapLeaveTheGuardsRoomToOthers) {
  constexpr std::uint32_t kTwoSeconds = 2000 * kPacket;
  shaper.join(now, kTwoSeconds);
  now += 2s;
  EXPECT_EQ(fit(), Fit::kNoRoom);
  shaper.postpone(kTwoSeconds);
  EXPECT_EQ(fit(), Fit::kRoom);
  shaper.resume(now, kTwoSeconds);
  EXPECT_EQ(fit(), Fit::kNoRoom);
}

TEST_F(ShaperStory, BytesThatWaitForAnotherCapTakeTheirTimeWhenTheyLeave) {
  constexpr std::uint32_t kTenthOfASecond = 100 * kPacket;
  shaper.join(now, kTenthOfASecond);
  const Duration wait = shaper.wait(now, shaper.rate());
  ASSERT_GT(wait, 50ms);
  shaper.postpone(kTenthOfASecond);
  EXPECT_EQ(shaper.wait(now, shaper.rate()), 0s);
  now += 200ms;
  shaper.resume(now, kTenthOfASecond);
  EXPECT_EQ(shaper.wait(now, shaper.rate()), wait);
}

}  // namespace
}  // namespace tidegate
