// What a worker lets its data plane hand to the kernel.
#include <gtest/gtest.h>

#include "ledger/shares.h"
#include "node/worker_rig.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

// 0.55% of a second of 10 Mbps, shared by two threads on each of four servers, are 859 bytes.
TEST(OneCall, TakesOfEachCapOnlyItsPartOfTheSlackOrOnePacket) {
  WorkerRig rig(2, /*never_holds=*/false, Rate{10'000'000});
  const auto fit = [&](const std::vector<Charge>& charges) {
    return rig.coordinator.worker(0).fit_in_one_call(charges);
  };
  EXPECT_EQ(fit(std::vector(64, Charge{kNoGroup, 1, 1500})), 1);
  EXPECT_EQ(fit(std::vector(64, Charge{kNoGroup, 1, 100})), 8);
  EXPECT_EQ(fit({{kNoGroup, 1, 1500}, {kNoGroup, 2, 1500}, {1, kNoGroup, 1500}, {2, 1, 64}}), 3);
  EXPECT_EQ(fit(std::vector(64, Charge{kNoGroup, kNoGroup, 1500})), 64);

  rig.set_limits(1, {.caps = {Rate{10'000'000'000}, kUnlimited}, .serial = 1});
  EXPECT_EQ(fit(std::vector(64, Charge{kNoGroup, 1, 9000})), 64);
  rig.set_limits(1, {.caps = {kUnlimited, kUnlimited}, .serial = 3, .parent = 2});
  EXPECT_EQ(fit(std::vector(64, Charge{kNoGroup, 1, 100})), 8) << "the ceiling's group has a cap";
}

TEST(SendDeadline, IsPastWhileAReminderIsUnread) {
  WorkerRig rig(1, /*never_holds=*/true, Rate{10'000'000'000});
  Worker& worker = rig.coordinator.worker(0);
  const PacketHeader packet{WorkerRig::kOutside, WorkerRig::member_of(1), 1000};
  Decision decision;
  worker.admit(rig.now, {&packet, 1}, {&decision, 1});
  EXPECT_GT(worker.send_deadline([](Instant) { return true; }), rig.now);
  EXPECT_LT(worker.send_deadline([](Instant) { return false; }), rig.now);
}

TEST(OneCall, OfOneFullPacketFitsBesideAllThatASmallCapHandsOut) {
  for (std::uint64_t bits = kLowestCap.bits_per_second; bits < 3'000'000; bits += 12'345) {
    const auto shared = area(kLedgerLimit, kWindow) / Price(Rate{bits}).of(1);
    EXPECT_LE(static_cast<double>(shared + 1500) * 8, 1.008 * static_cast<double>(bits) + 8) << bits;
    EXPECT_GE(static_cast<double>(shared) * 8, 0.995 * static_cast<double>(bits)) << bits;
  }
}

TEST(OneCall, KnownIssueSeveralLatePacketsOrALongOnePassASmallCap) {
  for (const std::int64_t late : {2 * 1500, 9000}) {
    const Area shared = area(kLedgerLimit, kWindow) / Price(kLowestCap).of(1);
    const auto sum = static_cast<double>(shared + late);
    const double cap = static_cast<double>(kLowestCap.bits_per_second) / 8;
    EXPECT_LE(sum, cap + static_cast<double>(late));
    known_issue::fails("frozen-send-leaks", [&] { EXPECT_LE(sum, 1.01 * cap); });
  }
}

// Of 100,000 bytes, under the last of so many new ceilings.
std::uint64_t passed_under_new_ceiling(GroupId count) {
  const Rate cap{10'000'000'000};
  WorkerRig rig(1, /*never_holds=*/true, cap);
  rig.offer(100ms, 1ms, 1, 1000);
  const GroupId last = 2 + count;
  for (GroupId slot = 3; slot <= last; ++slot)
    rig.set_limits(slot, {.caps = {cap, cap}, .serial = slot, .parent = 1});
  rig.table.insert(Prefix::single(WorkerRig::member_of(1)), last);
  rig.passed_bytes = 0;
  rig.offer(100ms, 1ms, 1, 1000);
  return rig.passed_bytes;
}

TEST(NeverHolds, ANewCeilingPassesItsFirstPackets) { EXPECT_EQ(passed_under_new_ceiling(1), 100'000); }

TEST(NeverHolds, KnownIssueSoDoesTheLastOfAThousand) {
  const std::uint64_t passed = passed_under_new_ceiling(1000);
  EXPECT_GE(passed, 95'000);
  known_issue::fails("shadow-loses-packets", [&] { EXPECT_EQ(passed, 100'000); });
}

// The control thread passes a held packet at once, and the worker is late.
class LateWorker : public testing::Test {
 protected:
  LateWorker() {
    rig.grant(0);
    rig.idle(10ms);
    came_at = rig.now;
    rig.batch(0, {{WorkerRig::kOutside, WorkerRig::member_of(1), 100}});
    EXPECT_EQ(worker.held(), 1);
    rig.grant(WorkerRig::kEven);
  }

  Verdict release() {
    Decision decision;
    EXPECT_EQ(worker.release(rig.now, {&decision, 1}), 1);
    return decision.verdict;
  }

  WorkerRig rig{1, /*never_holds=*/false, Rate{10'000'000}};
  Worker& worker = rig.coordinator.worker(0);
  Instant came_at;
};

TEST_F(LateWorker, DropsAPacketWhoseHoldHasEnded) {
  rig.idle(301ms);
  EXPECT_EQ(release(), Verdict::kDrop);
}

TEST_F(LateWorker, MustSendAPacketByTheEndOfItsHold) {
  rig.idle(280ms);
  EXPECT_EQ(release(), Verdict::kForward);
  EXPECT_GT(worker.send_deadline([](Instant) { return true; }), rig.now);
  EXPECT_LT(worker.send_deadline([](Instant) { return true; }), came_at + 300ms);
}

// A packet in no group passes, and its worker stalls while the control thread goes on.
class StalledWorker : public testing::Test {
 protected:
  StalledWorker() {
    rig.coordinator.bulletin().uncapped_until.set(rig.now + 1s);
    const PacketHeader packet{WorkerRig::kOutside, WorkerRig::member_of(3), 1000};
    Decision decision;
    worker.admit(rig.now, {&packet, 1}, {&decision, 1});
    EXPECT_EQ(decision.verdict, Verdict::kForward);
    EXPECT_TRUE(may_send());
  }

  [[nodiscard]] bool may_send() const {
    return rig.now < worker.send_deadline([](Instant) { return true; });
  }

  WorkerRig rig{1, /*never_holds=*/true, Rate{10'000'000}};
  Worker& worker = rig.coordinator.worker(0);
};

TEST_F(StalledWorker, SendsNothingByATableThatIsTooOld) {
  rig.idle(3s);
  rig.coordinator.bulletin().uncapped_until.set(rig.now + 1s);
  EXPECT_FALSE(may_send());
}

TEST_F(StalledWorker, SendsNothingByATableFromBeforeItsClockStoodStill) {
  rig.policer.gates().set_ladder(rig.now, {});
  rig.idle(20ms);
  rig.coordinator.bulletin().uncapped_until.set(rig.now + 1s);
  EXPECT_FALSE(may_send());
}

}  // namespace
}  // namespace tidegate
