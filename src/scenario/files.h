#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "scenario/scenario.h"

namespace tidegate::scenario {

// Reads scenario.json, groups.csv, traffic.csv and events.csv. An error reads "FILE:LINE: cause".
[[nodiscard]] absl::StatusOr<Scenario> read_scenario(const std::filesystem::path& folder);

// Creates the folder if need be. read_scenario() gives back an equal scenario.
[[nodiscard]] absl::Status write_scenario(const Scenario& scenario, const std::filesystem::path& folder);

}  // namespace tidegate::scenario
