#include "sim/story.h"

namespace tidegate::sim {
namespace {

// Twelve servers in three zones. Zone a dies with its allocator, and then one more allocator does.
double part_passed_after_a_zone_and_an_allocator(bool tolerates_zone) {
  Story story(8s);
  story.plan.scenario.servers = 12;
  story.plan.scenario.zones = 3;
  story.plan.scenario.tolerates_zone = tolerates_zone;
  story.script.fault(1s, "kill", "s0-3 a0");
  story.script.fault(3s, "kill", "a1");
  story.flood(scenario::server_range(4, 8), 6s);
  const audit::Totals totals = story.play().totals;
  return 2 * static_cast<double>(totals.received) / static_cast<double>(totals.sent);
}

TEST(ScriptedZones, TwoZonesKeepTheirEvenSharesWithoutAllocatorsOnlyIfAZoneIsTolerated) {
  EXPECT_GT(part_passed_after_a_zone_and_an_allocator(true), 0.9 * 8 / 12);
  EXPECT_LT(part_passed_after_a_zone_and_an_allocator(false), 0.01);
}

TEST(ScriptedZones, AZoneThatIsCutOffWithAMajorityOfAllocatorsPassesNoCap) {
  Story story(8s);
  story.plan.scenario.servers = 12;
  story.plan.scenario.zones = 3;
  story.plan.scenario.tolerates_zone = true;
  story.flood(scenario::server_range(0, 4));
  story.flood(scenario::server_range(4, 8));
  story.script.fault(2s, "partition", "s0-3 a0-1");
  story.script.fault(5s, "heal");
  story.expect_floor_owed_and_kept_to_the_end();
}

TEST(ScriptedLimits, ChangeBackAndForthUnderTrafficAndCostNoFloor) {
  Story story(14s);
  story.plan.scenario.zones = 4;
  story.plan.heals = true;
  story.plan.new_limits = {{.at = 2s, .min_cap_divisor = 10, .max_servers = 4, .tolerated_dead = 1},
                           {.at = 5s, .max_servers = 1024},
                           {.at = 8s, .max_servers = 64, .tolerated_dead = 0}};
  story.flood({0, 1});
  story.expect_floor_owed_and_kept_to_the_end();
}

// They keep the alone rate of four servers, which an owner of 1,024 would not keep back.
TEST(ScriptedLimits, WaitForServersThatAreCutOff) {
  Story story(9s);
  story.plan.max_servers = 4;
  story.script.set_cap(story.group, scenario::mbps(10));
  story.flood({0});
  story.flood({1, 2, 3});
  story.script.fault(1s, "partition", "s1-3");
  story.plan.new_limits = {{.at = 2s, .max_servers = 1024, .tolerated_dead = 0}};
  story.script.fault(6s, "kill", "owner");
  story.play();
}

}  // namespace
}  // namespace tidegate::sim
