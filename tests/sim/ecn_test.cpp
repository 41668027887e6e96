#include <gtest/gtest.h>

#include "scenario/cases.h"
#include "sim/render.h"
#include "sim/simulation.h"

namespace tidegate::sim {
namespace {

TEST(Ecn, AFloodThatIgnoresMarksGainsNothingByThem) {
  for (const std::uint64_t seed : {1, 2}) {
    SCOPED_TRACE(seed);
    Plan plan = plan_for(scenario::case_alone("ecn-flood", seed).value());
    const Outcome marked = simulate(plan, {});
    for (const Violation& violation : marked.violations) ADD_FAILURE() << to_string(violation);
    EXPECT_GT(marked.report.totals.marked, 1000);
    EXPECT_LE(marked.report.worst_strict_window.value, 1.003);

    for (scenario::Row& row : plan.scenario.rows) row.ecn = false;
    const audit::Totals plain = simulate(plan, {}).report.totals;
    EXPECT_EQ(plain.marked, 0);
    EXPECT_NEAR(static_cast<double>(marked.report.totals.received_bytes) / plain.received_bytes, 1, 0.02);
  }
}

}  // namespace
}  // namespace tidegate::sim
