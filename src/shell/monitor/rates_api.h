#pragma once

#include <optional>

#include "absl/status/statusor.h"
#include "http/message.h"
#include "telemetry/rates/ranking.h"

// GET /v1/rates. All pages of one listing are of one recorded second, which the cursor names, so changing
// rates cannot move a group between them, and any replica can work out the next.
namespace tidegate::monitor {

struct RatesRequest {
  telemetry::RateQuery query;
  std::optional<telemetry::Second> second;  // From a cursor, as is the digest.
  std::uint64_t digest = 0;
};

[[nodiscard]] absl::StatusOr<RatesRequest> read_rates_request(const http::Request& request);
[[nodiscard]] http::Response rates_response(const RatesRequest& request, telemetry::RatePage page);

}  // namespace tidegate::monitor
