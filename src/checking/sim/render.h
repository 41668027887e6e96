#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "sim/simulation.h"
#include "sim/trial.h"

namespace tidegate::sim {

// The auditor's report, with the control plane's costs and the simulator's own checks under `simulation`.
[[nodiscard]] nlohmann::ordered_json to_json(const Outcome& outcome, Duration duration);

[[nodiscard]] std::string costs_text(const Outcome& outcome, Duration duration);
[[nodiscard]] std::string to_string(const Violation& violation);
[[nodiscard]] std::string to_string(const Plan& plan);  // Its fleet, conditions, groups and traffic.
[[nodiscard]] std::string to_string(const Tally& tally);

// For the way from a child process to its parent.
[[nodiscard]] std::string encode(const Trial& trial);
[[nodiscard]] Trial decode_trial(const std::string& bytes);

}  // namespace tidegate::sim
