// A region on two control networks loses one of them.
#include <gtest/gtest.h>

#include <numeric>

#include "scenario/script.h"
#include "sim/random_plan.h"
#include "sim/simulation.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;
using scenario::server_range;

constexpr TrueTime kLossAt = 3s;

// Each cap depends on the owner in another way: by tokens when full, by tokens with room, and by slices that
// must move just after the loss.
Plan busy_plan() {
  Plan plan = plan_for({.servers = 12, .allocators = 3, .duration = 5s, .seed = 1});
  plan.conditions.has_two_networks = true;
  scenario::Script script(plan.scenario, "networks");
  const auto offer = [&](std::uint32_t group, Rate rate, std::vector<std::uint16_t> servers,
                         TrueTime start = 0s, TrueTime end = kForever) {
    script.offer(group,
                 {.start = start, .end = end, .rate = rate, .bytes = 1250, .servers = std::move(servers)});
  };
  offer(script.add_group("pooled", mbps(20)), mbps(40), server_range(0, 12));
  offer(script.add_group("roomy", mbps(20)), mbps(16), server_range(0, 12));
  const std::uint32_t moving = script.add_group("moving", mbps(100));
  offer(moving, mbps(200), server_range(0, 2), 0s, kLossAt + 10ms);
  offer(moving, mbps(200), server_range(2, 4), kLossAt + 10ms);
  return plan;
}

// Of that row's group, in the second from the loss on.
double forwarded(const Plan& plan, const Outcome& outcome, std::uint32_t row) {
  double bytes = 0;
  for (const audit::PacketRecord& packet : outcome.packets) {
    const TrueTime at = micros(packet.received_us);
    if (plan.scenario.rows[packet.row].destination == plan.scenario.rows[row].destination &&
        packet.received() && at >= kLossAt && at < kLossAt + 1s)
      bytes += packet.bytes;
  }
  return bytes;
}

class LostNetwork : public testing::TestWithParam<std::tuple<const char*, int>> {};

TEST_P(LostNetwork, CostsNoLeaseAndUnderHalfAPercentOfThatSecond) {
  const auto& [nodes, way] = GetParam();
  Plan plan = busy_plan();
  static const Outcome calm = simulate(plan, {});
  plan.mishaps.push_back({.kind = Mishap::Kind::kLostNetwork,
                          .at = kLossAt,
                          .length = 1h,
                          .target = scenario::parse_node_list(nodes).value(),
                          .loses_sent = way != 0,
                          .loses_received = way != 1});
  const Outcome outcome = simulate(plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  EXPECT_EQ(outcome.leases_lost, 0);
  for (const std::uint32_t row : {0, 1, 2}) {
    const double part = forwarded(plan, outcome, row) / forwarded(plan, calm, row);
    RecordProperty(plan.scenario.groups[row].name, std::to_string(part));
    EXPECT_GT(part, 0.995) << plan.scenario.groups[row].name;
  }
}

INSTANTIATE_TEST_SUITE_P(Ways, LostNetwork,
                         testing::Combine(testing::Values("a0-2", "a0", "s1-3"), testing::Range(0, 3)));

TEST(TwoNetworks, AddLittleTrafficWhileAllIsWell) {
  for (const bool is_idle : {false, true}) {
    Plan plan = busy_plan();
    if (is_idle) plan.scenario.rows.clear();
    const Outcome outcome = simulate(plan, {});
    Costs all;
    for (const Costs& costs : outcome.servers) all += costs;
    for (const Costs& costs : outcome.allocators) all += costs;
    const double part = static_cast<double>(all.messages.back()) /
                        std::accumulate(all.messages.begin(), all.messages.end() - 1, 0.0);
    RecordProperty(is_idle ? "idle" : "busy", std::to_string(part));
    EXPECT_GT(part, 0);
    EXPECT_LT(part, is_idle ? 0.1 : 0.02);
  }
}

// Pledges pass between servers, which have never spoken to each other before.
TEST(TwoNetworks, CarryTheEvenSharesThroughALossOfTheAllocatorsAndOfEachNetworkInTurn) {
  Plan plan = busy_plan();
  plan.scenario.duration = 9s;
  for (scenario::Row& row : plan.scenario.rows) row.end = row.end == 5s ? 9s : row.end;
  plan.scenario.events.push_back({2s, scenario::parse_fault("kill", "a0-2", "").value()});
  const scenario::NodeList all = scenario::parse_node_list("s0-11").value();
  plan.mishaps = {{.kind = Mishap::Kind::kLostNetwork, .at = 1s, .length = 5s, .target = all},
                  {.kind = Mishap::Kind::kLostNetwork, .at = 6s, .length = 1h, .target = all, .network = 1}};
  const Outcome outcome = simulate(plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  EXPECT_GE(std::ranges::count_if(outcome.report.unleased, &audit::UnleasedSpell::floor_scored), 12);
}

TEST(TwoNetworks, KeepEveryPromiseInRandomSchedules) {
  for (std::uint64_t seed = 0; seed < 2; ++seed) {
    const Plan plan = random_plan(seed, Family::kNetworks);
    EXPECT_GT(std::ranges::count(plan.mishaps, Mishap::Kind::kLostNetwork, &Mishap::kind), 0);
    for (const Violation& violation : simulate(plan, {}).violations)
      ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

TEST(TwoNetworks, KnownIssueLosingOneCostsUnderHalfAPercentOnALongerPath) {
  Plan plan = busy_plan();
  plan.conditions.delay = 2500us;
  const Outcome calm = simulate(plan, {});
  plan.mishaps.push_back({.kind = Mishap::Kind::kLostNetwork,
                          .at = kLossAt,
                          .length = 1h,
                          .target = scenario::parse_node_list("a0-2").value()});
  const Outcome outcome = simulate(plan, {});
  EXPECT_EQ(outcome.leases_lost, 0);
  const double part = forwarded(plan, outcome, 0) / forwarded(plan, calm, 0);
  EXPECT_GT(part, 0.97);
  known_issue::fails("lost-network-costs-round-trips", [&] { EXPECT_GT(part, 0.995); });
}

}  // namespace
}  // namespace tidegate::sim
