// Many workers with traffic in many groups give the one control thread more to do than it can.
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "node/worker_rig.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

constexpr std::size_t kWorkers = 16;
constexpr Rate kCap{80'000'000};  // A default slice is 10 Mbps, so its lane is slow.

class ManyWorkers : public testing::Test {
 protected:
  void add_groups(GroupId count) {
    groups = count;
    for (GroupId slot = 3; slot <= groups; ++slot) {
      rig.table.insert(Prefix::single(WorkerRig::member_of(slot)), slot);
      rig.set_limits(slot, {.caps = {kCap, kCap}, .serial = slot});
    }
    rig.idle(2s);
  }

  // In each round, every worker gets a small packet for every group. The control thread has no turn.
  void offer_to_all(int rounds) {
    std::vector<PacketHeader> packets;
    for (GroupId slot = 1; slot <= groups; ++slot)
      packets.push_back({WorkerRig::kOutside, WorkerRig::member_of(slot), kSmall});
    for (int round = 0; round < rounds; ++round, rig.now += 2ms) {
      for (std::size_t worker = 0; worker < kWorkers; ++worker) rig.batch(worker, packets);
    }
  }

  [[nodiscard]] double packets_heard_of() {
    double bytes = 0;
    for (GroupId slot = 1; slot <= groups; ++slot) {
      const auto& parts = rig.policer.gates().find(cap_id(slot, Direction::kIngress))->offered.parts;
      bytes += std::reduce(parts.begin(), parts.end());
    }
    return bytes / kSmall;
  }

  static constexpr std::uint32_t kSmall = 64;
  WorkerRig rig{kWorkers, /*never_holds=*/false, kCap};
  GroupId groups = 0;
};

TEST_F(ManyWorkers, OneTurnReadsFewReportsOfCapsWithRoom) {
  add_groups(100);
  offer_to_all(100);
  rig.control();
  EXPECT_GT(packets_heard_of(), 2048);
  EXPECT_LE(packets_heard_of(), 4096);
}

TEST_F(ManyWorkers, ReportsThatTheOwnerPlansByHaveMoreRoomAndLoseNothing) {
  add_groups(100);
  for (GroupId slot = 1; slot <= groups; ++slot) {
    std::ignore = rig.policer.gates().grant(rig.now, cap_id(slot, Direction::kIngress), WorkerRig::kEven / 2,
                                            rig.now, /*is_default=*/false);
  }
  offer_to_all(100);
  rig.control();
  EXPECT_EQ(packets_heard_of(), 65'536);
  offer_to_all(1);
  rig.control();
  EXPECT_EQ(packets_heard_of(), 101 * kWorkers * groups);
}

// It cannot tell these trains from reports that have waited.
TEST_F(ManyWorkers, AControlThreadThatIsBehindClosesNoLaneForItsLumps) {
  add_groups(1000);
  GateTable& gates = rig.policer.gates();
  for (GroupId slot = 2; slot <= groups; ++slot)
    std::ignore = gates.grant(rig.now, cap_id(slot, Direction::kIngress), 0, rig.now, /*is_default=*/false);
  rig.grant(WorkerRig::kEven / 2);
  const auto has_lane_after_trains = [&](Duration span) {
    rig.offer(span, 100ms, 20, 1500);
    return gates.find(WorkerRig::kIn)->allowance.is_lent();
  };
  offer_to_all(1);
  EXPECT_TRUE(has_lane_after_trains(2s));
  EXPECT_FALSE(has_lane_after_trains(3s));
}

TEST_F(ManyWorkers, RequestsThatAreTooOldToPassAreClearedInFewTurns) {
  add_groups(1000);
  rig.policer.gates().set_default_slice(rig.now, 0, 0, rig.now);
  offer_to_all(2);
  ASSERT_EQ(rig.coordinator.worker(0).held(), 2 * groups);
  rig.now += 300ms;
  rig.idle(5ms);
  rig.batch(0, {});
  EXPECT_EQ(rig.coordinator.worker(0).held(), 0U);
}

TEST_F(ManyWorkers, KnownIssueTrafficPassesAsSoonAsItsLanesAreBack) {
  add_groups(1000);
  rig.policer.gates().set_default_slice(rig.now, 0, 0, rig.now);
  offer_to_all(16);
  rig.policer.gates().set_default_slice(rig.now, 0, WorkerRig::kEven / 2, rig.now);
  rig.idle(100ms);
  for (std::size_t worker = 0; worker < kWorkers; ++worker) rig.batch(worker, {});
  rig.passed_bytes = 0;
  offer_to_all(1);
  known_issue::fails("many-workers", [&] { EXPECT_GE(rig.passed_bytes, kWorkers * groups * kSmall); });
}

// Each visit reads every worker's counters.
TEST(CapMarks, ABlockThatManyThreadsHaveMarkedIsVisitedOnce) {
  const std::array<CapMarks, 3> marks;
  std::vector<const CapMarks*> threads;
  for (const CapMarks& thread : marks) {
    thread.mark(20);
    threads.push_back(&thread);
  }
  marks.back().mark(50);
  std::vector<CapId> firsts;
  for (int call = 0; call < 2; ++call)
    CapMarks::take(threads, 2, 100, [&](CapId first, CapId) { firsts.push_back(first); });
  EXPECT_EQ(firsts, (std::vector<CapId>{16, 48}));
}

TEST(HeldLines, ShortTurnsReachEveryLineWhileSomeEnd) {
  HeldLines held;
  for (GroupId slot = 1; slot <= 100; ++slot) held.wait(held.add({}, {kNoGroup, slot}, {kNoGroup, slot}));
  std::set<GroupId> seen;
  for (int turn = 0; turn < 10; ++turn) {
    const auto lines = held.begin_turn(10);
    EXPECT_EQ(lines.size(), 10U);
    for (HeldLines::Line* const line : lines) {
      seen.insert(line->destination);
      if (line->destination % 2 != 0) continue;
      const Ticket ticket = line->first_waiting;
      held.stop_waiting(*line);
      held.remove(ticket);
    }
    held.end_turn();
  }
  EXPECT_EQ(seen.size(), 100U);
  EXPECT_EQ(held.with_waiters().size(), 50U);
}

}  // namespace
}  // namespace tidegate
