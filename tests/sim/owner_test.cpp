// The owner of the slices, under slow disks and slow paths.
#include <gmock/gmock.h>

#include <set>

#include "sim/random_plan.h"
#include "sim/story.h"
#include "sim/trial.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

using testing::HasSubstr;

std::string trace_of(const Story& story) {
  std::string text;
  const Outcome outcome =
      simulate(story.plan, {}, {.write = [&](std::string_view line) { (text += line) += '\n'; }});
  for (const Violation& violation : outcome.violations)
    ADD_FAILURE() << violation.check << ": " << violation.detail;
  return text.substr(text.find("FAULT"));
}

// Each election takes seconds, and clients keep writing.
TEST(ScriptedSlowDisks, CostNoLeaseEvenWhenTheLeaderDies) {
  for (const std::string_view dies : {"", "leader", "owner"}) {
    Story story(12s);
    story.plan.callers = 3;
    story.plan.time_between_calls = 100ms;
    story.flood({0, 1});
    story.script.fault(1s, "slow_disk", "a0-2 s0-3", "delay_ms=900");
    if (!dies.empty()) story.script.fault(4s, "kill", dies);
    EXPECT_THAT(trace_of(story), testing::Not(HasSubstr(" is grace")));
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

// Clients write throughout, and each write takes 450 ms. Twice the cap is offered for the last second, of
// which even shares would pass a quarter.
Story with_slow_disks(std::uint64_t seed, std::uint16_t replicas, Duration length = 8s) {
  Story story(length, seed, replicas);
  story.plan.callers = 3;
  story.plan.time_between_calls = 100ms;
  story.flood({0, 1}, length - 1s);
  story.script.fault(1s, "slow_disk", fmt::format("a0-{}{}", replicas - 1, seed % 2 == 0 ? "" : " s0-3"),
                     "delay_ms=450");
  return story;
}

std::uint64_t slow_disk_seeds(std::uint64_t usual) {
  const char* const wanted = std::getenv("TIDEGATE_SLOW_DISK_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return wanted == nullptr ? usual : std::stoul(wanted);
}

void expect_floor(const Story& story) {
  const audit::Totals totals = story.play().totals;
  EXPECT_GT(static_cast<double>(totals.received) / static_cast<double>(totals.sent), 0.45);
}

TEST(ScriptedSlowDisks, TrafficIsAtItsFloorWithinTwoSecondsOfARestartThatCompletesTheMajority) {
  for (std::uint64_t seed = 0; seed < slow_disk_seeds(60); ++seed) {
    SCOPED_TRACE(seed);
    const std::uint16_t replicas = seed % 5 == 0 ? 5 : 3;
    Story story = with_slow_disks(seed, replicas);
    scenario::Random& random = story.script.random();
    const auto first = random.below(replicas);
    const auto name = [&](std::uint64_t nth) { return fmt::format("a{}", (first + nth) % replicas); };
    const std::string returns = name(random.below(2));
    const bool old_disk = random.chance(0.3);
    if (old_disk) story.script.fault(1500ms, "save_disk", returns);
    const Duration last_kill = 4s + 1ms * random.below(1900);
    const Duration head_start = random.chance(0.5) ? 0ms : 1ms * random.below(2000);
    for (std::uint16_t nth = 0; nth <= replicas / 2; ++nth)
      story.script.fault(nth == 0 ? last_kill - head_start : last_kill, "kill", name(nth));
    story.script.fault(6s, old_disk ? "rewind" : "start", returns);
    expect_floor(story);
  }
}

TEST(ScriptedSlowDisks, TrafficIsAtItsFloorWithinTwoSecondsOfARestartOnAnEmptyDisk) {
  for (std::uint64_t seed = 0; seed < slow_disk_seeds(12); ++seed) {
    SCOPED_TRACE(seed);
    Story story = with_slow_disks(seed, 3);
    const std::string returns = fmt::format("a{}", seed % 3);
    story.script.fault(4s + 1ms * story.script.random().below(1900), "kill",
                       fmt::format("{} a{}", returns, (seed + 1) % 3));
    story.script.fault(6s, "wipe", returns);
    expect_floor(story);
  }
}

TEST(ScriptedSlowDisks, TrafficIsAtItsFloorTwoSecondsAfterAPowerCutOfEveryReplica) {
  // In these, the witnesses are still syncing a change that the servers have when the replicas first ask.
  std::set<std::uint64_t> seeds = {59, 387, 639};
  for (std::uint64_t seed = 0; seed < slow_disk_seeds(24); ++seed) seeds.insert(seed);
  for (const std::uint64_t seed : seeds) {
    SCOPED_TRACE(seed);
    Story story = with_slow_disks(seed, 3, 9s);
    story.script.fault(4s + 1ms * story.script.random().below(1900), "kill", "a0-2");
    story.script.fault(6s, "start", seed % 4 < 2 ? "a0-2" : "a0-1");
    expect_floor(story);
  }
}

// The change is on both disks, and the witnesses have not synced it. Only an election can decide it.
TEST(ScriptedSlowDisks, KnownIssueTwoReplicasThatRestartDuringAWriteMissTheFloor) {
  double least = 1;
  for (const char* delay : {"delay_ms=1200", "delay_ms=1400", "delay_ms=1600"}) {
    Story story(8s);
    story.flood({0, 1}, 7s);
    story.script.fault(1s, "slow_disk", "a0-2 s0-3", delay);
    story.script.change(4200ms, {.group = story.group, .caps = {scenario::mbps(41), scenario::mbps(41)}});
    story.script.fault(5900ms, "kill", "a0-2");
    story.script.fault(6s, "start", "a0-1");
    const audit::Totals totals = story.play().totals;
    least = std::min(least, static_cast<double>(totals.received) / static_cast<double>(totals.sent));
  }
  EXPECT_GT(least, 0.2);
  known_issue::fails("restarted-majority-waits", [&] { EXPECT_GT(least, 0.45); });
}

TEST(ScriptedSlowDisks, TwoRestartedReplicasNeedNoWriteToReachTheFloor) {
  for (const char* delay : {"delay_ms=1200", "delay_ms=5000"}) {
    Story story(8s);
    story.flood({0, 1}, 7s);
    story.script.fault(1s, "slow_disk", "a0-2 s0-3", delay);
    story.script.fault(4s, "kill", "a0-2");
    story.script.fault(6s, "start", "a0-1");
    expect_floor(story);
  }
}

// No server hears of the cut, so only the witnesses can show that it was made.
TEST(ScriptedOwner, NoneIsChosenWhileOnlyADeadReplicaHoldsAnAcknowledgedChange) {
  int acknowledged = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(6s, seed);
    story.seat_a0();
    story.script.fault(1500ms, "save_disk", "a1");
    story.mishap(1900ms, Mishap::Kind::kLostFeed, "s0-3", 10s);
    story.script.fault(1900ms, "partition", "a2", "a0-1");
    story.script.change(2s, {.group = story.group, .caps = {scenario::mbps(10), scenario::mbps(10)}});
    story.script.fault(2300ms, "kill", "a0-1");
    story.script.fault(2300ms, "rewind", "a1");
    story.script.fault(2300ms, "heal");
    const std::string trace = trace_of(story);
    // The client picks a replica at random, and may have waited for the one that is cut off.
    if (trace.find(" answered at version") > trace.find("FAULT rewind")) continue;
    ++acknowledged;
    EXPECT_THAT(trace.substr(trace.find("FAULT rewind")), testing::Not(HasSubstr(" owns the slices")));
  }
  EXPECT_GT(acknowledged, 0);
}

// The owner prices tokens by its own copy of the cap. Slow paths first make the two replicas that reach the
// servers slow to challenge each other, and a stuck disk keeps the lead from the last owner.
TEST(ScriptedOwner, OneThatLagsKeepsNoOldCapInForce) {
  for (const std::uint32_t mbps : {10, 70}) {
    SCOPED_TRACE(mbps);
    Story story(37s);
    story.script.offer(story.group, {.start = 26s,
                                     .end = kForever,
                                     .rate = scenario::mbps(100),
                                     .bytes = 1500,
                                     .pacing = scenario::Pacing::kBurst,
                                     .burst = 8,
                                     .servers = {0, 1, 2, 3}});
    story.script.fault(0s, "partition", "a2", "s0-3");
    for (const Duration at : {1s, 3s, 5s, 7s, 9s, 11s, 14s, 16s, 23s, 25s}) {
      story.script.fault(at, "degrade", "owner", "delay_ms=40");
      story.script.fault(at + 1400ms, "heal");
      story.script.fault(at + 1400ms, "partition", "a2", "s0-3");
    }
    story.mishap(27s, Mishap::Kind::kStuckDisk, "owner", 2s);
    story.script.change(27100ms, {.group = story.group, .caps = {scenario::mbps(41), scenario::mbps(41)}});
    story.mishap(29s, Mishap::Kind::kSlowLog, "owner", 9s);
    story.script.change(31s, {.group = story.group, .caps = {scenario::mbps(mbps), scenario::mbps(mbps)}});
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

TEST(ScriptedOwner, EachChangeOfLeaderOrOwnerHasItsReason) {
  Story story(9s);
  story.flood({0});
  Duration at = 1s;
  for (const char* action : {"stop", "kill"}) {
    for (const char* role : {"leader", "owner"}) {
      story.script.fault(at, action, role);
      story.script.fault(at + 500ms, "start", "all");
      at += 2s;
    }
  }
  const std::string trace = trace_of(story);
  for (const char* news : {"no longer leads: it is stopping", " handed over", " had fallen silent",
                           "no longer owns the slices: ", " is stopping", " had been out of touch for "}) {
    EXPECT_THAT(trace, HasSubstr(news));
  }
}

// Most of its answers come within 50 ms, but a pool behind such a path misses the floor.
TEST(ScriptedOwner, ThinFlowsKeepTheFloorWhenItsPathIsALittleSlowAndLossy) {
  for (const char* path : {"delay_ms=12 jitter_ms=20", "delay_ms=12 jitter_ms=5 loss=0.1"}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      Story story(8s, seed);
      story.plan.scenario.servers = 12;
      story.script.set_cap(story.group, scenario::mbps(10));
      story.script.offer(story.group, {.end = kForever,
                                       .rate = scenario::mbps(14),
                                       .bytes = 4000,
                                       .pacing = scenario::Pacing::kPoisson,
                                       .servers = scenario::server_range(0, 12)});
      story.script.fault(1s, "degrade", "owner", path);
      EXPECT_THAT(trace_of(story), HasSubstr("graded their paths")) << path << seed;
      story.expect_floor_owed_and_kept_to_the_end();
    }
  }
}

// In these the owner is on a slow path while half of the servers are out of reach.
TEST(Trial, AnOwnerOnASlowPathStarvesNobody) {
  for (const std::uint64_t seed : {9'094'262, 9'137'389}) {
    for (const Violation& violation : run_trial(random_plan(seed)).violations)
      ADD_FAILURE() << "seed " << seed << ": " << violation.check << ": " << violation.detail;
  }
}

}  // namespace
}  // namespace tidegate::sim
