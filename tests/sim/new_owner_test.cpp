// A new owner, and servers that neither greet it nor fall silent at once.
#include <gtest/gtest.h>

#include "sim/story.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

// The flows are thin, so they live on the pool.
TEST(ScriptedNewOwner, DoesNotWaitOutTheGraceOfServersWhosePathsFailedWithTheOldOwner) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Story story(4800ms, seed);
    story.plan.scenario.servers = 8;
    story.plan.tolerated_dead = 1;
    story.script.set_cap(story.group, mbps(10));
    story.script.offer(story.group, {.end = kForever,
                                     .rate = mbps(20),
                                     .bytes = 1500,
                                     .pacing = scenario::Pacing::kPoisson,
                                     .servers = scenario::server_range(0, 8)});
    story.script.fault(1s, "kill", "owner");
    story.script.fault(1s, "degrade", "s0-1", "delay_ms=100 jitter_ms=50 loss=0.1");
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

}  // namespace
}  // namespace tidegate::sim
