#include "sim/random_plan.h"

#include <algorithm>
#include <numeric>

#include "node/oldest_level.h"
#include "scenario/script.h"

namespace tidegate::sim {
namespace {

using scenario::Random;

constexpr std::int64_t kDriftRangePpm = 999;
constexpr double kMostPacketWork = 0.3;            // Of a core.
constexpr std::uint64_t kSeedsPerOldestLevel = 5;  // One of so many plays a region before its upgrade.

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

// What every family draws first.
Plan healing_plan(Random& random, scenario::Scenario region) {
  Plan plan = plan_for(std::move(region));
  plan.conditions = random_conditions(random);
  plan.heals = true;
  plan.scenario.watched = {std::string(kProbeGroup)};
  if (random.chance(0.5)) plan.tolerated_dead = 0;
  // The alone rate is then as large as it can be.
  if (random.chance(0.5)) plan.max_servers = plan.scenario.servers;
  return plan;
}

Plan storms_plan(std::uint64_t seed) {
  Random random(seed, 1);
  const auto servers = static_cast<std::uint16_t>(seed % 1000 == 999 ? 96 : 4 + random.below(21));
  const auto allocators = static_cast<std::uint16_t>(random.chance(0.15) ? 5 : 3);
  Plan plan = healing_plan(random, {.servers = servers, .allocators = allocators, .seed = seed});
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

// From a third of what the daemons take on a server's core to three times as much.
CodeTime random_code_time(Random& random) {
  const double slowdown = random.log_between(1.0 / 3, 3);
  const auto slowed = [&](Duration usual) { return from_seconds(to_seconds(usual) * slowdown); };
  return {.step = slowed(1us), .message = slowed(5us), .slice_byte = slowed(100ns), .packet = slowed(1us)};
}

// A server that cannot read its packets owes no floor, so a region with more of them gets faster servers.
void fit_servers_to_traffic(const scenario::Scenario& scenario, CodeTime& code) {
  std::vector<double> packets_per_second(scenario.servers);
  for (const scenario::Row& row : scenario.rows) {
    for (const std::uint16_t server : row.servers)
      packets_per_second[server] += row.packets_per_second() / static_cast<double>(row.servers.size());
  }
  code.packet = std::min(code.packet, from_seconds(kMostPacketWork / std::ranges::max(packets_per_second)));
}

Plan loads_plan(std::uint64_t seed) {
  using enum Scene;
  Random random(seed, 2);
  const Scene scene = one_of(random, {kMove, kMove, kMove, kMove, kMove, kTrains, kTrains, kTrains, kCrowd,
                                      kCrowd, kFanIn, kFanIn, kFanOut, kScan, kFlood, kFlood, kFast});
  const bool stormy = random.chance(0.5);
  const std::uint32_t servers = random.chance(0.12)             ? 48 + random.below(49)
                                : !stormy && random.chance(0.2) ? 1 + random.below(3)
                                                                : 4 + random.below(21);
  Plan plan = healing_plan(random, {.servers = static_cast<std::uint16_t>(servers),
                                    .allocators = static_cast<std::uint16_t>(random.chance(0.15) ? 5 : 3),
                                    .duration = scene == kMove ? 9s : 6s,
                                    .seed = seed});
  plan.pause_patience = one_of<Duration>(random, {5ms, 200ms, 200ms});

  // A stream of its own, so that a new kind of fault leaves the other draws as they are.
  if (Random weather(seed, 3); stormy) add_short_storm(weather, plan);
  add_scene(random, scene, plan.scenario);
  if (random.chance(0.6)) {
    plan.conditions.allocator_code = random_code_time(random);
    plan.conditions.server_code = random_code_time(random);
    fit_servers_to_traffic(plan.scenario, plan.conditions.server_code);
  }
  return plan;
}

Plan ceilings_plan(std::uint64_t seed) {
  Random random(seed, 4);
  const auto servers = static_cast<std::uint16_t>(4 + random.below(21));
  Plan plan = healing_plan(random, {.servers = servers, .allocators = 3, .duration = 10s, .seed = seed});
  add_random_groups(random, plan.scenario);
  add_short_storm(random, plan);
  add_random_changes(random, plan.scenario);
  std::ranges::stable_sort(plan.scenario.events, {}, &scenario::Event::at);
  add_random_traffic(random, plan.scenario);
  add_random_ceilings(random, plan.scenario);
  return plan;
}

Plan shapes_plan(std::uint64_t seed) {
  using enum Shape;
  Random random(seed, 5);
  const auto shape = static_cast<Shape>(seed % kShapeCount);
  const bool swamps = shape == kFullCeilings || shape == kFloodEverywhere;
  const double large = swamps ? 0.5 : shape == kLongPath || shape == kLapsedLease ? 0.3 : 0.03;
  const auto servers =
      static_cast<std::uint16_t>(random.chance(large) ? 48 + random.below(49) : 4 + random.below(21));
  Plan plan =
      healing_plan(random, {.servers = servers, .allocators = 3, .duration = swamps ? 5s : 7s, .seed = seed});
  add_shape(random, shape, plan);
  if (swamps) plan.conditions.allocator_code = random_code_time(random);
  return plan;
}

Plan zones_plan(std::uint64_t seed) {
  Plan plan = storms_plan(seed);
  Random random(seed, 6);
  scenario::Scenario& scenario = plan.scenario;
  scenario.zones = static_cast<std::uint16_t>(3 + random.below(std::min(3, scenario.servers - 2)));
  // Such a storm removes up to half of the servers, which other limits might refuse.
  const auto drains = [](const Mishap& mishap) {
    return mishap.kind == Mishap::Kind::kDrainServers || mishap.kind == Mishap::Kind::kDeclareOff;
  };
  const bool keeps_all = std::ranges::none_of(plan.mishaps, drains);
  scenario.tolerates_zone = keeps_all && random.chance(0.5);
  for (std::uint32_t count = random.below(4); count > 0; --count) {
    NewLimits& limits = plan.new_limits.emplace_back();
    const TrueTime fault = scenario.events[random.below(scenario.events.size())].at;
    limits.at = std::clamp<TrueTime>(fault - 1ms * random.below(3000), 0s, scenario.duration - 5s);
    limits.min_cap_divisor = plan.import_at ? 1 : one_of(random, {1U, 10U});  // No raise during an import.
    limits.max_servers = one_of<std::uint32_t>(random, {scenario.servers, 1024});
    if (!keeps_all || random.chance(0.6)) limits.tolerated_dead = random.below(scenario.servers / 2U);
  }
  return plan;
}

Plan downloads_plan(std::uint64_t seed) {
  Random random(seed, 7);
  const auto servers = one_of<std::uint16_t>(random, {1, 4, 16});
  const Rate cap = times(scenario::mbps(1000), random.log_between(1, 100));
  Plan plan = healing_plan(random, {.servers = servers, .allocators = 3, .duration = 12s, .seed = seed});
  plan.scenario.watched.clear();
  plan.conditions.workers = {.count = one_of<std::size_t>(random, {1, 4}), .row_is_one_flow = true};
  scenario::Script script(plan.scenario, "downloads");
  script.add_group(std::string(kProbeGroup), cap);
  const std::vector<std::uint16_t> carriers = random_carriers(random, servers);
  Download download{.congestion = one_of(random, {Congestion::Kind::kCubic, Congestion::Kind::kBbr}),
                    .round_trip = one_of<Duration>(random, {200us, 2ms, 20ms, 100ms}),
                    .link = times(cap, random.between(2, 5)),
                    .most_segments = 43};
  const bool ecn = download.congestion == Congestion::Kind::kCubic && random.chance(0.3);
  for (std::uint32_t flows = one_of(random, {1U, 8U, 64U}); download.row < flows; ++download.row) {
    const std::uint16_t server = carriers[random.below(carriers.size())];
    script.offer(0, {.start = 1us * random.below(10'000),
                     .end = kForever,
                     .bytes = 1500,
                     .servers = {server},
                     .ecn = ecn,
                     .tcp = true});
    plan.downloads.push_back(download);
  }
  if (cap < scenario::mbps(3000) && random.chance(0.5)) {
    script.offer(0,
                 {.start = 1s * random.below(2),
                  .end = kForever,
                  .rate = times(cap, random.between(0.1, 0.8)),
                  .bytes = 1500,
                  .servers = carriers},
                 random.below(2));
  }
  return plan;
}

Plan takeovers_plan(std::uint64_t seed) {
  Plan plan = loads_plan(seed);
  Random random(seed, 58);
  plan.conditions.keeps_estates = true;
  plan.conditions.workers.count = one_of(random, {0U, 1U, 2U});
  for (TrueTime at = 200ms; at < plan.scenario.duration - 3s; at += random_span(random, 20ms, 1s)) {
    Mishap& takeover = plan.mishaps.emplace_back(Mishap{.kind = Mishap::Kind::kTakeover, .at = at});
    for (const std::uint16_t server : random_carriers(random, plan.scenario.servers))
      takeover.target.nodes.push_back(server_id(server));
  }
  return plan;
}

Plan networks_plan(std::uint64_t seed) {
  Plan plan = seed % 2 == 0 ? loads_plan(seed) : storms_plan(seed);
  Random random(seed, 59);
  plan.conditions.has_two_networks = true;
  plan.conditions.second_delay = one_of<Duration>(random, {0us, 0us, 100us, 1ms});
  for (TrueTime at = random_span(random, 10ms, 2s); at < plan.scenario.duration;) {
    const std::uint64_t way = random.below(3);
    Mishap& loss = plan.mishaps.emplace_back(Mishap{.kind = Mishap::Kind::kLostNetwork,
                                                    .at = at,
                                                    .length = random_span(random, 50ms, 10s),
                                                    .network = random.chance(0.3),
                                                    .loses_sent = way != 0,
                                                    .loses_received = way != 1});
    for (const std::uint16_t node :
         random_carriers(random, plan.scenario.servers + plan.scenario.allocators)) {
      loss.target.nodes.push_back(node < plan.scenario.servers ? server_id(node)
                                                               : allocator_id(node - plan.scenario.servers));
    }
    at += loss.length + random_span(random, 1s, 8s);
  }
  return plan;
}

// In most, an interval of the bills ends during the traffic.
Plan bills_plan(std::uint64_t seed) {
  constexpr Duration kStartOfAnInterval = 1'800'000'000s;
  Plan plan = seed % 2 == 0 ? ceilings_plan(seed) : storms_plan(seed);
  Random random(seed, 9);
  plan.conditions.wall_clock = kStartOfAnInterval - random_span(random, 1s, 60s);
  return plan;
}

Plan quotas_plan(std::uint64_t seed) {
  constexpr Duration kStartOfAMonth = 1'801'440'000s;
  Plan plan = bills_plan(seed);
  Random random(seed, 60);
  if (seed % 4 >= 2) plan.conditions.wall_clock = kStartOfAMonth - random_span(random, 3s, 30s);
  plan.sells_quotas = true;
  return plan;
}

Plan plan_of(std::uint64_t seed, Family family) {
  if (family == Family::kQuotas) return quotas_plan(seed);
  if (family == Family::kBills) return bills_plan(seed);
  if (family == Family::kTakeovers) return takeovers_plan(seed);
  if (family == Family::kNetworks) return networks_plan(seed);
  if (family == Family::kDownloads) return downloads_plan(seed);
  if (family == Family::kZones) return zones_plan(seed);
  if (family == Family::kShapes) return shapes_plan(seed);
  if (family == Family::kCeilings) return ceilings_plan(seed);
  return family == Family::kStorms ? storms_plan(seed) : loads_plan(seed);
}

}  // namespace

Plan random_plan(std::uint64_t seed, Family family) {
  Plan plan = plan_of(seed, family);
  if (seed % kSeedsPerOldestLevel == 0 && !plan.sells_quotas) plan.level = kOldestLevel;
  return plan;
}

std::vector<std::uint16_t> random_carriers(Random& random, std::size_t servers) {
  const std::size_t any = 1 + random.below(servers);
  return random_subset(random, one_of<std::size_t>(random, {1, 2, any, any, servers}), servers);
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
