#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "http/message.h"
#include "telemetry/billing/recovery/foreign_usage.h"

// The requests and answers of /v1/foreign-usage, and its lines in `status`.
namespace tidegate::monitor {

struct DecisionRequest {
  wire::Question::Decision decision;
  std::optional<NodeId> server;  // By default, every server.
};

[[nodiscard]] absl::StatusOr<DecisionRequest> read_decision(const http::Request& request, bool discard);

[[nodiscard]] std::string foreign_usage_json(const telemetry::ForeignUsageReport& report);

// One for each region.
[[nodiscard]] std::vector<std::string> foreign_usage_problems(
    const telemetry::ForeignUsage::Holders& holders);

}  // namespace tidegate::monitor
