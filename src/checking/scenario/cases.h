#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "scenario/script.h"

namespace tidegate::scenario {

// Groups, traffic and events to lay over a workload. A case repeats for as long as the scenario lasts. Its
// description is for 96 servers, and it scales to others.
struct Case {
  std::string name;
  std::string description;
  std::function<void(Script&)> add;

  // Its size when it is played alone.
  std::uint16_t servers = 96;
  Duration duration = 60s;

  std::uint16_t zones = 0;  // If it needs any. The region then tolerates a dead one.
};

[[nodiscard]] const std::vector<Case>& all_cases();

// Fails if there is no such case, or if the region has under three servers or three allocators.
[[nodiscard]] absl::Status add_case(Scenario& scenario, std::string_view name);

// The case with no other traffic, on a region of its own size.
[[nodiscard]] absl::StatusOr<Scenario> case_alone(std::string_view name, std::uint64_t seed);

}  // namespace tidegate::scenario
