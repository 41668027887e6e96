#pragma once

#include <cstdint>
#include <string_view>

#include "scenario/random.h"
#include "sim/plan.h"

namespace tidegate::sim {

// This group is over its ingress cap from start to end, and nothing about it changes.
inline constexpr std::string_view kProbeGroup = "probe";

enum class Family : std::uint8_t {
  // Storms of faults with calm in between, for 30 s or more. Each 1,000th seed has 96 servers, and each
  // 5,000th
  // loses its majority for ten minutes. What a seed draws here must never change: figures are compared by it.
  kStorms,
  // A few seconds of hard traffic beside the probe, on nodes whose code may take time. Half have a storm.
  kLoads,
  // The customers of kStorms with ceilings on their addresses, through one storm of any kind of fault.
  kCeilings,
  // Plain cases that once missed the floor, with random numbers. A seed's shape is its remainder by
  // kShapeCount.
  kShapes,
  // Storms on a region in zones, whose limits change meanwhile. Half begin by tolerating a dead zone.
  kZones,
  // TCP that backs off fills the probe's cap of 1 to 100 Gbps, sometimes beside UDP. Nothing fails.
  kDownloads,
  // The schedules of kCeilings, and for odd seeds of kStorms, on nodes that keep usage.
  kBills,
  // The plans of kLoads, in whose first seconds standbys keep taking over.
  kTakeovers,
  // Those of kBills, while the groups have quotas. In half, a month ends.
  kQuotas,
  // The plans of kLoads, and for odd seeds of kStorms, on two networks, one or the other of which keeps
  // failing.
  kNetworks,
};

// A region, its traffic and its faults. It ends with every fault repaired, unless it says otherwise.
[[nodiscard]] Plan random_plan(std::uint64_t seed, Family family = Family::kStorms);

// ---- The parts of a plan of kStorms, in the order in which they are drawn.

// The probe is group 0.
void add_random_groups(scenario::Random& random, scenario::Scenario& scenario);

// Sets the duration too.
void add_random_storms(scenario::Random& random, Plan& plan, bool long_outage);

// Changes to every group but the probe, most of them close to a fault.
void add_random_changes(scenario::Random& random, scenario::Scenario& scenario);

void add_random_traffic(scenario::Random& random, scenario::Scenario& scenario);

// ---- The parts of a plan of kLoads.

enum class Scene : std::uint8_t { kMove, kTrains, kCrowd, kFanIn, kFanOut, kScan, kFlood, kFast };

// One storm, with time before and after it to score the floor. Sets the duration too.
void add_short_storm(scenario::Random& random, Plan& plan);

// The groups and the traffic. The probe is group 0.
void add_scene(scenario::Random& random, Scene scene, scenario::Scenario& scenario);

// ---- The part that kCeilings adds to those.

// Ceilings for some addresses of add_random_groups(), and one more group with an address that is over its
// ceiling from start to end.
void add_random_ceilings(scenario::Random& random, scenario::Scenario& scenario);

// ---- The part of a plan of kShapes.

enum class Shape : std::uint8_t {
  kSeveralAddresses,
  kTwoFullCaps,
  kPulses,
  kQuietAddress,
  kFullCeilings,
  kFloodEverywhere,
  kLongPath,
  kSmoothBesideTrains,
  kLapsedLease,
  kFlappingServer,
  kStallingReplica,
  kNewOwner,
};
inline constexpr std::size_t kShapeCount = 12;

// The groups, the traffic and the faults. The probe is group 0.
void add_shape(scenario::Random& random, Shape shape, Plan& plan);

// ---- For all.

inline constexpr Address kOutsider = Address::ipv4(0xc633'6407);  // 198.51.100.7

[[nodiscard]] inline Rate times(Rate rate, double factor) {
  return {static_cast<std::uint64_t>(static_cast<double>(rate.bits_per_second) * factor)};
}

// One, two, all, or any number of them.
[[nodiscard]] std::vector<std::uint16_t> random_carriers(scenario::Random& random, std::size_t servers);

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
