#include "sim/trial.h"

#include <gtest/gtest.h>

#include <set>

#include "sim/random_plan.h"
#include "sim/render.h"
#include "sim/story.h"

namespace tidegate::sim {
namespace {

std::string trace_of(std::uint64_t seed) {
  std::string text;
  const Trial trial = run_trial(
      random_plan(seed),
      {.write = [&](std::string_view line) { text += line; }, .messages_from = 10s, .messages_until = 12s});
  return text + encode(trial);
}

TEST(Trial, ReplaysExactly) {
  for (const std::uint64_t seed : {1, 2, 3}) EXPECT_TRUE(trace_of(seed) == trace_of(seed)) << "seed " << seed;
  EXPECT_FALSE(trace_of(1) == trace_of(2));
}

TEST(Trial, ARandomPlannerReplaysExactlyAndPassesNoCap) {
  for (const std::uint64_t seed : {1, 2}) {
    Plan plan = random_plan(seed);
    const std::string with_the_real_one = encode(run_trial(plan));
    plan.conditions.random_planner = true;
    const Trial trial = run_trial(plan);
    for (const Violation& violation : trial.violations) ADD_FAILURE() << to_string(violation);
    EXPECT_EQ(encode(trial), encode(run_trial(plan)));
    EXPECT_NE(encode(trial), with_the_real_one);
  }
}

// Too little traffic proves nothing under it, so it is for the check of each node's caps to fail.
TEST(Trial, ARaiseBindsUnderARandomPlanner) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    Story story(5s, seed);
    story.plan.conditions.random_planner = true;
    story.flood({0, 1});
    story.script.change(1s, {.group = story.group, .caps = {scenario::mbps(60), scenario::mbps(60)}});
    for (const Violation& violation : run_trial(story.plan).violations) ADD_FAILURE() << to_string(violation);
  }
}

// Only s1 hears of the raise. The others take it from s1 in an outage, and must withhold it until that ends.
TEST(Trial, ARaiseThatWasWithheldBindsOnceAReplicaCanVouchForIt) {
  for (const bool majority_returns : {true, false}) {
    SCOPED_TRACE(majority_returns);
    Story story(13s);
    story.flood({0});
    story.script.fault(0s, "partition", "s0 s2 s3", "s1 a0-2");
    story.script.change(2s, {.group = story.group, .caps = {scenario::mbps(72), scenario::mbps(72)}});
    story.script.fault(2500ms, "partition", "s1", "a0-2");
    story.script.fault(5s, "heal");
    story.script.fault(5s, "partition", "s0-3", "a0-2");
    if (!majority_returns) story.script.fault(6s, "kill", "a1 a2");
    story.script.fault(8s, "heal");
    story.plan.owed = {{story.script.member(story.group, 0), 0.9 * 72e6 / 8 / 4, 10s}};
    std::ignore = story.play();
  }
}

TEST(Trial, TracingChangesNothing) { EXPECT_TRUE(trace_of(4).ends_with(encode(run_trial(random_plan(4))))); }

// In these, the second step of a replacement is sent to a replica that has not yet seen the first.
TEST(Trial, AReplicaThatIsBehindDoesNotHurryAChangeOfReplicas) {
  for (const std::uint64_t seed : {9'015'599, 9'070'104}) {
    for (const Violation& violation : run_trial(random_plan(seed)).violations)
      ADD_FAILURE() << "seed " << seed << ": " << violation.check << ": " << violation.detail;
  }
}

TEST(RandomPlan, IsLongAndStormyEnough) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    const Plan plan = random_plan(seed);
    std::size_t faults = plan.mishaps.size();
    for (const scenario::Event& event : plan.scenario.events) {
      const auto* const fault = std::get_if<scenario::Fault>(&event.what);
      faults += fault != nullptr && !is_repair(fault->action) ? 1 : 0;
    }
    ASSERT_GE(faults, 5) << seed;
    ASSERT_GE(plan.scenario.duration, 30s) << seed;
    ASSERT_TRUE(seed % 1000 == 999 ? plan.scenario.servers == 96 : plan.scenario.servers <= 24) << seed;
    ASSERT_GE(plan.scenario.servers, 4) << seed;
  }
}

TEST(RandomPlan, UsesEveryKindOfFault) {
  std::set<scenario::FaultAction> actions;
  std::set<Mishap::Kind> mishaps;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Plan plan = random_plan(seed);
    for (const Mishap& mishap : plan.mishaps) mishaps.insert(mishap.kind);
    for (const scenario::Event& event : plan.scenario.events) {
      if (const auto* const fault = std::get_if<scenario::Fault>(&event.what)) actions.insert(fault->action);
    }
  }
  EXPECT_EQ(actions.size(), static_cast<std::size_t>(scenario::FaultAction::kHeal) + 1);
  EXPECT_EQ(mishaps.size(), static_cast<std::size_t>(Mishap::Kind::kReplaceReplica) + 1);
}

}  // namespace
}  // namespace tidegate::sim
