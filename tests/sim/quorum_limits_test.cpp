// What no design can give while it keeps the strict cap and every saved change. The journal has the reasons.
#include <gtest/gtest.h>

#include "sim/story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// Eight servers with K = 1. Twice the cap is offered to `servers` for the last two seconds.
void expect_part_of_cap(Story& story, std::vector<std::uint16_t> servers, double owed) {
  story.plan.scenario.servers = 8;
  story.plan.tolerated_dead = 1;
  story.flood(std::move(servers), story.plan.scenario.duration - 2s);
  const audit::Totals totals = story.play().totals;
  ASSERT_GT(totals.sent, 10'000);
  known_issue::fails("quorum-limits", [&] {
    EXPECT_GE(2.0 * static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.9 * owed);
  });
}

TEST(QuorumLimitsKnownIssue, KServersOnTheirOwnGetTheWholeCap) {
  Story story(7s);
  story.script.fault(1s, "kill", "s1-7");
  expect_part_of_cap(story, {0}, 1);
}

TEST(QuorumLimitsKnownIssue, ServersTakeEvenSharesThoughMoreThanKDiedLongBefore) {
  Story story(30s);
  story.script.fault(1s, "kill", "s6-7");
  story.script.fault(25s, "kill", "a0-1");
  expect_part_of_cap(story, scenario::server_range(0, 6), 6.0 / 8);
}

TEST(QuorumLimitsKnownIssue, AColdStartNeedsOnlyAMajorityOfReplicas) {
  Story story(10s);
  story.script.fault(1s, "kill", "a0-2 s0-7");
  story.script.fault(2s, "start", "a0-1 s0-3");
  expect_part_of_cap(story, scenario::server_range(0, 4), 1);
}

}  // namespace
}  // namespace tidegate::sim
