// A server's usage is what has left it.
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "node/worker_rig.h"

namespace tidegate {
namespace {

constexpr Address kOutside = WorkerRig::kOutside;
constexpr Address kFirst = WorkerRig::member_of(1);
constexpr Address kSecond = WorkerRig::member_of(2);
constexpr Rate kCap{10'000'000'000};

// The ingress of the group with this serial, since the last call.
Usage ingress_of(WorkerRig& rig, std::uint64_t serial = 1) {
  std::vector<Usage> usage;
  rig.coordinator.collect_usage(rig.now, usage);
  Usage sum;
  for (const Usage& entry : usage) {
    if (entry.limits.serial != serial || direction_of(entry.cap) != Direction::kIngress) continue;
    sum.offered_bytes += entry.offered_bytes;
    sum.forwarded_bytes += entry.forwarded_bytes;
    sum.unsent_bytes += entry.unsent_bytes;
    sum.refused_elsewhere_bytes += entry.refused_elsewhere_bytes;
    sum.other_group = std::max(sum.other_group, entry.other_group);
    for (std::size_t cause = 0; cause < kDropCauses; ++cause)
      sum.dropped_bytes[cause] += entry.dropped_bytes[cause];
  }
  return sum;
}

// How much memory this thread has touched for the first time. A page that is read and then written counts
// twice.
std::int64_t touched_bytes() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt * getpagesize();
}

// Held packets wait while usage is collected, and that takes as long as the memory that it goes through.
TEST(CollectingUsage, TouchesLittleMemoryForIdleCaps) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer touches several times as much";
#endif
  constexpr GroupId kGroups = 50'000;
  WorkerRig rig(1, /*never_holds=*/false, kCap);
  for (GroupId slot = 3; slot <= kGroups; ++slot)
    rig.set_limits(slot, {.caps = {kCap, kCap}, .serial = slot});
  std::ignore = ingress_of(rig);
  for (GroupId slot = 40; slot <= kGroups; slot += 40) {
    rig.table.insert(Prefix::single(WorkerRig::member_of(slot)), slot);
    std::ignore = rig.offer(1ms, 1ms, 1, 1000, WorkerRig::member_of(slot));
  }
  const std::int64_t before = touched_bytes();
  EXPECT_GT(ingress_of(rig).forwarded_bytes, 1'000'000);
  EXPECT_LT((touched_bytes() - before) / kGroups, 192);
}

class Billing : public testing::TestWithParam<GroupLimits> {};

TEST_P(Billing, IsOfAllThatPasses) {
  WorkerRig rig(1, /*never_holds=*/false, kCap);
  rig.set_limits(1, GetParam());
  std::ignore = rig.offer(100ms, 1ms, 3, 1000);
  std::ignore = rig.offer(1s, 1ms, 0, 0);
  EXPECT_EQ(rig.passed_bytes, 300'000);
  EXPECT_EQ(ingress_of(rig).forwarded_bytes, 300'000);
}

TEST_P(Billing, LeavesOutWhatTheSendersCapDropped) {
  WorkerRig rig(1, /*never_holds=*/false, Rate{10'000'000});
  rig.set_limits(1, GetParam());
  std::ignore = rig.offer(1s, 1ms, 1, 1000, kSecond);
  std::ignore = rig.offer(1s, 1ms, 0, 0);
  EXPECT_GT(rig.passed_bytes, 100'000);
  EXPECT_LT(rig.passed_bytes, 500'000);
  EXPECT_EQ(ingress_of(rig).forwarded_bytes, rig.passed_bytes);
}

TEST_P(Billing, NamesTheSenderWhoseCapDroppedTheRest) {
  for (const bool never_holds : {false, true}) {
    WorkerRig rig(1, never_holds, Rate{10'000'000});
    rig.set_limits(1, GetParam());
    rig.idle(1s);
    std::ignore = rig.offer(1s, 1ms, 1, 1000, kSecond);
    std::ignore = rig.offer(1s, 1ms, 0, 0);
    const Usage usage = ingress_of(rig);
    EXPECT_EQ(usage.refused_elsewhere_bytes, 1'000'000 - rig.passed_bytes);
    EXPECT_EQ(usage.other_group, 2);
  }
}

TEST_P(Billing, WaitsForTheBatchAndLeavesOutWhatItDidNotSend) {
  WorkerRig rig(1, /*never_holds=*/false, kCap);
  rig.set_limits(1, GetParam());
  Worker& worker = rig.coordinator.worker(0);
  const std::array<PacketHeader, 3> packets = {
      {{kOutside, kSecond, 700}, {kOutside, kFirst, 700}, {kOutside, kFirst, 100}}};
  std::array<Decision, 3> decisions;
  worker.admit(rig.now, packets, decisions);
  EXPECT_EQ(ingress_of(rig).forwarded_bytes, 0);
  worker.count_unsent(packets[1]);
  worker.sent(rig.now);
  const Usage usage = ingress_of(rig);
  EXPECT_EQ(usage.forwarded_bytes, 100);
  EXPECT_EQ(usage.unsent_bytes, 700);
  EXPECT_EQ(usage.offered_bytes, 800);
}

INSTANTIATE_TEST_SUITE_P(CappedUnlimitedAndShadow, Billing,
                         testing::Values(GroupLimits{.caps = {kCap, kCap}, .serial = 1},
                                         GroupLimits{.caps = {kUnlimited, kCap}, .serial = 1},
                                         GroupLimits{.caps = {kCap, kCap}, .shadow = true, .serial = 1}));

TEST(Bills, LoseNothingAsAGroupChangesItsKind) {
  WorkerRig rig(1, /*never_holds=*/false, Rate{10'000'000});
  for (int change = 0; change < 12; ++change) {
    const Rate cap = change % 3 == 2 ? kUnlimited : Rate{10'000'000};
    rig.set_limits(1, {.caps = {cap, cap}, .shadow = change % 2 == 0, .serial = 1});
    std::ignore = rig.offer(100ms, 1ms, 1, 1000);
  }
  std::ignore = rig.offer(1s, 1ms, 0, 0);
  EXPECT_EQ(ingress_of(rig).forwarded_bytes, rig.passed_bytes);
}

TEST(Bills, OfAnUnlimitedGroupIncludeItsCeilingsThoughItsSlotPassesToAnother) {
  WorkerRig rig(1, /*never_holds=*/false, kCap);
  rig.set_limits(2, {.caps = {kUnlimited, kUnlimited}, .serial = 2});
  rig.set_limits(1, {.caps = {kCap, kCap}, .serial = 3, .parent = 2});
  std::ignore = rig.offer(10ms, 1ms, 1, 1000);
  rig.set_limits(2, {.caps = {kCap, kCap}, .serial = 4});
  rig.set_limits(1, {});
  EXPECT_EQ(ingress_of(rig, 2).forwarded_bytes, 10'000);
}

TEST(Bills, ShowUnlimitedTrafficThatStopsForWantOfALease) {
  WorkerRig rig(1, /*never_holds=*/false, kCap);
  rig.set_limits(1, {.caps = {kUnlimited, kCap}, .serial = 1});
  rig.coordinator.bulletin().uncapped_until.set(rig.now);
  EXPECT_EQ(rig.batch(0, {{kOutside, kFirst, 1000}}), 0);
  EXPECT_EQ(ingress_of(rig).dropped_bytes[static_cast<std::size_t>(DropCause::kNoLease)], 1000);
}

// The monitor adds a ceiling's drops to its group's.
TEST(Bills, ShowThatLossOnceBehindACeilingOnTheOtherDirection) {
  WorkerRig rig(1, /*never_holds=*/false, kCap);
  rig.set_limits(2, {.caps = {kUnlimited, kCap}, .serial = 2});
  rig.set_limits(1, {.caps = {kUnlimited, kCap}, .serial = 3, .parent = 2});
  rig.coordinator.bulletin().uncapped_until.set(rig.now);
  EXPECT_EQ(rig.batch(0, {{kOutside, kFirst, 1000}}), 0);
  std::vector<Usage> usage;
  rig.coordinator.collect_usage(rig.now, usage);
  ASSERT_EQ(usage.size(), 1);
  EXPECT_EQ(usage[0].dropped_bytes[static_cast<std::size_t>(DropCause::kNoLease)], 1000);
}

}  // namespace
}  // namespace tidegate
