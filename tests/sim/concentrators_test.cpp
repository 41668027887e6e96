// Regions that are large enough to use concentrators.
#include "session/concentrators.h"

#include <numeric>
#include <set>

#include "scenario/words.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

constexpr std::uint16_t kServers = 768;

// The servers' first choices.
std::vector<std::uint16_t> concentrators() {
  Region region;
  region.level = kThirdLevel;
  for (const std::uint16_t index : server_range(0, kServers)) region.servers.push_back({server_id(index)});
  std::set<std::uint16_t> found;
  for (const RosterEntry& server : region.servers) {
    ConcentratorChoice choice;
    choice.set_cell(cell_of(region, server.id), server.id, allocator_id(0));
    std::vector<std::uint16_t> candidates;
    choice.race(Instant{}, FrameGap{}, [&](Concentrator through) { candidates.push_back(through - 1); });
    found.insert(candidates.front());
  }
  return {found.begin(), found.end()};
}

// Every packet of the other servers needs a token.
TEST(Concentrators, ThoseThatDieOrPauseOrAreCutOffCostAFewFramesAndNoLease) {
  Sharers region(kServers, 800ms);
  region.plan.scenario.allocators = 1;
  const std::vector<std::uint16_t> lost = concentrators();
  std::vector<std::uint16_t> others;
  std::ranges::set_difference(server_range(0, kServers), lost, std::back_inserter(others));
  for (int i = 0; i < 24; ++i)
    region.offer(region.script.add_group("g" + std::to_string(i), mbps(20)), mbps(18), 1250, others);
  const auto third = [&](int part) {
    return scenario::server_names({lost.begin() + 4 * part, lost.begin() + 4 * part + 4});
  };
  region.script.fault(300ms, "kill", third(0));
  region.script.fault(300ms, "pause", third(1));
  region.script.fault(300ms, "partition", third(2), "a0");

  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  EXPECT_LE(outcome.leases_lost, 8);  // Those that are paused or cut off.
  const auto& sent = outcome.allocators[0].messages;
  fmt::print("lost {} dg {} sf {} p99 {}\n", outcome.leases_lost, sent[1], outcome.report.shortfall.total.shortfall(), to_seconds(outcome.report.delays.by_class[audit::kSmooth].p99)); // DBG
  EXPECT_LT(outcome.report.shortfall.total.shortfall(), 0.01);
  EXPECT_LT(outcome.report.delays.by_class[audit::kSmooth].p99, 40ms);
  // The next candidates have taken over. Directly, the allocator would send about 40,000 a second.
  EXPECT_LT(std::reduce(sent.begin(), sent.end()), 0.8 * 25'000);
}

}  // namespace
}  // namespace tidegate::sim
