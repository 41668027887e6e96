// Whole regions whose allocators run their shards on several cores.
#include "sim/random_plan.h"
#include "sim/render.h"
#include "sim/sharing_story.h"
#include "sim/trial.h"

namespace tidegate::sim {
namespace {

constexpr ShardMap kShards{.count = 24};

// Each byte of a slice message is so dear that a hundred small caps need several cores on each allocator.
std::vector<Violation> play_full_caps(std::uint32_t threads) {
  Sharers region(8, 4s);
  for (int i = 0; i < 96; ++i)
    region.offer(region.script.add_group("full" + std::to_string(i), mbps(3)), mbps(5), 1500,
                 server_range(0, 8));
  region.plan.conditions.shards = kShards;
  region.plan.conditions.slice_threads.count = threads;
  region.plan.conditions.allocator_code = {.step = 1us, .message = 5us, .slice_byte = 5us};
  return simulate(region.plan, {}).violations;
}

TEST(SliceThreads, EightKeepTheFloorsThatOneCannot) {
  for (const Violation& violation : play_full_caps(8)) ADD_FAILURE() << to_string(violation);
  const std::vector<Violation> alone = play_full_caps(1);
  EXPECT_TRUE(std::ranges::count(alone, "floor", &Violation::check) == 1);
}

TEST(SliceThreads, RestlessOnesKeepEveryPromiseThroughFaults) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    Plan plan = random_plan(seed, Family::kStorms);
    plan.conditions.shards = kShards;
    plan.conditions.slice_threads = {.count = 3, .restless = true};
    plan.conditions.random_planner = seed % 2 == 1;
    for (const Violation& violation : run_trial(plan).violations)
      ADD_FAILURE() << seed << ": " << to_string(violation);
  }
}

}  // namespace
}  // namespace tidegate::sim
