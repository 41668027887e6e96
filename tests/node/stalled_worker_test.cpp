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
    std::ignore =
        rig.policer.tokens().ask(rig.now, 1ms, 100, [&](const Ask& ask) { after_stall = ask.after_stall; });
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
  rig.idle(60ms);
  EXPECT_EQ(next_ask_follows_a_stall(), false);
}

}  // namespace
}  // namespace tidegate
