#include "watch/node_watch.h"

#include <algorithm>

#include "node/fleet_health.h"
#include "wire/features.h"

namespace tidegate::monitor {
namespace {

using telemetry::kNodesUnknown;
using telemetry::Second;

// A replica that has just started or woken has yet to hear from the others.
constexpr Duration kSettlingTime = 1500ms;

// An ordinary election is shorter, and gets no event.
constexpr Second kLongestUntoldGap = 5;

// By then a leader would have logged that it misses this replica.
constexpr Duration kLongestOwnOutage = 8s;

// The servers that it hears would have leases if the other replicas had a majority that reached them.
bool sees_outage(const FleetStatus& fleet) {
  return !fleet.leader && std::ranges::none_of(fleet.servers, &FleetServer::leased) &&
         std::ranges::any_of(fleet.servers, is_heard, &FleetServer::last_heard);
}

bool is_down(const FleetStatus& fleet, const FleetServer& server) {
  if (is_heard(server.last_heard) || server.is_reached) return false;
  return !fleet.leader || !may_be_well_unheard(fleet, server.id);
}

// One that is left out stays as the log has it.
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

// A report that begins each of these conditions in `second`, or ends it if the log holds it open.
wire::Observations turn(const std::vector<ConditionId>& ids, Second second, const EventLog& log) {
  wire::Observations report;
  report.set_after(log.observed());
  for (const ConditionId id : ids) {
    wire::Event& event = *report.add_events();
    event.set_unix_ms(second * 1000);
    event.mutable_condition()->set_kind(kind_of(id));
    event.mutable_condition()->set_subject(subject_of(id));
    event.mutable_condition()->set_ended(log.is_open(id));
  }
  return report;
}

}  // namespace

std::set<NodeId> running_servers(const FleetStatus& fleet) {
  std::set<NodeId> running;
  for (const FleetServer& server : fleet.servers) {
    if (!is_down(fleet, server)) running.insert(server.id);
  }
  return running;
}

void NodeWatch::watch(const Look& seen, Duty duty, telemetry::Hub& hub) {
  if (std::exchange(is_new_, false) && !hub.stored_events().entries().empty())
    held_.emplace(Held{{hub.stored_events(), *seen.events, seen.region}, seen.at, /*is_the_regions=*/true});
  store_held(duty, hub);
  if (!hub.clock().can_be_read()) return;
  const Second present = hub.clock().second_at(seen.at);
  if (duty.saves) note_gap(present, duty);

  const FleetStatus& fleet = seen.fleet;
  const bool keeps_watch = watched_at_ != kLongAgo && !fleet.leader &&
                           std::ranges::any_of(fleet.servers, is_heard, &FleetServer::last_heard);
  if (!duty.watches && !keeps_watch && !sees_outage(fleet)) return rest();
  if (seen.at > std::exchange(watched_at_, seen.at) + kSettlingTime / 2)
    settled_at_ = seen.at + kSettlingTime;
  if (duty.watches && (duty.saves || is_in_step(seen))) {
    hold_news(seen, present);
  } else if (sees_outage(fleet)) {
    hold_news(seen, present);
    note_outage(seen);
  }
}

// A follower keeps the gap for a second or two, in case the leader leaves before it has told of it.
void NodeWatch::note_gap(Second present, Duty duty) {
  if (present > led_until_ + kLongestUntoldGap) gap_ = {gap_ ? gap_->from : led_until_, present};
  led_until_ = present;
  if (gap_ && !duty.watches && present > gap_->until + 1) gap_.reset();
}

void NodeWatch::hold_news(const Look& seen, Second present) {
  if (seen.at < settled_at_ || (held_ && !held_->events.has_room())) return;
  const EventLog& log = held_ ? held_->events.draft() : *seen.events;
  std::vector<ConditionId> turned;
  for (const auto& [node, down] : nodes_down(seen.fleet, seen.region, log)) {
    if (down != log.is_open(condition_id(node))) turned.push_back(condition_id(node));
  }
  if (turned.empty()) return;
  if (!held_) held_.emplace(Held{telemetry::HeldEvents(log)});
  held_->events.hold(turn(turned, present, log), seen.region);
}

void NodeWatch::note_outage(const Look& seen) {
  if (!held_) return;
  held_->outage_began = std::min(held_->outage_began, seen.at);
  const auto heard = std::ranges::count_if(seen.fleet.servers, is_heard, &FleetServer::last_heard);
  held_->is_the_regions |=
      2 * heard > std::ssize(seen.fleet.servers) || seen.at - held_->outage_began > kLongestOwnOutage;
}

void NodeWatch::store_held(Duty duty, telemetry::Hub& hub) const {
  if (!held_) return hub.store_held_events({});
  if (held_->outage_began != kNever ? held_->is_the_regions : !duty.saves)
    hub.store_held_events(held_->events.image());
}

// Some leader has run until the log's mark, whatever this replica knows.
std::optional<wire::Observations> NodeWatch::report_gap(const Look& seen) {
  const EventLog& log = *seen.events;
  const Second from = gap_ ? std::max(gap_->from, log.final_until()) : 0;
  if (from != 0 && gap_->until > from + kLongestUntoldGap && !log.is_open(kNodesUnknown) &&
      has(seen.region.level, kUnknownSpanEvents))
    return turn({kNodesUnknown}, from, log);
  gap_.reset();
  if (log.is_open(kNodesUnknown) && watched_at_ == seen.at && seen.at >= settled_at_)
    return turn({kNodesUnknown}, led_until_, log);
  return std::nullopt;
}

std::vector<wire::Observations> NodeWatch::reports(const Look& seen, Duty duty, std::size_t most_events) {
  const EventLog& log = *seen.events;
  if (const auto gap = duty.watches ? report_gap(seen) : std::nullopt) return {*gap};
  if (!held_ || most_events == 0 || (seen.at < next_try_ && !duty.watches)) return {};
  if (held_->outage_began != kNever &&
      (!held_->is_the_regions || held_->events.was_cut_off(seen.fleet.self, log))) {
    if (gap_) return {};  // The leader may be about to log it.
    held_->events.keep_to_unknown_spans();
  }
  const std::optional<wire::Observations> report = held_->events.next_report(log, seen.region, most_events);
  if (!report) {
    // News must be written against the log as it is now.
    if (duty.watches || !held_->events.has_waiting(log, seen.region)) held_.reset();
    next_try_ = held_ ? seen.at + kSettlingTime : kLongAgo;
    return {};
  }

  // The returns go along, or the leader would find those nodes well, and date them by that.
  EventLog later = log.share();
  later.add_observations(*report, later.newest().version, seen.region);
  wire::Observations returns =
      held_->events.next_report(later, seen.region, most_events).value_or(wire::Observations{});
  auto& events = *returns.mutable_events();
  const auto is_beginning = [](const wire::Event& event) { return !event.condition().ended(); };
  events.erase(std::ranges::remove_if(events, is_beginning).begin(), events.end());
  if (events.empty()) return {*report};
  return {*report, returns};
}

}  // namespace tidegate::monitor
