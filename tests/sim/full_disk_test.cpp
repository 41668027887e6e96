// Replicas that restart on a disk that takes no write.
#include "sim/story.h"

namespace tidegate::sim {
namespace {

// a0 misses the changes of three seconds and an election. Later the majority needs it.
TEST(ScriptedFullDisk, AReplicaThatRestartsBehindRenewsLeases) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    Story story(13s, seed);
    story.flood({0}, 9s);
    story.plan.callers = 2;
    story.plan.time_between_calls = 50ms;
    if ((seed & 1U) != 0) story.plan.snapshot_bytes = 1000;
    story.script.fault(1s, "kill", "a0");
    story.mishap(1s, (seed & 2U) != 0 ? Mishap::Kind::kFullDisk : Mishap::Kind::kStuckDisk, "a0", 20s);
    story.script.fault(3s, "stop", "a1");
    story.script.fault(3500ms, "start", "a1");
    story.script.fault(6s, "start", "a0");
    story.script.fault((seed & 4U) != 0 ? 5s : 7s, "kill", (seed & 8U) != 0 ? "a1" : "a2");
    const audit::Totals totals = story.play().totals;
    EXPECT_GT(static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.45);
  }
}

}  // namespace
}  // namespace tidegate::sim
