#pragma once

#include <cstdint>
#include <string_view>

#include "scenario/random.h"
#include "sim/plan.h"

namespace tidegate::sim {

// This group is over its ingress cap from start to end, and nothing about it changes.
inline constexpr std::string_view kProbeGroup = "probe";

// A region, its traffic, and storms of faults with calm in between. It lasts 30 s or more, and ends with
// every fault repaired. Each 1,000th seed has 96 servers, and each 5,000th loses its majority for ten
// minutes.
[[nodiscard]] Plan random_plan(std::uint64_t seed);

// ---- The parts of it, in the order in which they are drawn.

// The probe is group 0.
void add_random_groups(scenario::Random& random, scenario::Scenario& scenario);

// Sets the duration too.
void add_random_storms(scenario::Random& random, Plan& plan, bool long_outage);

// Changes to every group but the probe, most of them close to a fault.
void add_random_changes(scenario::Random& random, scenario::Scenario& scenario);

void add_random_traffic(scenario::Random& random, scenario::Scenario& scenario);

// Sorted, without repeats.
[[nodiscard]] std::vector<std::uint16_t> random_subset(scenario::Random& random, std::size_t count,
                                                       std::size_t of);

// As likely to be short as long, on a logarithmic scale.
[[nodiscard]] Duration random_span(scenario::Random& random, Duration shortest, Duration longest);

template <typename Value>
[[nodiscard]] Value one_of(scenario::Random& random, std::initializer_list<Value> values) {
  return std::data(values)[random.below(values.size())];
}

}  // namespace tidegate::sim
