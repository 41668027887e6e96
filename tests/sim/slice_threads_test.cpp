// Whole regions whose allocators run their shards on several cores.
#include "sim/random_plan.h"
#include "sim/render.h"
#include "sim/sharing_story.h"
#include "sim/trial.h"

namespace tidegate::sim {
namespace {

constexpr ShardMap kShards{.count = 24};

// Each byte of a slice message is so dear that a hundred small caps need several cores on each allocator.
constexpr CodeTime kDearCode{.step = 1us, .message = 5us, .slice_byte = 5us};

Outcome play_full_caps(std::uint32_t threads, const CodeTime& code) {
  Sharers region(8, 4s);
  for (int i = 0; i < 96; ++i)
    region.offer(region.script.add_group("full" + std::to_string(i), mbps(3)), mbps(5), 1500,
                 server_range(0, 8));
  region.plan.conditions.shards = kShards;
  region.plan.conditions.slice_threads.count = threads;
  region.plan.conditions.allocator_code = code;
  return simulate(region.plan, {});
}

std::uint64_t slice_datagrams(const std::vector<Costs>& senders) {
  Costs sum;
  for (const Costs& sender : senders) sum += sender;
  return sum.messages[wire::Envelope::kSliceFieldNumber - 1];
}

TEST(SliceThreads, EightKeepTheFloorsThatOneCannotWithNoMoreDatagrams) {
  const Outcome eight = play_full_caps(8, kDearCode);
  for (const Violation& violation : eight.violations) ADD_FAILURE() << to_string(violation);
  EXPECT_EQ(std::ranges::count(play_full_caps(1, kDearCode).violations, "floor", &Violation::check), 1);
  const Outcome one_fast = play_full_caps(1, {});
  EXPECT_LE(slice_datagrams(eight.servers), slice_datagrams(one_fast.servers));
  EXPECT_LE(slice_datagrams(eight.allocators), slice_datagrams(one_fast.allocators));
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
