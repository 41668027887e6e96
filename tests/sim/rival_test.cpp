#include "sim/rival.h"

#include <gtest/gtest.h>

namespace tidegate::sim {
namespace {

// Twice the cap, on one server of eight for 10 s and then on another.
scenario::Scenario moving_group() {
  const Address member = Address::ipv4(0x6440'0001);
  scenario::Scenario scenario{.servers = 8, .allocators = 3, .duration = 20s, .watched = {"acme"}};
  scenario.groups.push_back({.name = "acme", .members = {Prefix::single(member)}});
  scenario.groups[0].limits.caps = {Rate{40'000'000}, Rate{40'000'000}};
  scenario.rows.push_back(
      {.end = 10s, .destination = member, .rate = {80'000'000}, .bytes = 1500, .servers = {0}});
  scenario.rows.push_back(scenario.rows[0]);
  scenario.rows[1].start = 10s;
  scenario.rows[1].end = 20s;
  scenario.rows[1].servers = {5};
  return scenario;
}

double shortfall(const Rival& rival) {
  return simulate_rival(rival, moving_group(), {})->report.shortfall.total.shortfall();
}

TEST(Rival, AnEvenSplitGivesOneServerItsShareOnly) { EXPECT_NEAR(shortfall({}), 7.0 / 8, 0.01); }

TEST(Rival, PollingFollowsTheTrafficAndFasterIsBetter) {
  const double fast = shortfall({.poll_interval = 100ms});
  const double slow = shortfall({.poll_interval = 1s});
  EXPECT_LT(fast, 0.06);
  EXPECT_GT(slow, fast);
  EXPECT_LT(slow, 0.25);
}

TEST(Rival, PollingNeverGrantsMoreThanTheCap) {
  const auto outcome = simulate_rival({.poll_interval = 100ms, .depth = 0ms}, moving_group(), {});
  EXPECT_LT(outcome->report.worst_strict_window.value, 1.01);
}

TEST(Rival, RefusesAFaultThatItDoesNotModel) {
  scenario::Scenario scenario = moving_group();
  scenario.events.push_back({1s, *scenario::parse_fault("partition", "s0", "")});
  EXPECT_EQ(simulate_rival({}, scenario, {}).status().code(), absl::StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace tidegate::sim
