// Allocators that a healthy fleet already keeps busy must get over any overload by themselves.
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

constexpr std::uint16_t kServers = 300;

class LeaseStorm : public testing::Test {
 protected:
  // The heartbeats of the healthy fleet take a fifth of each allocator, as those of 1,800 servers would.
  LeaseStorm() {
    constexpr int kSlowdown = 6;
    region.plan.conditions.allocator_code = {.step = kSlowdown * 1us, .message = kSlowdown * 5us};
    region.offer(region.script.add_group("acme", mbps(20)), mbps(30), 1250, {kServers - 2, kServers - 1});
  }

  void expect_the_floor_after(Duration repair) {
    region.plan.scenario.duration = repair + 2500ms;
    const audit::Report report = region.play();
    ASSERT_FALSE(report.watched.empty());
    EXPECT_GT(report.watched.front().floor_scored_until, region.plan.scenario.duration - 100ms);
  }

  Sharers region{kServers, 1min};
};

TEST_F(LeaseStorm, EndsAfterAColdStart) { expect_the_floor_after(0s); }

TEST_F(LeaseStorm, EndsAfterAShortPauseOfAllAllocators) {
  region.script.fault(0s, "pause", "a0-2");
  region.script.fault(500ms, "resume", "all");
  expect_the_floor_after(500ms);
}

TEST_F(LeaseStorm, EndsAfterAPauseThatLeftTheFleetOnEvenShares) {
  region.script.fault(0s, "pause", "a0-2");
  region.script.fault(2s, "resume", "all");
  expect_the_floor_after(2s);
}

TEST_F(LeaseStorm, EndsAfterAThirdOfTheServersReturnAtOnce) {
  region.script.fault(0s, "partition", "s0-99");
  region.script.fault(1s, "heal");
  expect_the_floor_after(1s);
}

}  // namespace
}  // namespace tidegate::sim
