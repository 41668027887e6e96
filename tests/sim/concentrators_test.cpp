// Regions that are large enough to use concentrators.
#include "session/concentrators.h"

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
  EXPECT_EQ(outcome.leases_lost, 0);
  EXPECT_LT(outcome.report.shortfall.total.shortfall(), 0.003);
  EXPECT_LT(outcome.report.delays.by_class[audit::kSmooth].p99, 30ms);
  // The next candidates have taken over: there are little more than 12 slice datagrams a millisecond.
  EXPECT_LT(outcome.allocators[0].messages[wire::Envelope::kSliceFieldNumber - 1], 800 * 16);
}

}  // namespace
}  // namespace tidegate::sim
