// Ceilings and unlimited caps through a whole region. The audit holds them to the promises.
#include <gtest/gtest.h>

#include "scenario/script.h"
#include "sim/random_plan.h"
#include "sim/simulation.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

class Ceilings : public testing::Test {
 protected:
  // Offers 30 Mbps to an address with a ceiling of 10, and `other` to the rest of its group.
  void add_group(const std::string& name, Rate cap, Rate other) {
    const std::uint32_t index = script.add_group(name, cap, Mode::kStrict);
    script.offer(index,
                 {.end = kForever, .rate = mbps(30), .bytes = 1250, .servers = scenario::server_range(0, 8)});
    scenario::Row row = plan.scenario.rows.back();
    scenario::Group& group = plan.scenario.groups[index];
    group.ceilings = {{Prefix::single(row.destination), {mbps(10), kUnlimited}}};
    row.destination = Address::ipv4(0x0a000001 + index);
    row.rate = other;
    group.members.push_back(Prefix::single(row.destination));
    plan.scenario.rows.push_back(row);
  }

  void SetUp() override {
    add_group("roomy", mbps(40), mbps(10));
    add_group("full", mbps(20), mbps(30));
    add_group("open", kUnlimited, mbps(30));
  }

  void expect_every_promise() const {
    const Outcome outcome = simulate(plan, {});
    for (const Violation& violation : outcome.violations)
      ADD_FAILURE() << violation.check << " at " << to_seconds(violation.at) << " s: " << violation.detail;
    EXPECT_TRUE(outcome.report.floor);
  }

  Plan plan = plan_for({.servers = 8, .allocators = 3, .duration = 14s, .seed = 1});
  scenario::Script script{plan.scenario, "ceilings"};
};

TEST_F(Ceilings, HoldInGroupsThatHaveRoomAreFullOrAreUnlimited) { expect_every_promise(); }

TEST_F(Ceilings, HoldThroughAPartitionAndALostLeader) {
  for (const auto& [at, action, target] :
       {std::tuple(3s, "partition", "s0-1"), std::tuple(6s, "heal", ""), std::tuple(9s, "kill", "leader")})
    plan.scenario.events.push_back({at, scenario::parse_fault(action, target, "").value()});
  expect_every_promise();
}

TEST(RandomCeilings, AreReachedAndHeldThroughFaults) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    const Plan plan = random_plan(seed, Family::kCeilings);
    const Outcome outcome = simulate(plan, {.traces = true});
    EXPECT_GT(outcome.faults, 0) << seed;
    EXPECT_TRUE(std::ranges::any_of(outcome.report.traces, [](const audit::Trace& trace) {
      return trace.group == "tenant 100.66.0.0/28";
    })) << seed;
    for (const Violation& violation : outcome.violations) ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

}  // namespace
}  // namespace tidegate::sim
