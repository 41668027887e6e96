#include "audit/fleet.h"

#include <functional>
#include <span>
#include <utility>

#include "audit/network.h"
#include "audit/terms.h"

namespace tidegate::audit {
namespace {

using scenario::FaultAction;

struct Step {
  Duration at;
  std::function<void(Network&)> apply;
  bool leaves_a_moment = false;  // The next step finds its effect observed, even if no time has passed.
};

bool starts_nodes(const FaultRecord& record) {
  const FaultAction action = record.fault.action;
  return action == FaultAction::kStart || action == FaultAction::kWipe || action == FaultAction::kRewind;
}

// The optimist sees repairs at their earliest and faults at their latest; the pessimist, the other way round.
Duration time_seen(const FaultRecord& record, bool optimist) {
  if (starts_nodes(record)) return record.begun;  // The pessimist waits for readiness as well.
  const bool repair =
      record.fault.action == FaultAction::kResume || record.fault.action == FaultAction::kHeal;
  return repair == optimist ? record.begun : record.in_force;
}

// A stop ends the process that it was aimed at, and not one that has since taken that node's place.
Duration next_start(const History& history, const FaultRecord& stop, NodeId node) {
  const auto starts = [&](const FaultRecord& record) {
    return starts_nodes(record) && std::ranges::count(record.fault.target, node) > 0;
  };
  const auto later = std::span(history.faults).subspan(&stop - history.faults.data() + 1);
  const auto found = std::ranges::find_if(later, starts);
  return found == later.end() ? kForever : found->begun;
}

Duration time_ready(const History& history, const FaultRecord& start, NodeId node) {
  std::size_t starts = 0;
  for (const FaultRecord& other : history.faults) {
    if (starts_nodes(other) && std::chrono::abs(other.begun - start.begun) <= 1s)
      starts += other.fault.target.size();
  }
  const Duration latest = start.in_force + (starts >= kManyStarts ? kTimeToStartMany : kTimeToStart);
  for (const ReadyRecord& ready : history.readies) {
    if (ready.node == node && ready.at >= start.begun) return std::min(ready.at, latest);
  }
  return latest;
}

std::vector<Step> steps_of(const History& history, bool optimist, std::vector<Disturbance>& disturbances) {
  std::vector<Step> steps;
  for (const FaultRecord& record : history.faults) {
    if (record.fault.action == FaultAction::kStop) {
      for (const NodeId node : record.fault.target) {
        steps.push_back({std::min(time_seen(record, optimist), next_start(history, record, node)),
                         [node](Network& network) { network.apply({FaultAction::kStop, {node}}); }});
      }
      continue;
    }
    // A process that wakes may answer what waits in its sockets, however soon it is paused again.
    steps.push_back({time_seen(record, optimist),
                     [&record](Network& network) { network.apply(record.fault); },
                     optimist && record.fault.action == FaultAction::kResume});
    if (optimist || !starts_nodes(record)) continue;
    for (const NodeId node : record.fault.target) {
      const Duration at = time_ready(history, record, node);
      steps.push_back({at, [&record, &disturbances, node, at](Network& network) {
                         if (network.process(node).started_by != &record.fault) return;
                         network.process(node).ready = true;
                         disturbances.push_back({at, at});
                       }});
    }
  }
  for (const ReadyRecord& ready : history.readies)
    steps.push_back({ready.at, [&ready](Network& network) { network.process(ready.node).has_table = true; }});
  for (const DoubtRecord& doubt : history.doubts) {
    steps.push_back({doubt.from, [&doubt](Network& network) { ++network.process(doubt.node).doubts; }});
    steps.push_back({std::min(doubt.until, kForever),
                     [&doubt](Network& network) { --network.process(doubt.node).doubts; }});
  }
  std::ranges::stable_sort(steps, {}, &Step::at);
  return steps;
}

// Calls observe(network, span) for each stretch of time in which nothing changes.
template <typename Observe>
void replay(Network network, const std::vector<Step>& steps, Observe observe) {
  Duration from = kAlways.from;
  Duration least{};
  for (const Step& step : steps) {
    const Span span{from, std::max(step.at, from + least)};
    if (!span.empty()) observe(network, span);
    from = step.at;
    least = Duration{step.leaves_a_moment ? 1 : 0};
    step.apply(network);
  }
  observe(network, Span{from, kAlways.until});
}

void observe_surely(const Network& network, Span span, const History& history, Fleet& fleet) {
  const std::size_t servers = fleet.servers.size();
  std::vector<bool> prompt(servers);
  for (std::size_t s = 0; s < servers; ++s) {
    if (network.works(s)) fleet.servers[s].running.add(span);
    if (network.reaches_majority(s)) fleet.servers[s].reachable.add(span);
    if (network.reaches_majority_promptly(s)) {
      fleet.servers[s].prompt.add(span);
      prompt[s] = true;
    }
  }
  if (!history.can_vouch(prompt)) {
    fleet.few_prompt.add(span);
  } else if (network.replicas_have_majority()) {
    fleet.floor_owed.add(span);
  }
  if (std::ranges::count(prompt, true) > 0) return;
  for (std::size_t s = 0; s < servers; ++s) {
    if (network.can_pledge(s) && history.can_pledge(network.pledges_in_reach(s)))
      fleet.servers[s].headless.add(span);
  }
}

// A server that has had a lease may lose it if it is in doubt, as one that is being drained is, or has no
// prompt majority, or if that majority has no owner. It may then take a while to win the next.
void observe_lapses(const Network& network, Span span, Fleet& fleet) {
  const bool owned = network.replicas_have_majority();
  for (std::size_t s = 0; s < fleet.servers.size(); ++s) {
    const Network::Process& process = network.process(s);
    const bool lapses = process.alive && process.ready && !(owned && network.reaches_majority_promptly(s));
    const Span lingering{span.from, std::min(span.until + kTimeToBind, kForever)};
    if (lapses || process.doubts > 0) fleet.servers[s].may_pledge.add(lingering);
    if (process.alive && !process.ready) fleet.servers[s].may_load.add(lingering);
  }
}

void observe_peers(const Network& network, Span span, Fleet& fleet) {
  for (std::size_t s = 0; s < fleet.servers.size(); ++s) {
    if (network.reached_by_a_replica(s)) continue;
    for (std::size_t peer = 0; peer < fleet.servers.size(); ++peer) {
      ServerTimeline& teller = fleet.servers[peer];
      if (peer == s || !network.linked(s, peer)) continue;
      for (const Spans* chances : {&teller.may_pledge, &fleet.servers[s].may_load}) {
        for (const Span chance : *chances) {
          if (!chance.within(span).empty()) teller.may_tell[s].add(chance.within(span));
        }
      }
    }
  }
}

// A paused process reads on waking what reached its sockets meanwhile, even if it is cut off by then. If it
// is killed first, that is lost with it.
class Inbox {
 public:
  void observe(const Network& network, std::size_t server, Span span, Spans& may_hear) {
    const auto& process = network.process(server);
    if (std::exchange(started_by_, process.started_by) != process.started_by || !process.alive) unread_ = {};
    if (!process.paused) may_hear.add(std::exchange(unread_, {}));
    if (!network.reached_by_a_replica(server)) return;
    if (network.works(server)) may_hear.add(span);
    if (process.paused) unread_.add(span);
  }

 private:
  const void* started_by_ = nullptr;
  Spans unread_;
};

void add_disturbances(const History& history, std::vector<Disturbance>& disturbances) {
  for (const FaultRecord& record : history.faults) {
    if (record.fault.action == FaultAction::kSaveDisk) continue;
    disturbances.push_back({record.begun, record.in_force});
    if (!is_repair(record.fault.action)) disturbances.back().struck = record.fault.target;
  }
  const auto add_both_ends = [&](const auto& spell, std::span<const NodeId> struck) {
    disturbances.push_back({spell.from, spell.from, Cause::kFault, struck});
    disturbances.push_back({spell.until, spell.until});
  };
  for (const DoubtRecord& doubt : history.doubts) add_both_ends(doubt, {&doubt.node, 1});
  for (const RosterRecord& roster : history.rosters) add_both_ends(roster, {});
  std::ranges::stable_sort(disturbances, {}, &Disturbance::begun);
}

}  // namespace

std::vector<Duration> earliest_news(const Fleet& fleet, Duration sent) {
  std::vector<Duration> knows;
  knows.reserve(fleet.servers.size());
  for (const ServerTimeline& server : fleet.servers) knows.push_back(server.may_hear.first_from(sent));
  for (bool spreads = true; std::exchange(spreads, false);) {
    for (std::size_t peer = 0; peer < knows.size(); ++peer) {
      for (const auto& [server, spans] : fleet.servers[peer].may_tell) {
        const Duration told = spans.first_from(knows[peer]);
        spreads |= told < knows[server];
        knows[server] = std::min(knows[server], told);
      }
    }
  }
  return knows;
}

Fleet replay_fleet(const scenario::Scenario& scenario, const History& history) {
  Fleet fleet;
  fleet.servers.resize(scenario.servers);
  replay(Network(scenario.servers, scenario.allocators, false), steps_of(history, false, fleet.disturbances),
         [&](const Network& network, Span span) {
           observe_surely(network, span, history, fleet);
           observe_lapses(network, span, fleet);
         });
  add_disturbances(history, fleet.disturbances);

  std::vector<Spans> may_renew(scenario.servers);
  std::vector<Inbox> inboxes(scenario.servers);
  replay(Network(scenario.servers, scenario.allocators, true), steps_of(history, true, fleet.disturbances),
         [&](const Network& network, Span span) {
           for (std::size_t s = 0; s < scenario.servers; ++s) {
             if (network.works(s)) fleet.servers[s].may_run.add(span);
             inboxes[s].observe(network, s, span, fleet.servers[s].may_hear);
             if (network.reaches_majority(s)) may_renew[s].add(span);
           }
           observe_peers(network, span, fleet);
         });

  Spans nobody_leased;
  nobody_leased.add(kAlways);
  for (std::size_t s = 0; s < scenario.servers; ++s) {
    ServerTimeline& server = fleet.servers[s];
    server.informed = server.prompt.lasting(kTimeToBind);
    server.unleased = may_renew[s].gaps(kAlways).lasting(at_least(kLease) + history.path_jitter);
    nobody_leased = nobody_leased.within(server.unleased);
  }
  for (ServerTimeline& server : fleet.servers) server.headless = server.headless.within(nobody_leased);
  return fleet;
}

}  // namespace tidegate::audit
