#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "audit/report.h"

namespace tidegate::audit {

// The contents of report.json. Traces are left out.
[[nodiscard]] nlohmann::ordered_json to_json(const Report& report);

// A verdict on each promise, and the main figures.
[[nodiscard]] std::string verdict_text(const Report& report);

// Where the shortfall lies, the worst groups and the slowest recoveries.
[[nodiscard]] std::string breakdown_text(const Report& report);

}  // namespace tidegate::audit
