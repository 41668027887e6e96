#pragma once

#include <functional>
#include <set>
#include <vector>

#include "telemetry/explain/server_log.h"
#include "telemetry/gatherer.h"
#include "telemetry/rates/rates.h"

// A *sweep* asks every server for its record of one second, and adds the answers up for each cap. It goes
// through the caps in rounds of bounded size, because the messages pass through the threads that keep the
// leases.
namespace tidegate::telemetry {

// The last seconds of servers that have stopped in order, which no sweep had time to ask for.
using LeftSeconds = std::map<std::pair<Second, NodeId>, wire::Answer::Rates>;

struct SweepOrder {
  Second second = 0;
  std::vector<NodeId> servers;
  std::set<NodeId> silent;   // Asked, but not waited for.
  bool only_losing = false;  // Only the caps that dropped or marked packets somewhere, or may be full.
  Second horizon = 0;        // The servers have recorded the seconds before this one.
  const LeftSeconds* left = nullptr;
};

// Called when a sweep is done. `lines` counts the records that it asked for and received, as a measure of its
// cost.
using Swept = std::function<void(Instant now, Rates rates, std::size_t lines)>;

void sweep(Instant now, Gatherer& gatherer, SweepOrder order, Swept done);

// Has judge_second() relabel the sums of `order.second`, by sweeps of the seconds around it. They are `whole`
// if they lack no server. It `is_early` if some of those seconds are needed and yet to come.
using Judged = std::function<void(Instant now, CapSums sums, bool is_early, std::size_t lines)>;
void judge_sums(Instant now, Gatherer& gatherer, const SweepOrder& order, CapSums sums, bool whole,
                Judged done);

// A server's answer to one question of a sweep, in a roster of so many `servers`. Throws StorageError.
[[nodiscard]] wire::Answer answer_rates(const wire::Question::Rates& question, ServerLog& log,
                                        std::size_t servers);

// Adds the seconds before `until` that a server leaves as it stops, but for very busy ones. Throws
// StorageError.
void add_last_seconds(Second until, ServerLog& log, wire::Answer::Statements& list);

}  // namespace tidegate::telemetry
