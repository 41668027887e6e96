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

using StagedImport = SmallRegion;

TEST_F(StagedImport, IsWrittenToTheServersDisksOnlyOnceItIsInForce) {
  found();
  run(1s);
  const std::string record = s(0).records["policy"];
  const std::uint64_t version = s(0).server->status(now).applied_version;
  wire::Command stamp;
  stamp.set_rules(kPresentRules);
  Import import(many_rows(1, 1, 0x64400000), ImportMode::kReplace, stamp);
  while (a(0).allocator->config().find("g0") == nullptr) {
    EXPECT_EQ(s(0).records["policy"], record);
    a(0).allocator->submit(now, import.next_command(),
                           [&](Instant, const auto& result) { import.on_result(*result); });
    run(1s);
    const FleetServer seen = a(0).allocator->status(now).servers.at(0);
    EXPECT_EQ(seen.recorded_version, s(0).server->status(now).applied_version);
  }
  EXPECT_GT(s(0).server->status(now).applied_version, version + 1);
  EXPECT_NE(s(0).records["policy"], record);
}

}  // namespace
}  // namespace tidegate::test
