// The second family of random schedules.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "audit/terms.h"
#include "scenario/script.h"
#include "sim/owed_check.h"
#include "sim/random_plan.h"
#include "sim/render.h"

namespace tidegate::sim {
namespace {

using scenario::Row;
using scenario::Scenario;

constexpr Duration kLongestWait = 290ms;

// By row: the caps that its packets pay, and the bytes a second of each.
std::vector<std::map<CapId, double>> caps_of_rows(const Scenario& scenario) {
  std::map<Address, GroupId> groups;
  for (GroupId group = 0; group < scenario.groups.size(); ++group) {
    for (const Prefix& member : scenario.groups[group].members) groups[member.base] = group;
  }
  std::vector<std::map<CapId, double>> caps;
  for (const Row& row : scenario.rows) {
    caps.emplace_back();
    for (const auto& [address, direction] :
         {std::pair(row.source, Direction::kEgress), std::pair(row.destination, Direction::kIngress)}) {
      const auto found = groups.find(address);
      if (found == groups.end()) continue;
      caps.back()[cap_id(found->second, direction)] =
          audit::bytes_per_second(scenario.groups[found->second].limits.cap(direction));
    }
  }
  return caps;
}

bool has_huge_trains(const Scenario& scenario) {
  const auto caps = caps_of_rows(scenario);
  for (std::size_t i = 0; i < caps.size(); ++i) {
    for (const auto& [cap, rate] : caps[i]) {
      if (scenario.rows[i].burst * scenario.rows[i].largest_bytes() > 0.025 * rate) return true;
    }
  }
  return false;
}

// One queue for each cap, which a packet enters if each of its caps has room.
audit::Report shape_centrally(const Scenario& scenario) {
  const auto caps = caps_of_rows(scenario);
  std::vector<double> free_at(2 * scenario.groups.size());
  std::vector<audit::PacketRecord> packets;
  for (scenario::Schedule schedule(scenario); !schedule.done(); schedule.advance()) {
    const scenario::TimedPacket packet = schedule.packet();
    packets.push_back(record_of(packet));
    const double now = to_seconds(packet.at);
    double leaves = now;
    for (const auto& [cap, rate] : caps[packet.row]) leaves = std::max(leaves, free_at[cap]);
    if (leaves > now + to_seconds(kLongestWait)) continue;
    for (const auto& [cap, rate] : caps[packet.row])
      free_at[cap] = std::max(free_at[cap], now) + packet.bytes / rate;
    packets.back().received_us = static_cast<std::uint32_t>(to_micros(from_seconds(leaves)));
  }
  return audit::audit(scenario, {}, packets, {});
}

// TIDEGATE_SEEDS=100000 makes it thorough.
TEST(Loads, OweNoFloorThatACentralShaperMisses) {
  const char* const wanted = std::getenv("TIDEGATE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seeds = wanted == nullptr ? 60 : std::stoull(wanted);
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    Scenario scenario = random_plan(seed, Family::kLoads).scenario;
    if (has_huge_trains(scenario) || scenario::expected_packets(scenario) > 1e6) continue;
    scenario.events.clear();
    const audit::Report report = shape_centrally(scenario);
    EXPECT_GT(report.watched.at(0).floor_seconds, 0) << "seed " << seed;
    for (const Violation& violation : broken_promises(report))
      EXPECT_NE(violation.check, "floor") << "seed " << seed << ": " << violation.detail;
  }
}

// Whatever else they draw, the probe's floor is at stake.
TEST(Shapes, EachScoresAFloorOrOwesTraffic) {
  for (std::uint64_t seed = 0; seed < kShapeCount; ++seed) {
    Plan plan = random_plan(seed, Family::kShapes);
    plan.scenario.events.clear();
    const audit::Report report = shape_centrally(plan.scenario);
    EXPECT_TRUE(report.floor || !plan.owed.empty()) << "seed " << seed;
  }
}

TEST(Shapes, FailASecondThatHoldsLessThanIsOwed) {
  Plan plan = random_plan(static_cast<std::uint64_t>(Shape::kQuietAddress), Family::kShapes);
  plan.owed.at(0).bytes = 1.5 * audit::bytes_per_second(plan.scenario.rows.at(1).rate);
  const std::vector<Violation> violations = simulate(plan, {}).violations;
  ASSERT_EQ(violations.size(), 1);
  EXPECT_EQ(violations[0].check, kOwedCheck);
}

TEST(Loads, CoverWhatTheStormsLeaveOut) {
  std::set<std::string> seen;
  double packets = 0;
  constexpr int kSeeds = 3000;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Plan plan = random_plan(seed, Family::kLoads);
    const Scenario& scenario = plan.scenario;
    packets += scenario::expected_packets(scenario);
    seen.insert(scenario.groups.at(1).name);
    seen.insert(scenario.events.empty() ? "calm" : "faults");
    seen.insert(plan.conditions.server_code == CodeTime{} ? "instant code" : "slow code");
    if (scenario.servers == 1) seen.insert("one server");
    if (scenario.servers > 90) seen.insert("many servers");
    if (scenario.groups.size() > 5000) seen.insert("many groups");
    if (scenario.groups[1].limits.caps[0] == scenario::mbps(400'000)) seen.insert("400 Gbps");
    if (scenario.rows.back().burst == 100)
      seen.insert(has_huge_trains(scenario) ? "huge trains" : "long trains");
    for (const Row& row : scenario.rows) ASSERT_LT(row.start, row.end) << seed;
  }
  EXPECT_EQ(seen,
            (std::set<std::string>{"mover", "trains", "under", "receiver", "sender", "scanner", "victim",
                                   "fast", "calm", "faults", "instant code", "slow code", "one server",
                                   "many servers", "many groups", "400 Gbps", "huge trains", "long trains"}));
  EXPECT_LT(packets / kSeeds, 300'000);
}

TEST(Loads, ReplayExactlyThoughCodeTakesTime) {
  int slow = 0;
  for (std::uint64_t seed = 0; slow < 3; ++seed) {
    const Plan plan = random_plan(seed, Family::kLoads);
    if (plan.conditions.server_code == CodeTime{} || scenario::expected_packets(plan.scenario) > 1e5)
      continue;
    ++slow;
    EXPECT_EQ(encode(run_trial(plan)), encode(run_trial(plan))) << seed;
  }
}

// It is offered 1,000 packets a second, well under its cap.
TEST(CodeTime, AServerForwardsNoFasterThanItsCore) {
  Scenario scenario{.servers = 1, .allocators = 3, .duration = 4s};
  scenario::Script script(scenario, "slow");
  script.offer(script.add_group("acme", scenario::mbps(100)),
               {.end = 4s, .rate = scenario::mbps(10), .bytes = 1250, .servers = {0}});
  Plan plan = plan_for(scenario);
  plan.conditions.server_code.packet = 500us;
  EXPECT_NEAR(simulate(plan, {}).report.totals.received, 4000, 10);
  plan.conditions.server_code.packet = 2ms;
  // The run goes on for 1.1 s after the traffic, and the last batch of 64 may begin at its very end.
  EXPECT_NEAR(simulate(plan, {}).report.totals.received, 5100ms / 2ms, 64);
}

}  // namespace
}  // namespace tidegate::sim
