#include "node/small_region.h"

namespace tidegate::test {
namespace {

using IdleStage = SmallRegion;

TEST_F(IdleStage, IsDiscardedByWhicheverReplicaLeadsTwoMinutesLater) {
  found();
  wire::Command stamp;
  stamp.set_rules(kPresentRules);
  const Import import(many_rows(1, 1, 0x64400000), ImportMode::kReplace, stamp);
  a(0).allocator->submit(now, import.next_command(), [](Instant, const auto&) {});
  run(1s);
  const int leader = a(0).allocator->replica().leader().value().index;
  kill({allocators.at(leader)});
  const ConfigMachine& config = a((leader + 1) % 3).allocator->config();

  run(StageWatch::kLongestIdle - 2s);
  EXPECT_NE(config.stage_progress().stage, 0);
  run(2s);
  EXPECT_EQ(config.stage_progress().stage, 0);
}

}  // namespace
}  // namespace tidegate::test
