#include "telemetry/events/cap_watch.h"

#include <algorithm>
#include <cstdlib>

#include "wire/features.h"

namespace tidegate::telemetry {
namespace {

constexpr ConditionId kAllUnknown = condition_id(wire::Condition::ALL_TRAFFIC_UNKNOWN, 0);

ConditionId unknown_id(NodeId server) {
  return condition_id(wire::Condition::SERVER_TRAFFIC_UNKNOWN, server.index);
}

// Slices never fill every second of a cap exactly, least of all a small one's.
bool may_lag(const CapRate& cap) {
  return cap.full && 8.0 * cap.forwarded >= kFloor * cap.cap.bits_per_second;
}

bool loses_below_cap(const CapRate& cap) {
  return may_lag(cap) ? cap.cause_beside_lag.has_value() : is_notable(cap.dropped_below_cap, cap.offered);
}

wire::Condition figures_of(const CapRate& rate, wire::Condition::Kind kind) {
  wire::Condition condition;
  condition.set_cap(rate.cap.bits_per_second);
  condition.set_offered(rate.offered * 8);
  condition.set_forwarded(rate.forwarded * 8);
  condition.set_dropped(rate.dropped * 8);
  condition.set_dropped_below_cap(rate.dropped_below_cap * 8);
  condition.set_shadow(rate.shadow);
  const std::optional<Cause> cause = may_lag(rate) ? rate.cause_beside_lag : rate.cause_below_cap;
  if (kind == wire::Condition::PROVIDER_DROPS && cause) condition.set_cause(std::string(to_string(*cause)));
  return condition;
}

}  // namespace

// An earlier release sets no mark, but its newest event shows as well how far it has watched.
CapWatch::CapWatch(const EventLog& log, Level level, Second horizon)
    : tells_unknown_(has(level, kUnknownSpanEvents)),
      followed_(log.newest()),
      resumed_at_(log.final_until() != 0 ? log.final_until() : horizon - kMarkStep) {
  for (const EventLog::Entry* entry : log.after(log.forgotten(), EventLog::kMostEvents)) {
    const wire::Event event = entry->event();
    if (!event.has_condition() || !is_about_traffic(id_of(event.condition()))) continue;
    const Second second = event.unix_ms() / 1000;
    told_until_[id_of(event.condition())] = std::min(second, horizon);
    resumed_at_ = std::max(resumed_at_, second - kSecondsAround);
  }
  resumed_at_ = std::min(resumed_at_, horizon);  // Wrong wall clocks may have dated those.
  others_until_ = std::min(resumed_at_ + kMarkStep, horizon);
  next_ = ahead_ = resumed_at_ - kEasesAfter;
  last_unknown_ = next_ - 1;
  for (const ConditionId id : log.open_conditions()) {
    const Second since = told_until_.contains(id) ? std::max(told_until_.at(id), next_) : next_;
    if (is_about_traffic(id))
      open_[id] = {.since = since, .last = since, .is_inherited = true, .is_assumed = true};
  }
}

bool CapWatch::follow(const EventLog& log) {
  if (followed_ < log.forgotten() || followed_ > log.newest()) return false;
  for (const EventLog::Entry* entry : log.after(std::exchange(followed_, log.newest()), SIZE_MAX)) {
    const wire::Event event = entry->event();
    if (!event.has_condition() || !is_about_traffic(id_of(event.condition()))) continue;
    if (unsaved_.empty() || id_of(unsaved_.front().event.condition()) != id_of(event.condition()) ||
        unsaved_.front().event.unix_ms() != event.unix_ms())
      return false;
    unsaved_.pop_front();
  }
  return true;
}

std::optional<Second> CapWatch::second_to_sweep(Second horizon) const {
  const Second second = next_ + kSecondsAround < horizon ? next_ : ahead_;
  if (second >= horizon || unsaved_.size() >= kMostEventsPerReport) return std::nullopt;
  return second;
}

bool CapWatch::is_told(ConditionId id, Second second) const {
  const auto told = told_until_.find(id);
  return told != told_until_.end() && second < told->second;
}

bool CapWatch::awaits_a_server(const Rates& rates) const {
  return std::ranges::any_of(rates.unknown, [&](NodeId server) {
    return std::ranges::binary_search(rates.missing, server) && !rates.passed.contains(server) &&
           !open_.contains(unknown_id(server)) && !is_told(unknown_id(server), rates.second);
  });
}

bool CapWatch::take(const Rates& rates, Second horizon, const std::set<NodeId>& running) {
  const Second second = rates.second;
  if (second != next_ || rates.is_early) {
    const auto is_given_up = [this](NodeId server) {
      const auto unknown = open_.find(unknown_id(server));
      return unknown != open_.end() && unknown->second.last == next_ - 1;
    };
    if (second != ahead_ || !std::ranges::all_of(rates.unknown, is_given_up)) return false;
    look_ahead(rates);
    return true;
  }
  if (awaits_a_server(rates) && (++sweeps_awaited_ < kLeastSweepsAwaited || horizon < second + kAwaitedFor))
    return false;
  sweeps_awaited_ = 0;
  if (turns_back(rates)) return true;

  for (const NodeId server : rates.unknown) {
    last_unknown_ = std::max(last_unknown_, second);
    see(unknown_id(server), second);
  }
  for (const CapRate& cap : rates.caps) {
    if (cap.full) see(condition_id(wire::Condition::CAP_FULL, cap.key), second, cap);
    if (loses_below_cap(cap)) see(condition_id(wire::Condition::PROVIDER_DROPS, cap.key), second, cap);
  }
  end_eased(second, held_before(rates, running));
  ahead_ = std::max(ahead_, ++next_);
  absl::erase_if(left_to_judge_, [&](const auto& left) { return left.second < next_; });
  if (next_ % kMarkStep == 0)
    absl::erase_if(told_until_, [&](const auto& told) { return told.second < next_ - kLongestBacklog; });
  return true;
}

// Goes back when a server that was given up has a second again, and returns at the first that it has lost.
// Returns whether it has done either.
bool CapWatch::turns_back(const Rates& rates) {
  const Second second = rates.second;
  if (second < returned_at_) {
    if (std::ranges::all_of(returned_, [&](NodeId server) { return rates.passed.contains(server); }))
      next_ = returned_at_;
  } else if (second > returned_at_) {
    returned_.clear();
    for (const auto& [id, open] : open_) {
      const std::optional<NodeId> server = node_of(id);
      if (!server || open.last != second - 1 || std::ranges::count(rates.unknown, *server) > 0) continue;
      returned_.push_back(*server);
      returned_at_ = second;
      // The log has when it began, which may be long before this watch did.
      const auto told = told_until_.find(id);
      next_ = std::clamp(told != told_until_.end() ? told->second : 0, second - kLongestBacklog, next_);
    }
  }
  if (next_ != second) ahead_ = next_;
  return next_ != second;
}

// For a cap's condition that was last seen before the second that this returns, this one does not count as
// quiet, since it may go on unseen. A server that is down holds none for long, as it may stay so for days.
Second CapWatch::held_before(const Rates& rates, const std::set<NodeId>& running) const {
  Second held = 0;
  for (const NodeId server : rates.unknown) {
    const auto found = open_.find(unknown_id(server));
    if (found == open_.end()) continue;
    const Open& unknown = found->second;
    const bool others_had_it = !unknown.is_inherited && unknown.since < others_until_;
    if (others_had_it && rates.second < others_until_) return rates.second;
    if (running.contains(server)) held = std::max(held, unknown.since);
  }
  return held;
}

// A second with a possible burst becomes final only when the next ones are recorded, and those wait behind
// it. Meanwhile this tells of the beginnings in them that no such verdict can move.
void CapWatch::look_ahead(const Rates& rates) {
  const auto look = [&](ConditionId id, bool shows, const CapRate& cap) {
    if (shows && !open_.contains(id) && !left_to_judge_.contains(id)) return see(id, rates.second, cap);
    left_to_judge_[id] = rates.second;
  };
  for (const CapRate& cap : rates.caps) {
    if (cap.full) look(condition_id(wire::Condition::CAP_FULL, cap.key), true, cap);
    if (cap.dropped > 0)
      look(condition_id(wire::Condition::PROVIDER_DROPS, cap.key), loses_below_cap(cap), cap);
  }
  ++ahead_;
}

void CapWatch::skip_to(Second second) {
  if (second <= next_) return;
  see(kAllUnknown, next_);
  see(kAllUnknown, second - 1);
  last_unknown_ = std::max(last_unknown_, second - 1);
  next_ = second;
  ahead_ = std::max(ahead_, next_);
}

void CapWatch::see(ConditionId id, Second second, const CapRate& cap) {
  if (is_told(id, second)) return;
  const auto [entry, begins] = open_.try_emplace(id, Open{.since = second});
  if (Open& open = entry->second; second >= open.last) {
    open.last = second;
    open.is_assumed = false;
  }
  if (!begins) return;
  wire::Condition condition = figures_of(cap, kind_of(id));
  condition.set_uncertain(is_about_a_cap(id) && last_unknown_ >= second - kEasesAfter);
  add_event(id, second, std::move(condition));
}

void CapWatch::end_eased(Second second, Second held_before) {
  std::vector<std::pair<Second, ConditionId>> eased;
  for (auto& [id, open] : open_) {
    if (held_before != 0 && is_about_a_cap(id) && (open.is_assumed || open.last < held_before))
      open.held = std::max(open.held, second);
    if (second - std::max(open.last, open.held) >= kEasesAfter) eased.emplace_back(open.last, id);
  }
  std::ranges::sort(eased);
  for (const auto& [last, id] : eased) {
    wire::Condition condition;
    condition.set_ended(true);
    condition.set_uncertain(is_about_a_cap(id) && (open_.at(id).is_assumed || last_unknown_ >= last));
    add_event(id, last + 1, std::move(condition));
    open_.erase(id);
  }
}

void CapWatch::add_event(ConditionId id, Second second, wire::Condition condition) {
  told_until_[id] = second;
  if (!is_about_a_cap(id) && !tells_unknown_) return;
  condition.set_kind(kind_of(id));
  condition.set_subject(subject_of(id));
  wire::Event& event = unsaved_.emplace_back(Unsaved{.mark = mark()}).event;
  event.set_unix_ms(second * 1000);
  *event.mutable_condition() = std::move(condition);
}

// The log takes one event of each condition from a report.
std::optional<wire::Observations> CapWatch::report(const EventLog& log, std::size_t most_events,
                                                   const std::function<std::string(Serial)>& name_of) const {
  wire::Observations report;
  report.set_after(log.observed());
  auto rest = unsaved_.begin();
  for (std::set<ConditionId> turned; rest != unsaved_.end() && turned.size() < most_events; ++rest) {
    const ConditionId id = id_of(rest->event.condition());
    if (!turned.insert(id).second) break;
    wire::Event& event = *report.add_events() = rest->event;
    if (!is_about_a_cap(id)) continue;
    event.set_serial(serial_of(subject_of(id)));
    event.set_group(name_of(event.serial()));
  }
  report.set_final_until(std::max(resumed_at_, rest == unsaved_.end() ? mark() : rest->mark));
  if (report.events().empty() && std::abs(report.final_until() - log.final_until()) < kMarkStep)
    return std::nullopt;
  return report;
}

}  // namespace tidegate::telemetry
