#include "monitor/observer.h"

#include <algorithm>

#include "lease/terms.h"
#include "monitor/rollout_watch.h"
#include "node/fleet_health.h"
#include "telemetry/rates/condition_watch.h"
#include "telemetry/rates/episodes.h"

namespace tidegate::monitor {
namespace {

using telemetry::Second;

constexpr Duration kReportGap = 250ms;

// A replica that has just started or woken has yet to hear from the others.
constexpr Duration kSettlingTime = 1500ms;

constexpr Duration kMuteLeaderPatience = 3s;

// A new leader also looks at the seconds before its election, though not at any whose conditions may have
// ended already.
constexpr Second kLookBack = telemetry::kEasesAfter - 2;
constexpr Second kUsualLookBack = telemetry::kMostSecondsRevisited;

// In each turn, so that a long look back takes a bounded part of the network.
constexpr std::size_t kMostServersRevisited = 1000;

// The servers that it hears would have leases if the other replicas had a majority that reached them.
bool sees_outage(const FleetStatus& fleet) {
  return !fleet.leader && std::ranges::none_of(fleet.servers, &FleetServer::leased) &&
         std::ranges::any_of(fleet.servers, is_heard, &FleetServer::last_heard);
}

bool is_down(const FleetStatus& fleet, const FleetServer& server) {
  if (is_heard(server.last_heard) || server.is_reached) return false;
  return !fleet.leader || !may_be_well_unheard(fleet, server.id);
}

std::map<NodeId, bool> nodes_down(const FleetStatus& fleet, const Region& region, const EventLog& log) {
  std::map<NodeId, bool> down;
  for (const FleetServer& server : fleet.servers) {
    if (is_heard(server.last_heard)) {
      down[server.id] = false;
    } else if (server.state != ServerState::kJoining && is_down(fleet, server)) {
      down[server.id] = true;
    }
  }
  for (const FleetReplica& replica : fleet.replicas) {
    if (is_listed(replica.id, region)) down[replica.id] = !is_heard(replica.last_heard);
  }
  for (const ConditionId id : log.open_conditions()) {
    if (const auto node = node_of(id); node && !down.contains(*node) && !is_listed(*node, region))
      down[*node] = false;
  }
  return down;
}

// Those that may be forwarding.
std::set<NodeId> running_servers(const FleetStatus& fleet) {
  std::set<NodeId> running;
  for (const FleetServer& server : fleet.servers) {
    if (!is_down(fleet, server)) running.insert(server.id);
  }
  return running;
}

// Saving takes every replica, or half of the witnesses. A report that waited in the log for them would hold
// up the next leader's reads.
bool can_save(const FleetStatus& fleet) {
  const auto answers = [](const auto& node) { return node.last_heard.value_or(kLeaseLength) < kLeaseLength; };
  return std::ranges::all_of(fleet.replicas, answers) ||
         2 * std::ranges::count_if(fleet.servers, answers) >= std::ssize(fleet.servers);
}

}  // namespace

// One unbroken time of watching.
struct Observer::Term {
  telemetry::ConditionWatch watch;
  Instant called_at = kLongAgo;
  Instant settled_at = kNever;
  Second next_second = 0;
  Instant next_news = kLongAgo;
  Instant next_sweep = kLongAgo;  // kNever while one is under way.
};

void Observer::watch(const Look& seen, telemetry::Hub& hub) {
  const Instant now = seen.at;
  const bool is_on_duty = stands_in(seen, hub) || seen.leads;
  const bool saves = (seen.leads || is_in_step(seen)) && can_save(seen.fleet);
  if (std::exchange(is_new_, false)) take_over(seen, hub);
  if (saves) submit_held(seen, is_on_duty);
  store_held(saves, hub);
  if (!hub.clock().can_be_read()) return;
  // A second later than need be, for servers that are late.
  const Second horizon = hub.clock().second_at(now) - 1;
  const bool hears_nobody =
      !seen.fleet.leader && std::ranges::none_of(seen.fleet.servers, is_heard, &FleetServer::last_heard);
  note_absence(horizon, hears_nobody);
  // A leader that was away too may not stay one for long.
  if (!is_on_duty && is_in_step(seen) && horizon > woke_ + kLookBack) absent_since_.reset();
  if (saves && !held_ && !(term_ && term_->watch.second_to_revisit())) {
    if (term_) absent_since_.reset();
    if (!absent_since_) hub.note_watched(horizon);
  }
  if (!is_on_duty && (seen.fleet.leader || (!term_ && !sees_outage(seen.fleet)))) return rest();
  if (!term_) begin_term(horizon, held_ ? held_->events.draft() : *seen.events);
  if (now > std::exchange(term_->called_at, now) + kSettlingTime / 2) term_->settled_at = now + kSettlingTime;
  look_at_caps(now, horizon, seen.fleet, hub);
  if (is_on_duty && (saves || is_in_step(seen))) {
    hold_news(seen, hub);
  } else if (sees_outage(seen.fleet)) {
    hold_news(seen, hub);
    note_outage(seen);
  }
  if (saves) submit_held(seen, is_on_duty);
}

void Observer::take_over(const Look& seen, const telemetry::Hub& hub) {
  absent_since_ = hub.watched_until();
  if (!hub.stored_events().entries().empty())
    held_.emplace(Held{{hub.stored_events(), *seen.events, seen.region}, seen.at, /*is_the_regions=*/true});
}

void Observer::note_absence(Second horizon, bool is_cut_off) {
  const Second before = std::exchange(last_horizon_, horizon);
  if (before == 0 || (horizon <= before + kLookBack && !is_cut_off)) return;
  absent_since_ = absent_since_.value_or(before);
  woke_ = horizon;
  rest();
}

// The last to watch may have left before it could end a condition, or save what it had seen.
void Observer::begin_term(Second horizon, const EventLog& log) {
  const Second led_until = std::min(absent_since_.value_or(horizon), horizon);
  const Second from = led_until - kUsualLookBack;
  term_ = std::make_shared<Term>();
  term_->watch.note_unwatched({std::max(from, horizon - telemetry::kDetailRetention), horizon - kLookBack},
                              log, led_until);
}

// A leader whose telemetry file is stuck, or cannot be opened, watches nothing. The first other replica does.
bool Observer::stands_in(const Look& seen, const telemetry::Hub& hub) {
  const telemetry::Holdings holdings = hub.holdings();
  const std::optional<NodeId> leader = seen.fleet.leader;
  const bool is_mute = leader && holdings.contains(*leader) && holdings.at(*leader).silent;
  leader_mute_since_ = is_mute ? std::min(leader_mute_since_, seen.at) : kNever;
  const auto first = std::ranges::find_if(holdings, [](const auto& entry) { return !entry.second.silent; });
  return leader_mute_since_ < seen.at - kMuteLeaderPatience && first->first == seen.fleet.self;
}

void Observer::hold_news(const Look& seen, telemetry::Hub& hub) {
  if (seen.at < term_->next_news || (held_ && !held_->events.has_room())) return;
  term_->next_news = seen.at + kReportGap;
  if (!held_) held_.emplace(Held{telemetry::HeldEvents(*seen.events)});
  const EventLog& log = held_->events.draft();
  term_->watch.see_nodes(hub.clock().second_at(seen.at), seen.at >= term_->settled_at
                                                             ? nodes_down(seen.fleet, seen.region, log)
                                                             : std::map<NodeId, bool>{});
  const auto report = term_->watch.report(seen.at, log, std::bind_front(&telemetry::Hub::name_of, &hub));
  if (report) held_->events.hold(*report, seen.region);
}

void Observer::note_outage(const Look& seen) {
  if (!held_) return;
  held_->outage_began = std::min(held_->outage_began, seen.at);
  const auto heard = std::ranges::count_if(seen.fleet.servers, is_heard, &FleetServer::last_heard);
  held_->is_the_regions |=
      2 * heard > std::ssize(seen.fleet.servers) || seen.at - held_->outage_began > kLookBack * 1s;
}

void Observer::store_held(bool saves, telemetry::Hub& hub) const {
  if (!held_) return hub.store_held_events({});
  if (held_->outage_began != kNever ? held_->is_the_regions : !saves)
    hub.store_held_events(held_->events.about_nodes());
}

void Observer::submit_held(const Look& seen, bool is_on_duty) {
  if (!held_ || seen.at < *next_report_) return;
  const bool was_misled =
      held_->outage_began != kNever &&
      (!held_->is_the_regions || held_->events.was_cut_off(seen.fleet.self, *seen.events));
  if (was_misled) return held_.reset();
  const std::optional<wire::Observations> report = held_->events.next_report(*seen.events, seen.region);
  if (!report) {
    // News must be written against the log as it is now.
    if (is_on_duty || !held_->events.has_waiting(*seen.events, seen.region)) return held_.reset();
    *next_report_ = seen.at + kSettlingTime;
    return;
  }
  *next_report_ = kNever;
  wire::Command command;
  command.set_observations(report->SerializeAsString());
  submit_(command, [next = next_report_, now = seen.at] { *next = now + kReportGap; });

  // Or the leader would find those nodes well, and date their return by that.
  EventLog log = seen.events->share();
  log.add_observations(*report, log.newest().version, seen.region);
  wire::Observations returns = held_->events.next_report(log, seen.region).value_or(wire::Observations{});
  const auto is_other = [](const wire::Event& event) {
    return !event.condition().ended() || !node_of(telemetry::id_of(event));
  };
  auto& events = *returns.mutable_events();
  events.erase(std::ranges::remove_if(events, is_other).begin(), events.end());
  if (events.empty()) return;
  command.set_observations(returns.SerializeAsString());
  submit_(command, [] {});
}

void Observer::look_at_caps(Instant now, Second horizon, const FleetStatus& fleet, telemetry::Hub& hub) {
  if (now < term_->next_sweep) return;
  if (term_->next_second >= horizon)
    return revisit_caps(now, term_, hub, 1 + kMostServersRevisited / (fleet.servers.size() + 1));
  term_->next_sweep = kNever;
  hub.losing_caps(now, std::max(term_->next_second, horizon - kLookBack),
                  [term = term_, running = running_servers(fleet)](Instant at, const telemetry::Rates& rates,
                                                                   std::size_t lines) {
                    term->watch.see_caps(rates, running);
                    const Duration rest = telemetry::rest_after(lines);
                    term->next_sweep = at + rest;
                    term->next_second = rates.second + 1 + 2 * rest / 1s;  // So that it does not fall behind.
                  });
}

void Observer::revisit_caps(Instant now, const std::shared_ptr<Term>& term, telemetry::Hub& hub,
                            std::size_t most) {
  const std::optional<Second> second = term->watch.second_to_revisit();
  if (!second || most == 0) return;
  const Instant rests_until = std::max(now, std::exchange(term->next_sweep, kNever));
  hub.losing_caps(now, *second, [=, &hub](Instant at, const telemetry::Rates& rates, std::size_t lines) {
    term->watch.revisit(rates);
    if (!rates.missing.empty()) term->watch.skip({rates.second, hub.skip_downtime(rates.second)});
    term->next_sweep = std::max(at, rests_until) + telemetry::rest_after(lines);
    const bool is_present_due = hub.clock().second_at(term->next_sweep) - 1 > term->next_second;
    if (!is_present_due) revisit_caps(at, term, hub, most - 1);
  });
}

}  // namespace tidegate::monitor
