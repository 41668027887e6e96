// A server's workers, with a group whose slot only a large region has.
#include <gtest/gtest.h>

#include "node/worker_rig.h"

namespace tidegate {
namespace {

class LargeRegion : public testing::Test {
 protected:
  static constexpr GroupId kSlot = 1'200'000;
  static constexpr Rate kCap{10'000'000'000};

  LargeRegion() {
    rig.table.insert(Prefix::single(WorkerRig::member_of(kSlot)), kSlot);
    rig.set_limits(kSlot, {.caps = {kCap, kCap}, .serial = 9});
  }

  // Returns the bytes that pass at once.
  std::uint64_t send() { return rig.batch(0, {{WorkerRig::kOutside, WorkerRig::member_of(kSlot), 1000}}); }

  void pass_seconds(int seconds) {
    for (; seconds > 0; --seconds) {
      rig.control();
      rig.batch(0, {});
      rig.idle(1s);
      std::vector<Usage> usage;
      rig.coordinator.collect_usage(rig.now, usage);
      for (const Usage& entry : usage) billed += entry.limits.serial == 9 ? entry.forwarded_bytes : 0;
    }
  }

  bool has_gate(GroupId slot) {
    return rig.policer.gates().find(cap_id(slot, Direction::kIngress)) != nullptr;
  }

  WorkerRig rig{2, false, kCap};
  std::uint64_t billed = 0;
};

TEST_F(LargeRegion, ACapHasAGateOnlyWhileItHasTraffic) {
  for (int spell = 0; spell < 2; ++spell) {
    ASSERT_FALSE(has_gate(kSlot));
    send();
    for (int i = 0; i < 10; ++i) {
      pass_seconds(3);
      ASSERT_EQ(send(), 1000) << "it has a lane";
    }
    pass_seconds(20);
  }
  EXPECT_TRUE(has_gate(1));
  EXPECT_EQ(rig.passed_bytes, 22'000);
  EXPECT_EQ(billed, 22'000);
}

TEST_F(LargeRegion, UsageIsCollectedOnlyFromGatesInUseAndMissesNoDrop) {
  rig.set_limits(kSlot, {.caps = {kBlocked, kBlocked}, .serial = 9});
  pass_seconds(20);
  EXPECT_EQ(rig.policer.gates().find(WorkerRig::kIn)->collections_due, 0);
  EXPECT_FALSE(has_gate(kSlot));
  ASSERT_EQ(send(), 0);
  std::vector<Usage> usage;
  rig.coordinator.collect_usage(rig.now, usage);
  ASSERT_EQ(usage.size(), 1);
  EXPECT_EQ(usage[0].dropped_bytes[static_cast<std::size_t>(DropCause::kOverCap)], 1000);
}

}  // namespace
}  // namespace tidegate
