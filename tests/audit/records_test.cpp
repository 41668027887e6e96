// Records that are odd or large.

#include <gmock/gmock.h>

#include <ctime>

#include "audit/planted_run.h"

namespace tidegate::audit {
namespace {

TEST(Records, AStopThatEndsAfterAnotherProcessTookTheSeatLeavesThatOneRunning) {
  PlantedRun run;
  run.add_busy_group(Mode::kStrict, {0});
  run.fault(1s, "kill", "a0");
  run.fault(2s, "stop", "a1");
  run.history.faults.back().in_force = 2200ms;
  run.fault(2100ms, "kill", "a1");
  run.fault(2100ms, "start", "a1");
  const Report report = run.limit([](Duration) { return 20; });
  EXPECT_THAT(broken(report), testing::IsEmpty());
  EXPECT_TRUE(report.floor.has_value());
}

TEST(Records, ARunWhoseTimesWouldWrapIsRefused) {
  PlantedRun run;
  run.scenario.duration = 73min;
  EXPECT_DEATH(std::ignore = audit(run.scenario, run.history, run.packets), "times fit");
}

// Work that grew with reads, changes and members multiplied took minutes. It needs under a second.
TEST(Records, EachOfManyChangesOfMembersIsReadBack) {
  PlantedRun run;
  std::vector<std::vector<Prefix>> members(100);
  for (std::vector<Prefix>& own : members)
    own = run.scenario.groups[run.script.add_neighbour(mbps(20))].members;
  for (std::uint32_t i = 0; i < 1400; ++i) {
    scenario::Change change{.action = scenario::ChangeAction::kAddMember, .group = i % 100};
    for (std::uint32_t j = 0; j < 15; ++j)
      change.members.push_back(Prefix::single(Address::ipv4(0x0a000000 + i * 15 + j)));
    std::ranges::copy(change.members, std::back_inserter(members[change.group]));
    run.change(i * 8ms, change);
    run.history.reads.push_back({i * 8ms + 11ms, i * 8ms + 12ms, change.group,
                                 run.scenario.groups[change.group].limits, members[change.group]});
  }
  run.history.reads.back().members.pop_back();
  const std::clock_t begun = std::clock();
  EXPECT_EQ(run.limit([](Duration) { return 20; }).lost_changes, 1);
  EXPECT_LT(std::clock() - begun, 30 * CLOCKS_PER_SEC);
}

// They took 14 to 20 times as long while every packet was compared with every change.
TEST(Records, ManyChangesOfOneCapOrOneAddressCostLittleMoreThanFew) {
  for (const bool moves : {false, true}) {
    const auto cpu_seconds = [&](int changes) {
      PlantedRun run;
      run.scenario.duration = 600s;
      const std::uint32_t group = run.script.add_group("acme", mbps(1));
      const std::uint32_t other = run.script.add_group("other", mbps(1));
      run.script.offer(group, {.end = 600s, .rate = mbps(2), .bytes = 500, .servers = {0}});
      for (int i = 0; i < changes; ++i) {
        const Duration at = i * Duration{500s} / changes;
        if (!moves) run.cap_change(at, group, mbps(i % 2 == 0 ? 1 : 4));
        if (!moves) continue;
        run.change(at, {.action = scenario::ChangeAction::kMoveMember,
                        .group = i % 2 == 0 ? other : group,
                        .members = {run.script.member(group, 0)}});
      }
      const std::clock_t begun = std::clock();
      std::ignore = run.limit([](Duration) { return 1; });
      return static_cast<double>(std::clock() - begun);
    };
    EXPECT_LT(cpu_seconds(1000), 8 * cpu_seconds(10)) << moves;
  }
}

}  // namespace
}  // namespace tidegate::audit
