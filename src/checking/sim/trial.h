#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sim/simulation.h"

namespace tidegate::sim {

// Totals over any number of random schedules.
struct Tally {
  std::uint64_t schedules = 0;
  std::uint64_t faults = 0;
  std::uint64_t packets = 0;
  std::uint64_t steps = 0;
  std::uint64_t admin_calls = 0;
  std::uint64_t bills = 0;
  std::uint64_t exact_bills = 0;
  std::uint64_t headless_spells = 0;  // Of one server and one cap, whose floor was scored.
  std::uint64_t scored_at_end = 0;    // Schedules whose 90% promise was scored after the last repair.
  double seconds = 0;
  double over_cap_seconds = 0;  // Summed over the caps.
  double floor_seconds = 0;     // Those of them in which the 90% promise was scored.
  double worst_strict_window = 0;

  void operator+=(const Tally& other);
};

struct Trial {
  Tally tally;
  std::vector<Violation> violations;
};

// Plays a plan from random_plan(), and leaves out the checks that its conditions waive.
[[nodiscard]] Trial run_trial(const Plan& plan, const TraceOptions& trace = {});

}  // namespace tidegate::sim
