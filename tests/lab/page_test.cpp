#include "lab/page.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidegate::lab {
namespace {

TEST(PageTest, ListsTheEventsInOrderEvenIfNoGroupWasBusy) {
  const scenario::Scenario scenario;
  audit::History history;
  history.faults = {{.begun = 3s, .fault = {.action = scenario::FaultAction::kHeal}}};
  audit::Report report;
  report.breaches = {{.place = {.at = 1500ms}, .detail = "<b> passed its cap"}};
  EXPECT_THAT(Page(scenario, history, report).html({}),
              testing::ContainsRegex("Events \\(2\\).*1\\.500&nbsp;s<td>breach<td>&lt;b.* passed its cap\n"
                                     "<tr><td>3\\.000&nbsp;s<td>repair<td>heal"));
}

}  // namespace
}  // namespace tidegate::lab
