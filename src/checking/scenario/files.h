#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "scenario/scenario.h"

namespace tidegate::scenario {

// Reads scenario.json, groups.csv, traffic.csv and events.csv. An error reads "FILE:LINE: cause".
[[nodiscard]] absl::StatusOr<Scenario> read_scenario(const std::filesystem::path& folder);

// Creates the folder if need be. read_scenario() gives back an equal scenario.
[[nodiscard]] absl::Status write_scenario(const Scenario& scenario, const std::filesystem::path& folder);

// A whole file. An error starts with the path.
[[nodiscard]] absl::StatusOr<std::string> read_file(const std::filesystem::path& path);
[[nodiscard]] absl::Status write_file(const std::filesystem::path& path, std::string_view bytes);

}  // namespace tidegate::scenario
