#pragma once

#include <functional>
#include <set>
#include <vector>

#include "telemetry/explain/server_log.h"
#include "telemetry/gatherer.h"
#include "telemetry/rates/rates.h"

// A sweep adds up one recorded second of all servers. It goes through the keys in rounds of bounded size,
// because the messages pass through the threads that keep the leases.
namespace tidegate::telemetry {

struct SweepOrder {
  Second second = 0;
  std::vector<NodeId> servers;
  std::set<NodeId> silent;   // Asked, but not waited for.
  bool only_losing = false;  // Only the caps that dropped or marked packets on some server.
};

// `lines` counts those asked for and received, as a measure of the cost.
using Swept = std::function<void(Instant now, Rates rates, std::size_t lines)>;

void sweep(Instant now, Gatherer& gatherer, SweepOrder order, Swept done);

// A server's side. Throws StorageError.
[[nodiscard]] wire::Answer answer_rates(const wire::Question::Rates& question, ServerLog& log);

}  // namespace tidegate::telemetry
