// The owner of the slices, under slow disks and slow paths.
#include <gmock/gmock.h>

#include "sim/random_plan.h"
#include "sim/story.h"
#include "sim/trial.h"

namespace tidegate::sim {
namespace {

using testing::HasSubstr;

std::string trace_of(const Story& story) {
  std::string text;
  const Outcome outcome =
      simulate(story.plan, {}, {.write = [&](std::string_view line) { (text += line) += '\n'; }});
  for (const Violation& violation : outcome.violations)
    ADD_FAILURE() << violation.check << ": " << violation.detail;
  return text.substr(text.find("FAULT"));
}

// Each election takes seconds, and clients keep writing.
TEST(ScriptedSlowDisks, CostNoLeaseEvenWhenTheLeaderDies) {
  for (const std::string_view dies : {"", "leader", "owner"}) {
    Story story(12s);
    story.plan.callers = 3;
    story.plan.time_between_calls = 100ms;
    story.flood({0, 1});
    story.script.fault(1s, "slow_disk", "a0-2 s0-3", "delay_ms=900");
    if (!dies.empty()) story.script.fault(4s, "kill", dies);
    EXPECT_THAT(trace_of(story), testing::Not(HasSubstr(" is grace")));
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

TEST(ScriptedOwner, EachChangeOfLeaderOrOwnerHasItsReason) {
  Story story(9s);
  story.flood({0});
  Duration at = 1s;
  for (const char* action : {"stop", "kill"}) {
    for (const char* role : {"leader", "owner"}) {
      story.script.fault(at, action, role);
      story.script.fault(at + 500ms, "start", "all");
      at += 2s;
    }
  }
  const std::string trace = trace_of(story);
  for (const char* news : {"no longer leads: it is stopping", " handed over", " had fallen silent",
                           "no longer owns the slices: ", " is stopping", " had been out of touch for "}) {
    EXPECT_THAT(trace, HasSubstr(news));
  }
}

// In these the owner is on a slow path while half of the servers are out of reach.
TEST(Trial, AnOwnerOnASlowPathStarvesNobody) {
  for (const std::uint64_t seed : {9'094'262, 9'137'389}) {
    for (const Violation& violation : run_trial(random_plan(seed)).violations)
      ADD_FAILURE() << "seed " << seed << ": " << violation.check << ": " << violation.detail;
  }
}

}  // namespace
}  // namespace tidegate::sim
