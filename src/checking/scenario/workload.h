#pragma once

#include <cstdint>

#include "scenario/scenario.h"

namespace tidegate::scenario {

// The defaults describe the reference region at peak.
struct WorkloadOptions {
  std::uint16_t servers = 96;
  std::uint16_t allocators = 3;
  std::uint32_t groups = 30'000;
  std::uint64_t members = 1'500'000;  // Addresses and prefixes, in all groups together.
  Rate offered{4'000'000'000};
  std::uint32_t cap_scale = 1;  // Caps run from 10 to 400 Mbps times this.
  Duration duration = 60s;
  std::uint64_t seed = 1;
  bool moving = true;  // Whether busy groups change servers every 2 to 10 s.
};

// An address that no generated group holds.
[[nodiscard]] Address outside_address(Family family);

// A realistic region and its traffic, with no events. Equal options give an equal scenario.
[[nodiscard]] Scenario generate_workload(const WorkloadOptions& options);

}  // namespace tidegate::scenario
