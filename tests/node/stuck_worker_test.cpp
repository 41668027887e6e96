// Nothing that a worker keeps may shut a cap's lane, or keep a flow out of it, for good.
#include <gtest/gtest.h>

#include <random>

#include "node/worker_rig.h"

namespace tidegate {
namespace {

constexpr Address kOutside = WorkerRig::kOutside;
constexpr Address kFirst = WorkerRig::member_of(1);
constexpr Address kSecond = WorkerRig::member_of(2);
constexpr Rate kTrueCap{400'000'000'000};

// Group 2 is over its egress cap, so its packets to group 1 are dropped, by workers that never see group 1
// again.
TEST(IdleCredit, PacketsThatAnotherCapRefusedLeaveTheBucketToOthers) {
  WorkerRig rig(8, /*never_holds=*/true, Rate{10'000'000});
  rig.batch(0, std::vector(100, PacketHeader{kSecond, kOutside, 64}));
  EXPECT_EQ(rig.batch(1, {{kSecond, kFirst, 1500}}), 0);
  EXPECT_EQ(rig.batch(2, {{kSecond, kFirst, 900}}), 0);
  rig.idle(2s);
  rig.grant(kWholeCap);
  EXPECT_GT(rig.offer(5s, 1ms, 1, 1500), 9e6) << "12 Mbps are offered to a slice of 10";
}

// The bucket holds 2,500 bytes.
TEST(IdleCredit, ARefusedPacketLeavesAThinLaneRoomForAFullOne) {
  WorkerRig rig(2, /*never_holds=*/true, Rate{10'000'000});
  rig.batch(0, std::vector(100, PacketHeader{kSecond, kOutside, 64}));
  EXPECT_EQ(rig.batch(1, {{kSecond, kFirst, 600}}), 0);
  rig.idle(2s);
  EXPECT_GT(rig.offer(5s, 1ms, 1, 2000), 1e6) << "the slice is 1.25 Mbps";
}

// Workers see packets of any size, with and without another cap, while the slice moves. Then only one has
// any.
TEST(IdleCredit, NoHistoryKeepsAWorkerFromTheWholeSlice) {
  for (std::uint64_t seed = 0; seed < 96; ++seed) {
    std::mt19937_64 random(seed);
    const Rate cap = std::array{Rate{10'000'000}, Rate{1'000'000'000}, Rate{20'000'000'000}}.at(seed % 3);
    const std::size_t workers = 2 + random() % 7;
    WorkerRig rig(workers, /*never_holds=*/true, cap);
    for (int step = 0; step < 200; ++step) {
      if (random() % 16 == 0) rig.grant(kWholeCap >> (random() % 8));
      std::vector packets(random() % 2 * 100, PacketHeader{kSecond, kOutside, 64U << (random() % 8)});
      for (std::uint64_t count = 1 + random() % 3; count > 0; --count) {
        const auto length = static_cast<std::uint32_t>(20 + random() % (64U << (random() % 8)));
        packets.push_back({random() % 4 == 0 ? kOutside : kSecond, kFirst, length});
      }
      rig.batch(random() % workers, packets);
      rig.idle(1ms * (random() % 3));
    }
    for (int round = 0; round < 500; ++round, rig.idle(1ms)) {
      for (std::size_t worker = 0; worker < workers; ++worker) rig.batch(worker, {});
    }
    rig.grant(kWholeCap);
    const std::uint32_t length = seed % 3 == 0 ? 1500 : 9000;
    const std::size_t count = 1 + cap.bits_per_second / 7000 / length;
    rig.offer(500ms, 1ms, count, length);
    EXPECT_GT(rig.offer(1s, 1ms, count, length), 0.9 * static_cast<double>(cap.bits_per_second))
        << "seed " << seed;
  }
}

class LastBytes : public testing::TestWithParam<bool> {};

// At 50 Gbps four bytes cost under a nanosecond.
TEST_P(LastBytes, DoNotTieAWorkerToABucketThatHasClosed) {
  WorkerRig rig(1, /*never_holds=*/GetParam(), kTrueCap);
  // A quiet default slice is drawn 65,536 bytes at a time, and this batch leaves 4 of them.
  ASSERT_EQ(rig.batch(0, std::vector(43, PacketHeader{kOutside, kFirst, 1524})), 65'532);
  rig.grant(0);
  rig.idle(10s);
  rig.grant(WorkerRig::kEven);
  rig.idle(2s);
  std::ignore = rig.offer(2s, 100us, 400, 1500);
  EXPECT_GT(rig.offer(1s, 100us, 400, 1500), 0.9 * 48e9) << "48 Gbps are offered to a slice of 100";
}

INSTANTIATE_TEST_SUITE_P(NeverHolds, LastBytes, testing::Bool());

// The packets in a batch, and the room of its one release.
class Waiters : public testing::TestWithParam<std::pair<std::size_t, std::size_t>> {};

TEST_P(Waiters, GetBackToTheirLaneInOrder) {
  WorkerRig rig(1, /*never_holds=*/false, kTrueCap);
  const auto [count, room] = GetParam();
  rig.release_room = room;
  rig.grant(0);
  std::ignore = rig.offer(2ms, 200us, count, 1500);  // The traffic comes just before its slice.
  rig.grant(WorkerRig::kEven);
  std::ignore = rig.offer(1s, 200us, count, 1500);
  const double offered = 8 * 1500 * static_cast<double>(count) / 200e-6;
  EXPECT_GT(rig.offer(1s, 200us, count, 1500), 0.99 * offered) << "the slice is 100 Gbps";
  EXPECT_EQ(rig.coordinator.worker(0).held(), 0);
  EXPECT_EQ(rig.overtaken, 0);
}

INSTANTIATE_TEST_SUITE_P(Rooms, Waiters,
                         testing::Values(std::pair(200, 256), std::pair(300, 256), std::pair(600, 256),
                                         std::pair(1000, kMaxHeldPackets)));

TEST(TableVersion, DiffersBetweenServersThatHaveSeenAsManyChanges) {
  const auto version = [](std::uint64_t seed) {
    const Instant now{100s};
    const AddressTable table;
    Policer policer;
    WorkerCoordinator coordinator(now, policer, table, {.seed = seed});
    coordinator.follow_table(now);
    return coordinator.worker(0).table_version();
  };
  EXPECT_NE(version(0x1234'5678'9abc'def0), version(0x0fed'cba9'8765'4321));
  EXPECT_NE(version(UINT64_MAX), 0);
}

}  // namespace
}  // namespace tidegate
