#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "scenario/script.h"

namespace tidegate::scenario {

// Groups, traffic and events to lay over a workload. A case repeats for as long as the scenario lasts. Its
// description is for 96 servers, and it scales to others.
struct Case {
  std::string name;
  std::string description;
  std::function<void(Script&)> add;
};

[[nodiscard]] const std::vector<Case>& all_cases();

// Fails if there is no such case, or if the region has under three servers or three allocators.
[[nodiscard]] absl::Status add_case(Scenario& scenario, std::string_view name);

}  // namespace tidegate::scenario
