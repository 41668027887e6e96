#pragma once

#include <gtest/gtest.h>

#include "scenario/script.h"
#include "sim/simulation.h"

namespace tidegate::sim {

using scenario::mbps;
using scenario::Pacing;
using scenario::server_range;

// A region with three allocators, to which a test adds groups and traffic.
struct Sharers {
  Sharers(std::uint16_t servers, Duration length, std::uint64_t seed = 1)
      : plan(plan_for({.servers = servers, .allocators = 3, .duration = length, .seed = seed})),
        script(plan.scenario, "sharing") {}

  void offer(std::uint32_t group, Rate rate, std::uint16_t bytes, std::vector<std::uint16_t> servers) {
    script.offer(group, {.end = kForever,
                         .rate = rate,
                         .bytes = bytes,
                         .pacing = Pacing::kPoisson,
                         .servers = std::move(servers)});
  }

  void offer_trains(std::uint32_t group, Rate rate, std::uint16_t bytes, std::uint32_t train,
                    std::vector<std::uint16_t> servers) {
    offer(group, rate, bytes, std::move(servers));
    last_row().pacing = Pacing::kBurst;
    last_row().burst = train;
  }

  [[nodiscard]] scenario::Row& last_row() { return plan.scenario.rows.back(); }

  // The address joins the group.
  void send_last_row_to_new_member(std::uint32_t group) {
    last_row().destination =
        Address::ipv4(0x0a00'0000 + static_cast<std::uint32_t>(plan.scenario.rows.size()));
    plan.scenario.groups[group].members.push_back(Prefix::single(last_row().destination));
  }

  // Every control path grows this much longer each way, and the traffic so far starts 2 s later.
  void lengthen_paths(int millis) {
    script.fault(0s, "degrade", scenario::server_names(server_range(0, script.servers())),
                 "delay_ms=" + std::to_string(millis));
    for (scenario::Row& row : plan.scenario.rows) row.start += 2s;
  }

  void send_last_row_from(std::uint32_t group) {
    plan.scenario.rows.back().source = script.member(group, 0).base;
  }

  [[nodiscard]] audit::Report play() const {
    Outcome outcome = simulate(plan, {});
    for (const Violation& violation : outcome.violations) {
      ADD_FAILURE() << violation.check << " at " << to_seconds(violation.at) << " s: " << violation.detail;
    }
    return std::move(outcome.report);
  }

  void expect_floor_above(double share) const {
    const audit::Report report = play();
    ASSERT_TRUE(report.floor);
    EXPECT_GT(report.floor->value, share);
  }

  Plan plan;
  scenario::Script script;
};

}  // namespace tidegate::sim
