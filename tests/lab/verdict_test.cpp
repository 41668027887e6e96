#include "lab/verdict.h"

#include <gmock/gmock.h>

#include "audit/planted_run.h"
#include "lab/plot.h"

namespace tidegate::lab {
namespace {

using testing::HasSubstr;

// A cap of 20 Mbps is offered 60.
audit::Report report_of_passing(double mbps) {
  audit::PlantedRun run;
  run.add_busy_group();
  return run.limit([&](Duration) { return mbps; });
}

TEST(Verdict, SaysWhatWasNotScored) {
  const Verdict verdict = reach_verdict({}, report_of_passing(20));
  EXPECT_EQ(verdict.outcome, Outcome::kHeld);
  EXPECT_THAT(verdict.conclusion, HasSubstr("Not scored: loose_excess, safe_share, changes."));
}

TEST(Verdict, ARunThatScoresNothingIsNoPass) {
  const Verdict verdict = reach_verdict({}, {});
  EXPECT_EQ(verdict.outcome, Outcome::kInvalid);
  EXPECT_THAT(verdict.conclusion, HasSubstr("no promise was scored"));
}

TEST(Verdict, ACrashOrADamagedPacketBreaksEvenAnInvalidRun) {
  const audit::Report report = report_of_passing(20);
  for (Evidence evidence : {Evidence{.costs = Costs{.crashes = 1}}, Evidence{.failures = {"damaged"}}}) {
    EXPECT_EQ(reach_verdict(evidence, report).outcome, Outcome::kBroken);
    evidence.distrust("the wall clock was stepped");
    EXPECT_EQ(reach_verdict(evidence, report).outcome, Outcome::kBroken);
  }
}

TEST(Verdict, LostPacketsExcuseAMissedFloorButNoPassedCap) {
  for (const auto& [mbps, outcome] : {std::pair{10, Outcome::kInvalid}, std::pair{30, Outcome::kBroken}}) {
    audit::Report report = report_of_passing(mbps);
    EXPECT_EQ(reach_verdict({}, report).outcome, Outcome::kBroken);
    EXPECT_EQ(reach_verdict({.complaints = {"a change was refused"}}, report).outcome, outcome);
    report.totals.lost_by_harness = report.totals.sent / 10;
    EXPECT_EQ(reach_verdict({}, report).outcome, outcome);
  }
}

TEST(Verdict, WrongTimesProveNoPassedCap) {
  Evidence evidence;
  evidence.distrust("the wall clock was stepped");
  EXPECT_EQ(reach_verdict(evidence, report_of_passing(30)).outcome, Outcome::kInvalid);
}

TEST(Plot, OfAnUnlimitedCapIsScaledToItsTraffic) {
  audit::PlantedRun run;
  run.script.set_cap(run.add_busy_group(), kUnlimited);
  std::ignore = run.limit([](Duration) { return 100; });
  const audit::Report report = audit::audit(run.scenario, run.history, run.packets, {.traces = true});
  ASSERT_EQ(report.traces.size(), 1);
  EXPECT_THAT(plot(report.traces.front(), {}), HasSubstr(">60Mbps<"));
}

}  // namespace
}  // namespace tidegate::lab
