#include <gtest/gtest.h>

#include "node/worker_rig.h"

namespace tidegate {
namespace {

TEST(WorkersBacklog, IsNamedInItsAsksOnlyJustAfterABatchHasStalled) {
  WorkerRig rig(1, /*never_holds=*/false, Rate{10'000'000});
  rig.grant(0);
  rig.idle(10ms);
  const std::vector packets{PacketHeader{WorkerRig::kOutside, WorkerRig::member_of(1), 1000}};
  const auto next_ask_follows_a_stall = [&] {
    rig.batch(0, packets);
    rig.control();
    std::optional<bool> after_stall;
    std::ignore = rig.policer.tokens().ask(rig.now, 0, 1ms, 100,
                                           [&](const Ask& ask) { after_stall = ask.after_stall; });
    return after_stall;
  };
  EXPECT_EQ(next_ask_follows_a_stall(), false);

  Worker& worker = rig.coordinator.worker(0);
  Decision decision;
  worker.admit(rig.now, std::array{PacketHeader{WorkerRig::kOutside, WorkerRig::kOutside, 100}},
               {&decision, 1});
  rig.idle(50ms);
  worker.sent(rig.now);
  EXPECT_EQ(next_ask_follows_a_stall(), true);
  rig.offer(60ms, 1ms, 0, 0);
  EXPECT_EQ(next_ask_follows_a_stall(), false);
}

class WorkersGaps : public testing::Test {
 protected:
  WorkersGaps() {
    rig.grant(0);
    rig.idle(10ms);
  }

  bool next_ask_follows_a_stall() {
    rig.batch(0, packets);
    rig.control();
    bool after_stall = false;
    std::ignore = rig.policer.tokens().ask(rig.now, 0, 1ms, 100,
                                           [&](const Ask& ask) { after_stall = ask.after_stall; });
    return after_stall;
  }

  // Nobody answers the asks.
  Duration time_until_none_is_held() {
    const Instant start = rig.now;
    while (worker.held() > 0) rig.offer(1ms, 1ms, 0, 0);
    return rig.now - start;
  }

  WorkerRig rig{1, /*never_holds=*/false, Rate{10'000'000}};
  Worker& worker = rig.coordinator.worker(0);
  std::vector<PacketHeader> packets{{WorkerRig::kOutside, WorkerRig::member_of(1), 1000}};
};

TEST_F(WorkersGaps, NoticesAGapBetweenBatchesWhileItHoldsAPacket) {
  EXPECT_FALSE(next_ask_follows_a_stall());
  rig.idle(50ms);
  EXPECT_TRUE(next_ask_follows_a_stall());
}

TEST_F(WorkersGaps, MayHaveSleptIfItHeldNone) {
  rig.batch(0, {});
  rig.idle(50ms);
  EXPECT_FALSE(next_ask_follows_a_stall());
}

TEST_F(WorkersGaps, TakesTheGapOffTheHoldIfItNeverSleeps) {
  worker.promise_batches();
  rig.batch(0, {});
  rig.idle(50ms);
  EXPECT_TRUE(next_ask_follows_a_stall());
  EXPECT_LT(50ms + time_until_none_is_held(), 300ms);
}

}  // namespace
}  // namespace tidegate
