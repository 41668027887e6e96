#pragma once

#include <map>
#include <span>
#include <vector>

#include "audit/records.h"
#include "audit/report.h"
#include "audit/spans.h"
#include "scenario/scenario.h"

namespace tidegate::audit {

// Something changed at a moment from `begun` to `settled`.
struct Disturbance {
  Duration begun{};
  Duration settled{};
  Cause cause = Cause::kFault;
  std::span<const NodeId> struck;  // In the History. A repair strikes none.
};

// A fault takes a while to take hold. Whatever is owed to customers goes by when a server surely worked, and
// whatever is forbidden by when it surely did not, so that the time in between never breaks a promise.
struct ServerTimeline {
  Spans running;    // Surely.
  Spans reachable;  // It surely exchanged messages with a majority of replicas.
  Spans prompt;     // Reachable, over paths quick enough for the promises of speed.
  Spans informed;   // It had been prompt for as long as a change may take to bind.
  Spans unleased;   // It had surely been unreachable for longer than a lease.
  Spans headless;   // Every server was unleased, and this one had been ready and surely reached all but K.
  Spans may_run;
  Spans may_hear;    // It may have been able to learn of a change from a replica.
  Spans may_pledge;  // It may have been between leases, and only then does it tell a running server.
  Spans may_load;    // It may have been starting, and so copying the tables of any peer.
  std::map<std::size_t, Spans>
      may_tell;  // It may have passed changes to that server, which heard no replica.
};

// Who could reach whom, over the whole run.
struct Fleet {
  std::vector<ServerTimeline> servers;
  Spans few_prompt;                       // K or fewer servers were prompt.
  Spans floor_owed;                       // More were, and the replicas had a majority.
  std::vector<Disturbance> disturbances;  // In order of beginning.
};

// By server, the earliest that it may know of a change that was sent at `sent`.
[[nodiscard]] std::vector<Duration> earliest_news(const Fleet& fleet, Duration sent);

[[nodiscard]] Fleet replay_fleet(const scenario::Scenario& scenario, const History& history);

}  // namespace tidegate::audit
