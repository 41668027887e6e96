// A cut is acknowledged, every replica dies, and two start again, one of them on a disk from before the cut.
#include <gtest/gtest.h>

#include "consensus/seeds.h"
#include "sim/story.h"

namespace tidegate::sim {
namespace {

// No server hears of the cut, and slow disks keep the replicas at their gates, so leases rest on their
// attestations alone. TIDEGATE_SEEDS=FIRST-LAST plays other seeds.
TEST(ScriptedOldDisk, NoLeaseIsRenewedOnTheOldCap) {
  for (const std::uint64_t seed : consensus::seeds_to_play("1-16")) {
    SCOPED_TRACE(seed);
    Story story(8s, seed);
    auto& random = story.script.random();
    story.plan.conditions.delay = random.chance(0.5) ? 50us : 2ms;
    story.flood({0, 1}, 3s);
    story.seat_a0();
    story.script.fault(1500ms, "save_disk", "a0-2");
    story.mishap(1900ms, Mishap::Kind::kLostFeed, "s0-3", 700ms);
    if (random.chance(0.3)) story.script.fault(1900ms, "partition", "a2", "a0-1");
    story.script.change(2s, {.group = story.group, .caps = {scenario::mbps(10), scenario::mbps(10)}});
    const Duration crash = 2s + 1ms * (20 + random.below(300));
    const std::string old = fmt::format("a{}", random.below(3));
    const std::string other = fmt::format("a{}", (old[1] - '0' + 1 + random.below(2)) % 3);
    story.script.fault(crash, "kill", "a0-2 s0-3");
    story.script.fault(crash, "rewind", old);
    story.script.fault(crash, "heal");
    story.script.fault(2400ms, "slow_disk", "a0-2", "delay_ms=3000");
    story.script.fault(2500ms, "start", old + " s0-3");
    story.script.fault(2500ms + 1ms * random.below(3000), "start", other);
    for (const audit::Breach& breach : simulate(story.plan, {}).report.breaches)
      EXPECT_EQ(breach.proof, audit::Proof::kShortfall) << breach.detail;
  }
}

}  // namespace
}  // namespace tidegate::sim
