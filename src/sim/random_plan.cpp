#include "sim/random_plan.h"

#include <algorithm>
#include <numeric>

namespace tidegate::sim {
namespace {

using scenario::Random;

constexpr std::int64_t kDriftRangePpm = 999;

// These stay within what the promises of speed assume, with room for a mild `degrade` on top.
Conditions random_conditions(Random& random) {
  Conditions conditions;
  conditions.delay = random_span(random, 20us, 2ms);
  conditions.jitter = random_span(random, 10us, 3ms);
  conditions.loss = one_of(random, {0.0, 0.0, 0.001, 0.01});
  conditions.duplicates = one_of(random, {0.0, 0.002, 0.02});
  conditions.timer_lateness = random_span(random, 50us, 2ms);
  conditions.disk_latency = random_span(random, 100us, 10ms);
  conditions.lost_answers = 0.1;
  conditions.slowest_clock_ppm = -one_of<std::int64_t>(random, {0, kDriftRangePpm / 2, kDriftRangePpm});
  conditions.fastest_clock_ppm = conditions.slowest_clock_ppm + kDriftRangePpm;
  return conditions;
}

}  // namespace

Plan random_plan(std::uint64_t seed) {
  Random random(seed, 1);
  const auto servers = static_cast<std::uint16_t>(seed % 1000 == 999 ? 96 : 4 + random.below(21));
  const auto allocators = static_cast<std::uint16_t>(random.chance(0.15) ? 5 : 3);
  Plan plan = plan_for({.servers = servers, .allocators = allocators, .seed = seed});
  plan.conditions = random_conditions(random);
  plan.heals = true;
  plan.scenario.watched = {std::string(kProbeGroup)};
  if (random.chance(0.5)) plan.tolerated_dead = 0;
  if (random.chance(0.5)) plan.max_servers = servers;  // The alone rate is then as large as it can be.
  if (random.chance(0.6)) plan.snapshot_bytes = one_of<std::size_t>(random, {256, 1024, 4096});
  plan.callers = one_of(random, {0U, 2U, 3U, 3U, 4U});
  plan.time_between_calls = random_span(random, 60ms, 1s);

  add_random_groups(random, plan.scenario);
  add_random_storms(random, plan, seed % 5000 == 4998);
  add_random_changes(random, plan.scenario);
  std::ranges::stable_sort(plan.scenario.events, {}, &scenario::Event::at);
  add_random_traffic(random, plan.scenario);
  plan.pause_patience = one_of<Duration>(random, {5ms, 200ms, 200ms});
  if (random.chance(0.1)) {
    plan.import_at = plan.scenario.events[random.below(plan.scenario.events.size())].at;
    plan.snapshot_bytes =
        64 << 10;  // In smaller pieces, a snapshot of its groups would take seconds to send.
  }
  return plan;
}

std::vector<std::uint16_t> random_subset(Random& random, std::size_t count, std::size_t of) {
  std::vector<std::uint16_t> indexes(of);
  std::iota(indexes.begin(), indexes.end(), 0);
  count = std::min(count, of);
  for (std::size_t i = 0; i < count; ++i) std::swap(indexes[i], indexes[i + random.below(of - i)]);
  indexes.resize(count);
  std::ranges::sort(indexes);
  return indexes;
}

Duration random_span(Random& random, Duration shortest, Duration longest) {
  return micros(to_micros(from_seconds(random.log_between(to_seconds(shortest), to_seconds(longest)))));
}

}  // namespace tidegate::sim
