// Packets may reach the next hop closer together than they left, and the strict cap is judged there.
#include <gtest/gtest.h>

#include "audit/terms.h"
#include "sim/random_plan.h"
#include "sim/render.h"
#include "sim/story.h"

namespace tidegate::sim {
namespace {

constexpr Duration kJitter = 2ms;

// The allocators die, and then every server gets twice its share of 10 Mbps, all at the same moments.
// Packets of `short_bytes`, if any, come beside those.
double fullest_headless_second(std::uint16_t servers, std::uint16_t bytes, std::uint32_t train,
                               std::uint16_t short_bytes = 0, std::uint64_t seed = 1) {
  Story story(10s, seed);
  story.plan.scenario.servers = servers;
  story.plan.conditions.sink_jitter = kJitter;
  story.script.set_cap(story.group, scenario::mbps(10));
  story.script.fault(500ms, "kill", "a0-2");
  for (std::uint16_t server = 0; server < servers; ++server) {
    story.script.offer(story.group, {.start = 3s,
                                     .end = kForever,
                                     .rate = {20'000'000U / servers},
                                     .bytes = bytes,
                                     .pacing = train > 1 ? scenario::Pacing::kBurst : scenario::Pacing::kEven,
                                     .burst = train,
                                     .servers = {server}});
    if (short_bytes == 0) continue;
    story.script.offer(story.group, {.start = 3s,
                                     .end = kForever,
                                     .rate = {1'000'000U / servers},
                                     .bytes = short_bytes,
                                     .servers = {server}});
  }
  const double fullest = story.play().worst_strict_range.highest;
  EXPECT_GT(fullest, 0.8);
  return fullest;
}

TEST(Jitter, PutsNoTwoTrainsOfAnEvenShareIntoOneSecond) {
  EXPECT_LE(fullest_headless_second(4, 1500, 10), audit::kTolerated);
  EXPECT_LE(fullest_headless_second(12, 4000, 10), audit::kTolerated);
}

TEST(Jitter, PutsNoExtraPacketOfAThinEvenShareIntoOneSecond) {
  EXPECT_LE(fullest_headless_second(24, 8600, 3), audit::kTolerated);
  EXPECT_LE(fullest_headless_second(64, 2440, 3), audit::kTolerated);
}

// The short ones fill what the long ones leave of each share.
TEST(Jitter, PutsNoExtraPacketOfMixedSizesIntoOneSecond) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_LE(fullest_headless_second(96, 2400, 2, 253, seed), audit::kTolerated);
    EXPECT_LE(fullest_headless_second(64, 2076, 3, 803, seed), audit::kTolerated);
  }
}

TEST(Jitter, PassesNoCapThroughStorms) {
  for (const std::uint64_t seed : {19, 49, 104, 124, 128}) {
    Plan plan = random_plan(seed);
    plan.conditions.sink_jitter = kJitter;
    for (const Violation& violation : run_trial(plan).violations)
      ADD_FAILURE() << "seed " << seed << ": " << to_string(violation);
  }
}

}  // namespace
}  // namespace tidegate::sim
