// Blocked caps and exempt peers, on one server.
#include <gtest/gtest.h>

#include "node/withheld_raises.h"
#include "node/worker_rig.h"

namespace tidegate {
namespace {

constexpr Address kOutside = WorkerRig::kOutside;
constexpr Address kFirst = WorkerRig::member_of(1);
constexpr Address kSecond = WorkerRig::member_of(2);
constexpr Rate kCap{1'000'000'000};
constexpr GroupLimits kFirstBlocked{.caps = {kBlocked, kCap}, .serial = 1};
constexpr GroupLimits kSecondExempt{.caps = {kUnlimited, kUnlimited}, .mode = Mode::kExempt, .serial = 2};

class Exemptions : public testing::TestWithParam<bool> {
 protected:
  // How many of a hundred packets pass.
  std::uint64_t send(Address source, Address destination) {
    std::uint64_t bytes = 0;
    for (int i = 0; i < 200; ++i, rig.idle(1ms))
      bytes += rig.batch(0, std::vector<PacketHeader>(i < 100 ? 1 : 0, {source, destination, 1000}));
    return bytes / 1000;
  }

  std::vector<Usage> usage() {
    std::vector<Usage> all;
    rig.coordinator.collect_usage(rig.now, all);
    return all;
  }

  std::uint64_t blocked_bytes() {
    std::uint64_t bytes = 0;
    for (const Usage& one : usage())
      bytes +=
          one.limits == kFirstBlocked ? one.dropped_bytes[static_cast<std::size_t>(DropCause::kOverCap)] : 0;
    return bytes;
  }

  WorkerRig rig{1, /*never_holds=*/GetParam(), kCap};
};

TEST_P(Exemptions, ABlockTakesBackAllCreditAndCountsEachDrop) {
  for (const Rate before : {kCap, kUnlimited, kCap}) {
    rig.set_limits(1, {.caps = {before, kCap}, .serial = 1});
    rig.idle(100ms);
    std::ignore = send(kOutside, kSecond);
    EXPECT_EQ(send(kOutside, kFirst), 100);
    rig.set_limits(1, kFirstBlocked);
    EXPECT_EQ(send(kOutside, kFirst) + send(kSecond, kFirst), 0);
    EXPECT_EQ(send(kFirst, kOutside), 100);
    EXPECT_EQ(blocked_bytes(), 200'000);
  }
}

TEST_P(Exemptions, ABlockDropsWhatIsHeld) {
  rig.set_limits(1, {.caps = {Rate{10'000'000}, kCap}, .serial = 1});
  std::ignore = rig.offer(50ms, 1ms, 5, 1000);
  std::ignore = rig.batch(0, {});
  ASSERT_EQ(rig.coordinator.worker(0).held() == 0, GetParam());
  rig.set_limits(1, kFirstBlocked);
  EXPECT_EQ(send(kOutside, kFirst), 0);
  EXPECT_EQ(rig.coordinator.worker(0).held(), 0);
}

TEST_P(Exemptions, ABlockHoldsWhileEverythingElseIsForwardedAndAgainstExemptPeers) {
  rig.set_limits(1, kFirstBlocked);
  rig.set_limits(2, kSecondExempt);
  rig.set_limits(3, {.caps = {kCap, kCap}, .serial = 3, .parent = 1});
  rig.table.insert_ceiling(Prefix::single(kFirst), 3, 1);
  EXPECT_EQ(send(kSecond, kFirst), 0);
  rig.coordinator.bulletin().open_until = kNever;
  rig.coordinator.bulletin().uncapped_until.set(kLongAgo);
  EXPECT_EQ(send(kOutside, kFirst) + send(kSecond, kFirst), 0);
  EXPECT_EQ(send(kFirst, kOutside), 100);
  EXPECT_EQ(blocked_bytes(), 300'000);
}

TEST_P(Exemptions, ExemptTrafficIsNeitherCappedNorBilledUntilTheExemptionEnds) {
  rig.set_limits(2, kSecondExempt);
  EXPECT_DOUBLE_EQ(rig.offer(100ms, 1ms, 250, 1000, kSecond), 2e9);
  EXPECT_EQ(send(kFirst, kSecond), 100);
  EXPECT_TRUE(usage().empty());
  rig.table.erase(Prefix::single(kSecond));
  rig.set_limits(2, {});
  rig.passed_bytes = 0;
  EXPECT_LT(rig.offer(100ms, 1ms, 250, 1000, kSecond), 1e9);
  EXPECT_EQ(usage().at(0).forwarded_bytes, rig.passed_bytes);
}

TEST_P(Exemptions, AServerThatMayHaveMissedTheEndOfAnExemptionPassesNothingUnderIt) {
  rig.set_limits(2, kSecondExempt);
  rig.coordinator.bulletin().uncapped_until.set(rig.now);
  EXPECT_EQ(send(kSecond, kFirst), 0);
}

TEST_P(Exemptions, AGroupBecomesExemptOnlyWithTheRaiseOfItsCaps) {
  WithheldRaises(rig.policer.gates()).set_limits(rig.now, 2, kSecondExempt, WithheldRaises::Table::kInDoubt);
  EXPECT_LT(rig.offer(100ms, 1ms, 250, 1000, kSecond), 1e9);
}

INSTANTIATE_TEST_SUITE_P(NeverHolds, Exemptions, testing::Bool());

}  // namespace
}  // namespace tidegate
