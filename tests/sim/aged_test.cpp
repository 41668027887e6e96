// Regions that have run, or been broken, for longer than a stamp reaches (an hour), than a span on the wire
// holds (71.6 minutes), and than a day.
#include <gtest/gtest.h>

#include "sim/random_plan.h"
#include "sim/render.h"
#include "sim/story.h"
#include "sim/trial.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

// The first from `seed` on that has few servers, since an hour of each takes over a second to play. Each run
// of losses starts a replica's count of a server afresh, so only a plan without them shows its age in full.
Plan small_plan(std::uint64_t seed, Family family, bool may_lose) {
  for (;; ++seed) {
    Plan plan = random_plan(seed, family);
    if (plan.scenario.servers <= 6 && (may_lose || plan.conditions.loss == 0)) return plan;
  }
}

void expect_to_pass(const Plan& plan) {
  for (const Violation& violation : run_trial(plan).violations) ADD_FAILURE() << to_string(violation);
}

void play_after(Duration age, std::uint64_t seed, Family family) {
  for (const bool may_lose : {false, true}) {
    Plan plan = small_plan(seed, family, may_lose);
    plan.age = age;
    expect_to_pass(plan);
  }
}

TEST(Aged, AStormPassesAfter61Minutes) { play_after(61min, 0, Family::kStorms); }
TEST(Aged, ALoadPassesAfter61Minutes) { play_after(61min, 0, Family::kLoads); }
TEST(Aged, AStormPassesAfter73Minutes) { play_after(73min, 100, Family::kStorms); }

// The smallest region, as a larger one takes minutes to get that old.
TEST(Aged, TheFloorHoldsAfter26Hours) {
  Story story(4s, 1, 1);
  story.plan.scenario.servers = 1;
  story.plan.age = 26h;
  story.flood({0});
  story.expect_floor_owed_and_kept_to_the_end();
}

TEST(Aged, AStormPassesAfterEveryNodeWasPausedFor26Hours) {
  Plan plan = small_plan(200, Family::kStorms, true);
  plan.age = 26h + 10s;
  scenario::Script script(plan.scenario, "age");
  const std::string nodes =
      fmt::format("a0-{} s0-{}", plan.scenario.allocators - 1, plan.scenario.servers - 1);
  script.fault(-plan.age, "pause", nodes);
  script.fault(-10s, "resume", nodes);
  expect_to_pass(plan);
}

// A fault lasts for `length`, and is repaired 4 s before a flood, a cut and the death of a replica.
struct LongFault : Story {
  explicit LongFault(Duration length) : Story(9s), from(-length - kRepairedBefore) {
    plan.age = 1s - from;
    plan.conditions.slowest_clock_ppm = -490;
    plan.conditions.fastest_clock_ppm = 490;
    plan.conditions.clocks_stop_out_of_reach = true;
  }

  void lasts(std::string_view action, std::string_view repair, std::string_view nodes) {
    script.fault(from, action, nodes);
    script.fault(-kRepairedBefore, repair, repair == "heal" ? "" : nodes);
  }

  void stops_clocks(std::string_view nodes) {
    mishap(from, Mishap::Kind::kStoppedClock, nodes, -kRepairedBefore - from);
  }

  void expect_no_trace() {
    flood({0, 1});
    script.change(2s, {.group = group, .caps = {mbps(20), mbps(20)}});
    script.fault(5s, "kill", "a2");
    expect_floor_owed_and_kept_to_the_end();
  }

  static constexpr Duration kRepairedBefore = 4s;
  Duration from;
};

TEST(Aged, AnOutageOf73MinutesLeavesNoTrace) {
  LongFault story(73min);
  story.lasts("kill", "start", "a0-1");
  story.expect_no_trace();
}

TEST(Aged, AServerAndAReplicaThatWereCutOffFor73MinutesLeaveNoTrace) {
  LongFault story(73min);
  story.lasts("partition", "heal", "s0 a1");
  story.expect_no_trace();
}

TEST(Aged, ClocksThatStoodStillFor61MinutesLeaveNoTrace) {
  LongFault story(61min);
  story.stops_clocks("s1 a1");
  story.expect_no_trace();
}

TEST(Aged, AnOutageOf26HoursLeavesNoTrace) {
  LongFault story(26h);
  story.lasts("kill", "start", "a0-2");
  story.lasts("pause", "resume", "s0-3");
  story.expect_no_trace();
}

// The cap is cut from 40 to 10 Mbps, which only a0, a1, s0 and s1 hear of. Those replicas die, those servers
// restart, and the network heals. All that a2 knows is as old as the outage.
TEST(Aged, ACutIsNotUndone73MinutesIntoAnOutage) {
  Story story(2s);
  story.plan.scenario.servers = 8;
  story.plan.tolerated_dead = 1;
  story.plan.age = 73min;
  const Duration start = -story.plan.age;
  story.script.fault(start, "partition", "a1 a2", "s0-3");
  story.script.fault(start + 700ms, "heal");
  story.script.fault(start + 2s, "partition", "s2-7", "s0-1 a0-2");
  story.script.fault(start + 4s, "partition", "a2", "s0-1 a0-1");
  story.script.change(start + 5s, {.group = story.group, .caps = {mbps(10), mbps(10)}});
  // The call tries a replica at random each second, and a2 can save nothing.
  story.script.fault(start + 15s, "kill", "a0-1 s0-1");
  story.script.fault(start + 15100ms, "start", "s0-1");
  story.script.fault(start + 15100ms, "heal");
  story.flood(scenario::server_range(0, 8));
  const audit::Totals totals = simulate(story.plan, {}).report.totals;
  // What is held at the end leaves within 300 ms.
  EXPECT_LE(80.0 * static_cast<double>(totals.received) / static_cast<double>(totals.sent), 10.1 * 1.15);
}

}  // namespace
}  // namespace tidegate::sim
