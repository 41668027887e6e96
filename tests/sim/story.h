#pragma once

#include <gtest/gtest.h>

#include "scenario/script.h"
#include "sim/simulation.h"

namespace tidegate::sim {

// Four servers with K = 0, and one group.
struct Story {
  explicit Story(Duration length, std::uint64_t seed = 1, std::uint16_t replicas = 3)
      : plan(plan_for({.servers = 4, .allocators = replicas, .duration = length, .seed = seed})),
        script(plan.scenario, "story"),
        group(script.add_group("acme", scenario::mbps(40))) {}

  // Twice the cap, to the end.
  void flood(std::vector<std::uint16_t> servers, Duration from = 0s) {
    script.offer(group, {.start = from,
                         .end = kForever,
                         .rate = scenario::mbps(80),
                         .bytes = 1500,
                         .servers = std::move(servers)});
  }

  void mishap(Duration at, Mishap::Kind kind, std::string_view target, Duration length) {
    plan.mishaps.push_back({kind, at, length, *scenario::parse_node_list(target)});
  }

  // Makes a0 the leader within a second, whoever was.
  void seat_a0() {
    script.fault(0s, "partition", "a1 a2", "s0-3");
    script.fault(700ms, "heal");
  }

  audit::Report play() const {
    Outcome outcome = simulate(plan, {});
    for (const Violation& violation : outcome.violations) {
      ADD_FAILURE() << violation.check << " at " << to_seconds(violation.at) << " s: " << violation.detail;
    }
    return std::move(outcome.report);
  }

  void expect_floor_owed_and_kept_to_the_end() const {
    const audit::Report report = play();
    ASSERT_FALSE(report.watched.empty());
    EXPECT_GT(report.watched.front().floor_scored_until, plan.scenario.duration - 100ms);
  }

  Plan plan;
  scenario::Script script;
  std::uint32_t group;
};

}  // namespace tidegate::sim
