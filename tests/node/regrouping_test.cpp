// What becomes of a worker's packets when their address changes group or ceiling, or loses its cap.
#include <gmock/gmock.h>

#include <numeric>

#include "node/small_region.h"
#include "node/worker_rig.h"

namespace tidegate {
namespace {

constexpr Rate kCap{80'000'000};
constexpr Prefix kMember = Prefix::single(WorkerRig::member_of(1));
constexpr std::uint32_t kLength = 1000;
constexpr PacketHeader kPacket{WorkerRig::kOutside, WorkerRig::member_of(1), kLength};
constexpr GroupLimits kShadow{.caps = {kCap, kCap}, .shadow = true, .serial = 1};
constexpr GroupLimits kShadowCeiling{.caps = {kCap, kCap}, .shadow = true, .serial = 3, .parent = 1};

// Far more than the slice has room for.
constexpr std::size_t kBurst = 2'000;

struct Books {
  std::uint64_t offered = 0;
  std::uint64_t forwarded = 0;
  std::uint64_t dropped = 0;
  std::uint64_t would_drop = 0;
};

Books books_of(WorkerRig& rig) {
  std::vector<Usage> usage;
  rig.coordinator.collect_usage(rig.now, usage);
  Books books;
  for (const Usage& entry : usage) {
    (entry.limits.shadow ? books.would_drop : books.dropped) +=
        std::reduce(entry.dropped_bytes.begin(), entry.dropped_bytes.end());
    if (entry.limits.parent != kNoGroup) continue;
    books.offered += entry.offered_bytes;
    books.forwarded += entry.forwarded_bytes;
  }
  return books;
}

// A heavy change is written by another thread, and the coordinator hears of it only at the end.
TEST(Regrouping, NoHeldPacketFollowsThoseThatWentByTheNewGroup) {
  for (const bool announced : {false, true}) {
    WorkerRig rig(1, false, kCap);
    rig.set_limits(2, {.caps = {kUnlimited, kUnlimited}, .serial = 2});
    rig.offer(20ms, 1ms, 20, kLength);
    rig.now += 5ms;
    rig.control();
    ASSERT_GT(rig.coordinator.worker(0).held(), 0);
    rig.table.insert(kMember, 2);
    if (announced) rig.coordinator.follow_table(rig.now);
    rig.release_room = 0;
    EXPECT_EQ(rig.batch(0, {kPacket}), kLength);
    rig.release_room = kMaxHeldPackets;
    rig.offer(1s, 1ms, 0, kLength);

    EXPECT_EQ(rig.overtaken, 0) << announced;
    const Books books = books_of(rig);
    EXPECT_EQ(books.offered, 401 * kLength);
    EXPECT_EQ(books.forwarded, rig.passed_bytes);
  }
}

// A look-up as they leave finds them in the group that held them.
TEST(Regrouping, NorIfTheAddressHasMovedBackSince) {
  WorkerRig rig(1, false, kCap);
  rig.set_limits(2, {.caps = {kUnlimited, kUnlimited}, .serial = 2});
  rig.offer(20ms, 1ms, 20, kLength);
  rig.batch(0, {});
  ASSERT_GT(rig.coordinator.worker(0).held(), 0);
  rig.table.insert(kMember, 2);
  rig.coordinator.follow_table(rig.now);
  EXPECT_EQ(rig.batch(0, {kPacket}), kLength);
  rig.table.insert(kMember, 1);
  rig.coordinator.follow_table(rig.now);
  rig.offer(1s, 1ms, 0, kLength);
  EXPECT_EQ(rig.overtaken, 0);
}

TEST(Regrouping, AnUnsentPacketComesOffNoOtherCustomersBill) {
  for (const GroupId new_group : {2, 3}) {
    WorkerRig rig(1, false, kUnlimited);
    for (const GroupId group : {1, 2, 3})
      rig.set_limits(group, {.caps = {kUnlimited, kUnlimited}, .serial = group});
    Worker& worker = rig.coordinator.worker(0);
    const std::array packets{PacketHeader{WorkerRig::kOutside, WorkerRig::member_of(2), kLength}, kPacket};
    std::array<Decision, 2> decisions;
    worker.admit(rig.now, packets, decisions);
    rig.table.insert(kMember, new_group);
    worker.count_unsent(kPacket);
    worker.sent(rig.now);
    std::vector<Usage> usage;
    rig.coordinator.collect_usage(rig.now, usage);
    ASSERT_EQ(usage.size(), 2);
    for (const Usage& entry : usage) EXPECT_EQ(entry.forwarded_bytes, entry.limits.serial == 2 ? kLength : 0);
  }
}

TEST(Regrouping, NoHeldPacketFollowsThoseThatAnOverrideHasPassed) {
  std::uint64_t least_passed = 0;
  for (const bool overridden : {false, true}) {
    WorkerRig rig(1, false, kCap);
    rig.offer(20ms, 1ms, 20, kLength);
    rig.now += 5ms;
    rig.control();
    const std::size_t held = rig.coordinator.worker(0).held();
    if (overridden) rig.coordinator.bulletin().open_until = rig.now + 1ms;
    rig.release_room = 0;
    EXPECT_EQ(rig.batch(0, {kPacket}), overridden ? kLength : 0);
    rig.release_room = kMaxHeldPackets;
    rig.now += 1ms;
    rig.offer(1s, 1ms, 20, kLength);
    rig.offer(1s, 1ms, 0, kLength);

    EXPECT_EQ(rig.overtaken, 0);
    EXPECT_GE(rig.passed_bytes, least_passed) << "only the packets that were held may be lost";
    least_passed = rig.passed_bytes - held * kLength;
    const Books books = books_of(rig);
    EXPECT_EQ(books.offered, 20'401 * kLength);
    EXPECT_EQ(books.forwarded, rig.passed_bytes);
  }
}

TEST(Regrouping, APacketThatIsDroppedOnItsWayToTheControlThreadIsCounted) {
  WorkerRig rig(1, false, kCap);
  rig.batch(0, std::vector(kBurst, kPacket));
  rig.table.insert(kMember, 2);
  rig.coordinator.follow_table(rig.now);
  rig.offer(1s, 1ms, 0, kLength);
  EXPECT_EQ(books_of(rig).offered, kBurst * kLength);
}

TEST(Regrouping, AShadowGroupLosesNothingAsACeilingComesAndGoes) {
  WorkerRig rig(1, false, kCap);
  rig.set_limits(1, kShadow);
  rig.batch(0, std::vector(kBurst, kPacket));
  rig.set_limits(3, kShadowCeiling);
  rig.table.insert_ceiling(kMember, 3, 1);
  rig.coordinator.follow_table(rig.now);
  rig.offer(20ms, 1ms, 100, kLength);
  rig.table.erase_ceiling(kMember);
  rig.set_limits(3, {});
  rig.coordinator.follow_table(rig.now);
  rig.offer(1s, 1ms, 0, kLength);

  EXPECT_EQ(rig.passed_bytes, 2 * kBurst * kLength);
  EXPECT_EQ(rig.overtaken, 0);
  const Books books = books_of(rig);
  EXPECT_EQ(books.forwarded, rig.passed_bytes);
  EXPECT_EQ(books.dropped, 0);
  EXPECT_GT(books.would_drop, kBurst * kLength / 2);
}

TEST(Regrouping, AShadowGroupLosesNothingWhileTheControlThreadIsAway) {
  WorkerRig rig(1, false, kCap);
  rig.set_limits(1, kShadow);
  const std::size_t count = 2 * std::size_t{kMaxHeldPackets};
  EXPECT_EQ(rig.batch(0, std::vector(count, kPacket)), count * kLength);
  rig.idle(1s);
  EXPECT_GT(books_of(rig).would_drop, count * kLength / 100 * 99);
}

TEST(Regrouping, AFlowThatIsPutInShadowStopsWaiting) {
  WorkerRig rig(1, false, kCap);
  rig.offer(20ms, 1ms, 100, kLength);
  rig.set_limits(1, kShadow);
  rig.offer(20ms, 1ms, 100, kLength);
  EXPECT_EQ(rig.coordinator.worker(0).held(), 0);
  EXPECT_EQ(rig.overtaken, 0);
}

TEST(Regrouping, APacketThatWasLookedUpJustBeforeItsCeilingWentIsPolicedAsItWouldHaveBeen) {
  const GroupLimits unlimited{.caps = {kUnlimited, kUnlimited}, .serial = 3, .parent = 1};
  const GroupLimits enforced{.caps = {kCap, kCap}, .serial = 1};
  for (const bool shadow : {true, false}) {
    WorkerRig rig(1, true, kCap);
    rig.set_limits(1, shadow ? kShadow : enforced);
    rig.set_limits(3, shadow ? kShadowCeiling : unlimited);
    rig.idle(100ms);
    rig.set_limits(3, {});
    const std::vector charges(kBurst, Charge{kNoGroup, 3, kLength});
    std::vector<Decision> decisions(kBurst);
    rig.coordinator.worker(0).admit(rig.now, std::vector(kBurst, kPacket), charges, decisions);
    EXPECT_TRUE(passes(decisions.front().verdict));
    EXPECT_EQ(passes(decisions.back().verdict), shadow);
  }
}

TEST(Regrouping, AClosedCeilingPaysItsGroupBeforeTheTablesVersionShowsTheChange) {
  WorkerRig rig(1, true, kCap);
  Worker& worker = rig.coordinator.worker(0);
  rig.set_limits(3, {.caps = {kUnlimited, kUnlimited}, .serial = 3, .parent = 1});
  rig.idle(100ms);
  rig.batch(0, {kPacket});  // The worker notes the version, and so does not look the next batch up again.
  rig.set_limits(3, {});
  const std::vector charges(kBurst, Charge{kNoGroup, 3, kLength});
  std::vector<Decision> decisions(kBurst);
  worker.admit(rig.now, std::vector(kBurst, kPacket), charges, decisions);
  EXPECT_TRUE(passes(decisions.front().verdict));
  EXPECT_FALSE(passes(decisions.back().verdict));
}

using HeavyRegrouping = test::SmallRegion;

// A data plane that went on by its cached look-ups would lose every packet that is held meanwhile.
TEST_F(HeavyRegrouping, OutdatesCachedChargesWhileItIsWritten) {
  found();
  bool stalls = false;
  std::vector<std::function<void()>> jobs;
  const Offload offload = [&](const std::function<void()>& job) { stalls ? jobs.push_back(job) : job(); };
  kill({servers[0]});
  ServerNode& server = s(0).server.emplace(
      now,
      ServerOptions{.id = servers[0], .seeds = all, .seed = 7, .offload_urgently = offload, .disk = s(0)},
      s(0));
  run(2s);
  stalls = true;
  ASSERT_TRUE(save(test::put_scattered("acme", 20'000, 1)).ok());
  run(100ms);
  ASSERT_EQ(jobs.size(), 1);
  std::exchange(jobs, {}).front()();  // It parses the change. The next job would write it.
  run(10ms);
  ASSERT_EQ(jobs.size(), 1);

  const std::uint32_t version = server.worker(0).table_version();
  run(2ms);
  EXPECT_NE(server.worker(0).table_version(), version);
  kill({servers[0]});
}

}  // namespace
}  // namespace tidegate
