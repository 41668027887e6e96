#include <gmock/gmock.h>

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
  const auto step = [&] {
    a(0).allocator->submit(now, import.next_command(),
                           [&](Instant, const auto& result) { import.on_result(*result); });
    run(1s);
    const FleetServer seen = a(0).allocator->status(now).servers.at(0);
    EXPECT_EQ(seen.recorded_version, s(0).server->status(now).applied_version);
  };
  step();  // It begins,
  step();  // and stages its rows.
  EXPECT_EQ(s(0).server->status(now).applied_version, version + 2);
  EXPECT_EQ(s(0).records["policy"], record);

  while (!import.done()) step();
  EXPECT_THAT(s(0).records["policy"],
              testing::StartsWith(fmt::format("0 {} ", s(0).server->status(now).applied_version)));
}

}  // namespace
}  // namespace tidegate::test
