#include "sim/random_planner.h"

#include <array>
#include <bit>
#include <limits>

#include "scenario/random.h"

namespace tidegate::sim {
namespace {

using CapPlan = tidegate::Plan;
using scenario::Random;

[[nodiscard]] Random random_for(const Situation& situation) {
  std::uint64_t state = situation.cap.bits_per_second;
  const auto mix = [&](double value) { state = Random(state, std::bit_cast<std::uint64_t>(value)).next(); };
  mix(situation.pooled.rate);
  mix(situation.asked.rate);
  for (const Claim& claim : situation.claims) {
    mix(claim.demand.rate);
    mix(claim.slice);
  }
  return Random(state);
}

template <typename Number>
[[nodiscard]] Number absurd(Random& random, double usual) {
  using Range = std::numeric_limits<Number>;
  const std::array extremes{Number{0},    Number{1},         Range::lowest(),
                            Range::max(), Range::infinity(), Range::quiet_NaN()};
  if (random.chance(0.3)) return extremes.at(random.below(extremes.size()));
  return static_cast<Number>(usual * random.log_between(0.001, 4) * (random.chance(0.2) ? -1 : 1));
}

[[nodiscard]] CapPlan absurd_plan(const Situation& situation, Random& random) {
  const double cap = bytes_per_second(kWholeCap, situation.cap);
  const auto span = [&] { return Duration{absurd<std::int64_t>(random, 1e9)}; };
  CapPlan plan{.needs_defaults = random.chance(0.5),
               .load = absurd<double>(random, 1),
               .is_loaded = random.chance(0.5),
               .fairness = {.chance = absurd<float>(random, 1),
                            .fair_rate = absurd<float>(random, cap),
                            .full = random.chance(0.5),
                            .huge_trains = random.chance(0.5)},
               .pool = {.burst = absurd<double>(random, cap),
                        .queue = span(),
                        .lump = absurd<double>(random, cap),
                        .spread = absurd<double>(random, cap),
                        .catch_up = span(),
                        .debt = span()}};
  plan.slices.resize(random.chance(0.1) ? random.below(200) : situation.claims.size());
  for (CapPlan::Slice& slice : plan.slices) slice = {absurd<Share>(random, kWholeCap), random.chance(0.5)};
  return plan;
}

// Nothing holds traffic back but the ledger and the meters, and shares keep moving between busy servers.
[[nodiscard]] CapPlan greedy_plan(const Situation& situation, Random& random) {
  CapPlan plan{.needs_defaults = random.chance(0.5),
               .load = 10,
               .is_loaded = true,
               .pool = {.burst = bytes_per_second(kWholeCap, situation.cap), .queue = 100ms, .debt = 1s}};
  const bool pool_has_all = random.chance(0.2);
  for (const Claim& claim : situation.claims) {
    Share share = claim.slice;
    if (random.chance(0.3)) share = to_share(random.log_between(0.01, 2));
    plan.slices.push_back({pool_has_all || claim.demand.rate == 0 ? 0 : share});
  }
  return plan;
}

[[nodiscard]] CapPlan lapsing_plan(const Situation& situation, Random& random) {
  if (random.chance(0.9)) return plan(situation);
  return random.chance(0.5) ? absurd_plan(situation, random) : greedy_plan(situation, random);
}

template <CapPlan (*make)(const Situation&, Random&)>
[[nodiscard]] CapPlan propose(const Situation& situation) {
  Random random = random_for(situation);
  return make(situation, random);
}

}  // namespace

Planner random_planner(std::uint64_t seed) {
  constexpr std::array<Planner, 3> kManners{propose<absurd_plan>, propose<greedy_plan>,
                                            propose<lapsing_plan>};
  return kManners.at(seed % kManners.size());
}

}  // namespace tidegate::sim
