// Customers that ask for more tokens than the owner can answer.
#include "sim/known_miss.h"
#include "sim/random_plan.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// `slowdown` times what the daemon takes on a server's core.
CodeTime slow_code(int slowdown) {
  return {.step = slowdown * 1us, .message = slowdown * 5us, .slice_byte = slowdown * 100ns};
}

// Both ways, in 230,000 packets a second that the owner could not answer one by one.
void add_full_ceilings(Sharers& region, Duration until) {
  const std::uint32_t group = region.script.add_group("swamper", mbps(2000));
  for (int i = 0; i < 40; ++i) {
    region.offer(group, mbps(13), 576, server_range(0, region.script.servers()));
    region.send_last_row_to_new_member(group);
    scenario::Row& row = region.last_row();
    row.end = until;
    region.plan.scenario.groups[group].ceilings.push_back(
        {Prefix::single(row.destination), {mbps(10), mbps(10)}});
    region.script.send(row.destination, row.source, row);
  }
}

TEST(SwampedOwner, CostsOnlyTheGroupWhoseCeilingsSwampIt) {
  Sharers region(48, 4s);
  region.plan.conditions.allocator_code = slow_code(3);
  region.offer(region.script.add_group("thin", mbps(10)), mbps(15), 1250, server_range(0, 48));
  region.offer(region.script.add_group("dense", mbps(20)), mbps(30), 1250, {0, 1});
  add_full_ceilings(region, 4s);
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations)
    EXPECT_EQ(violation.check, "floor") << violation.detail;
  for (const audit::Breach& breach : outcome.report.breaches)
    EXPECT_TRUE(breach.place.group.starts_with("swamper")) << breach.place.group << ": " << breach.detail;
  EXPECT_GT(outcome.report.watched.at(0).floor_seconds, 2);
  EXPECT_LT(outcome.report.shortfall.total.shortfall(), 0.5);
}

void add_flood_everywhere(Sharers& region, int slowdown) {
  region.plan.conditions.allocator_code = slow_code(slowdown);
  region.offer(region.script.add_group("bystander", mbps(10)), mbps(15), 1250, server_range(0, 96));
  region.offer(region.script.add_group("flooded", mbps(10)), mbps(840), 576, server_range(0, 96));
  region.last_row().start = 600ms;
}

TEST(SwampedOwner, GetsOverAFloodOnEveryServer) {
  Sharers region(96, 4s);
  add_flood_everywhere(region, 3);
  region.expect_floor_above(0.9);
}

// Heartbeats and frames alone then take all of its time, and the flood's onset stops every pool for a moment.
TEST(FloorKnownIssue, AFloodOnAnOwnerWithAnEighthOfACore) {
  double floor = 1;
  for (std::uint64_t seed = 1; seed <= 12 && floor >= kFloor; ++seed) {
    Sharers region(96, 5s, seed);
    add_flood_everywhere(region, 8);
    const Outcome outcome = simulate(region.plan, {});
    for (const Violation& violation : outcome.violations)
      EXPECT_EQ(violation.check, "floor") << violation.detail;
    floor = outcome.report.watched.at(0).floor.value_or(1);
  }
  expect_known_miss("asks-swamp-the-owner", floor, 0.75);
}

// The case that first showed it.
TEST(SwampedOwner, GetsOverTheRecordedFlood) {
  for (const Violation& violation : simulate(random_plan(42'000'192, Family::kLoads), {}).violations)
    ADD_FAILURE() << violation.detail;
}

// A slow server carries 200 caps with trains. Those are huge, but the probe beside them is smooth.
TEST(SwampedServer, StillReadsItsPackets) {
  for (const Violation& violation : simulate(random_plan(9'101'000, Family::kLoads), {}).violations)
    EXPECT_EQ(violation.check, kHugeTrainsCheck) << violation.detail;
}

}  // namespace
}  // namespace tidegate::sim
