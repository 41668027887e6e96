#include "watch/observer.h"

#include <algorithm>

#include "lease/terms.h"
#include "telemetry/events/cap_watch.h"

namespace tidegate::monitor {
namespace {

using telemetry::Second;

constexpr Duration kReportGap = 250ms;
constexpr Duration kMuteLeaderPatience = 3s;
constexpr Duration kRetryGap = 500ms;  // For a second that waits for a server.

// Asking a server costs as much as so many of its lines. That bounds the load of catching up.
constexpr std::size_t kLinesPerQuestion = 25;

// Sweeps may follow each other at once until they owe this much rest, which is the time between two looks.
constexpr Duration kRestDeferred = 100ms;

// Saving takes every replica, or half of the witnesses. A report that waited in the log for them would hold
// up the next leader's reads.
bool can_save(const FleetStatus& fleet) {
  const auto answers = [](const auto& node) { return node.last_heard.value_or(kLeaseLength) < kLeaseLength; };
  return std::ranges::all_of(fleet.replicas, answers) ||
         2 * std::ranges::count_if(fleet.servers, answers) >= std::ssize(fleet.servers);
}

// A second earlier than need be, for servers that are late.
Second horizon_at(Instant now, telemetry::Hub& hub) { return hub.clock().second_at(now) - 1; }

}  // namespace

// One unbroken time of watching caps.
struct Observer::Term {
  telemetry::CapWatch watch;
  Level level = kFirstLevel;
  std::size_t servers = 0;
  std::set<NodeId> running;
  std::set<NodeId> joining;       // They forward nothing yet.
  Instant next_sweep = kLongAgo;  // kNever while one is under way.
};

void Observer::watch(const Look& seen, telemetry::Hub& hub) {
  const Duty duty{.watches = stands_in(seen, hub) || seen.leads,
                  .saves = (seen.leads || is_in_step(seen)) && can_save(seen.fleet)};
  nodes_.watch(seen, duty, hub);
  if (!duty.watches) term_.reset();
  if (!duty.saves || !hub.clock().can_be_read()) return;
  if (duty.watches) watch_caps(seen, hub);
  report(seen, duty, hub);
}

void Observer::rest() {
  nodes_.rest();
  term_.reset();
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

void Observer::watch_caps(const Look& seen, telemetry::Hub& hub) {
  const Second horizon = horizon_at(seen.at, hub);
  const Level level = seen.region.level;
  if (!term_ || term_->level != level || !term_->watch.follow(*seen.events))
    term_ = std::make_shared<Term>(Term{{*seen.events, level, horizon}, level});
  if (seen.at < term_->next_sweep) return;
  term_->servers = seen.fleet.servers.size();
  term_->running = running_servers(seen.fleet);
  term_->joining.clear();
  for (const FleetServer& server : seen.fleet.servers) {
    if (server.state == ServerState::kJoining) term_->joining.insert(server.id);
  }
  const Second lag = horizon - term_->watch.next();
  if (lag > telemetry::kLongestBacklog && allowance_ < kObservationsPerSecond) {
    term_->watch.skip_to(horizon);
  } else if (lag > telemetry::kDetailRetention) {
    term_->watch.skip_to(horizon - telemetry::kDetailRetention + telemetry::kInterval);
  }
  sweep(seen.at, term_, hub);
}

void Observer::sweep(Instant now, const std::shared_ptr<Term>& term, telemetry::Hub& hub) {
  const std::optional<Second> second = term->watch.second_to_sweep(horizon_at(now, hub));
  if (!second) return;
  const Instant rested = std::exchange(term->next_sweep, kNever);
  hub.losing_caps(
      now, *second,
      [rested, weak = std::weak_ptr(term), &hub](Instant at, telemetry::Rates rates, std::size_t lines) {
        const std::shared_ptr<Term> same = weak.lock();
        if (!same) return;
        telemetry::CapWatch& watch = same->watch;
        const Duration rest = telemetry::rest_after(lines + kLinesPerQuestion * same->servers);
        const Second horizon = horizon_at(at, hub);
        std::erase_if(rates.unknown, [&](NodeId server) { return same->joining.contains(server); });
        if (!watch.take(rates, horizon, same->running)) {
          same->next_sweep = at + std::max(rest, kRetryGap);
          return;
        }
        if (watch.next() > rates.second) {
          const Second alike_until =
              rates.caps.empty() && !rates.missing.empty() ? hub.skip_downtime(rates.second) : 0;
          while (++rates.second < alike_until) watch.take(rates, horizon, same->running);
          watch.skip_to(watch.next() +
                        2 * telemetry::rest_after(lines) / 1s);  // So that it does not fall behind.
        }
        same->next_sweep = std::max(rested, at - kRestDeferred) + rest;
        if (same->next_sweep <= at) sweep(at, same, hub);
      });
}

void Observer::report(const Look& seen, Duty duty, telemetry::Hub& hub) {
  const Duration waited = seen.at - std::exchange(allowed_at_, seen.at).value_or(seen.at);
  allowance_ = std::min(kObservationBurst, allowance_ + kObservationsPerSecond * to_seconds(waited));
  if (seen.at < *next_report_) return;
  const auto room =
      static_cast<std::size_t>(std::clamp<double>(allowance_, 0, telemetry::kMostEventsPerReport));
  std::vector<wire::Observations> reports = nodes_.reports(seen, duty, room);
  if (reports.empty() && term_) {
    if (auto caps = term_->watch.report(*seen.events, room, std::bind_front(&telemetry::Hub::name_of, &hub)))
      reports.push_back(*std::move(caps));
  }
  for (const wire::Observations& report : reports) {
    allowance_ -= report.events_size();
    *next_report_ = kNever;
    wire::Command command;
    command.set_observations(report.SerializeAsString());
    submit_(command, [next = next_report_, now = seen.at] { *next = now + kReportGap; });
  }
}

}  // namespace tidegate::monitor
