#pragma once

#include <vector>

#include "telemetry/billing/usage_book.h"
#include "telemetry/rates/rates.h"

// What a replica's book says of the servers whose records a sweep lacks. Both throw StorageError.
namespace tidegate::telemetry {

// Fills in `rates.unknown`. The sweep asked the servers of the `roster`.
void find_unknown_traffic(Rates& rates, const std::vector<NodeId>& roster, UsageBook& book);

// Whether no server ran in the interval with this start, as far as all have stated that are not `silent`.
[[nodiscard]] bool is_downtime(Second start, const std::vector<NodeId>& roster,
                               const std::set<NodeId>& silent, UsageBook& book);

}  // namespace tidegate::telemetry
