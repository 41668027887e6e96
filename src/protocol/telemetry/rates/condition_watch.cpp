#include "telemetry/rates/condition_watch.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

wire::Event& add_event(wire::Observations& report, ConditionId id, Second second, bool ended) {
  wire::Event& event = *report.add_events();
  event.set_unix_ms(second * 1000);
  event.mutable_condition()->set_kind(kind_of(id));
  event.mutable_condition()->set_subject(subject_of(id));
  event.mutable_condition()->set_ended(ended);
  return event;
}

void add_figures(const CapRate& rate, wire::Condition& condition) {
  condition.set_cap(rate.cap.bits_per_second);
  condition.set_offered(rate.offered * 8);
  condition.set_forwarded(rate.forwarded * 8);
  condition.set_dropped(rate.dropped * 8);
  condition.set_dropped_below_cap(rate.dropped_below_cap * 8);
  condition.set_shadow(rate.shadow);
  if (condition.kind() == wire::Condition::PROVIDER_DROPS && rate.cause_below_cap)
    condition.set_cause(std::string(to_string(*rate.cause_below_cap)));
}

}  // namespace

void ConditionWatch::see_caps(const Rates& rates, const std::set<NodeId>& running) {
  seen_ = rates.second;
  std::vector<NodeId> unheard;
  std::ranges::set_intersection(rates.missing, running, std::back_inserter(unheard));
  if (!unheard.empty()) last_incomplete_ = seen_;
  if (!std::ranges::includes(unheard_, unheard)) unheard_since_ = seen_;
  unheard_ = std::move(unheard);
  if (!rates.missing.empty()) missing_[seen_] = rates.missing;
  if (missing_.size() > kMostSecondsRevisited) missing_.erase(missing_.begin());
  if (missing_.empty()) noted_.clear();
  note_conditions(rates, /*is_revisit=*/false);
}

std::optional<Second> ConditionWatch::second_to_revisit() const {
  const auto newest = missing_.find(seen_);
  for (const auto& [second, servers] : missing_) {
    if (newest == missing_.end() || !std::ranges::includes(newest->second, servers)) return second;
  }
  return std::nullopt;
}

void ConditionWatch::revisit(const Rates& rates) {
  // Those that are still away may yet answer for it.
  std::vector<NodeId> awaited;
  if (const auto newest = missing_.find(seen_); newest != missing_.end())
    std::ranges::set_intersection(rates.missing, newest->second, std::back_inserter(awaited));
  missing_.erase(rates.second);
  if (!awaited.empty()) missing_[rates.second] = std::move(awaited);
  note_conditions(rates, /*is_revisit=*/true);
}

void ConditionWatch::note_conditions(const Rates& rates, bool is_revisit) {
  const auto see = [&](wire::Condition::Kind kind, const CapRate& cap) {
    const ConditionId id = condition_id(kind, cap.key);
    if (is_revisit && noted_.contains(id) && noted_.at(id) >= rates.second) return;  // It has its event.
    if (!missing_.empty()) noted_[id] = rates.second;
    Sighting& sighting = sightings_[id];
    // The end of a logged condition may already be on its way to the log, so keep this second as a new
    // beginning.
    if (sighting.since == 0 || sighting.logged) {
      sighting.since = rates.second;
      sighting.rate = cap;
    }
    sighting.last = std::max(sighting.last, rates.second);
    sighting.found = seen_;
  };
  for (const CapRate& cap : rates.caps) {
    if (cap.full) see(wire::Condition::CAP_FULL, cap);
    if (static_cast<double>(cap.dropped_below_cap) > kNotableLoss * static_cast<double>(cap.offered))
      see(wire::Condition::PROVIDER_DROPS, cap);
  }
}

void ConditionWatch::see_nodes(Second second, std::map<NodeId, bool> down) {
  nodes_seen_ = second;
  down_ = std::move(down);
}

void ConditionWatch::follow(const EventLog& log) {
  if (seen_ == 0) return;
  absl::erase_if(sightings_, [&](auto& entry) {
    return std::exchange(entry.second.logged, false) && has_eased(entry.second) && !log.is_open(entry.first);
  });
  for (const ConditionId id : log.open_conditions()) {
    if (!node_of(id)) sightings_.try_emplace(id, Sighting{.last = seen_}).first->second.logged = true;
  }
}

std::optional<wire::Observations> ConditionWatch::report(Instant now, const EventLog& log,
                                                         const std::function<std::string(Serial)>& name_of) {
  follow(log);
  const Duration waited = now - std::exchange(reported_at_, now).value_or(now);
  allowance_ = std::min(kObservationBurst, allowance_ + kObservationsPerSecond * to_seconds(waited));
  const int room = static_cast<int>(std::min<double>(allowance_, kMostObservationsPerReport));

  wire::Observations report;
  report.set_after(log.observed());
  for (const auto& [node, down] : down_) {
    if (down != log.is_open(condition_id(node)) && report.events_size() < room)
      add_event(report, condition_id(node), nodes_seen_, !down);
  }
  std::vector<std::pair<Second, ConditionId>> due;
  for (const auto& [id, sighting] : sightings_) {
    if (sighting.logged ? has_eased(sighting) : sighting.since != 0)
      due.emplace_back(sighting.logged ? sighting.last + kEasesAfter : sighting.since, id);
  }
  const auto taken = due.begin() + std::min<std::ptrdiff_t>(std::ssize(due), room - report.events_size());
  std::ranges::partial_sort(due, taken);
  for (const auto& [due_at, id] : std::span(due.begin(), taken)) {
    const Sighting& sighting = sightings_.at(id);
    wire::Event& event =
        add_event(report, id, sighting.logged ? sighting.last + 1 : sighting.since, sighting.logged);
    event.set_serial(serial_of(subject_of(id)));
    event.set_group(name_of(event.serial()));
    if (!sighting.logged) add_figures(sighting.rate, *event.mutable_condition());
  }
  allowance_ -= report.events_size();
  if (report.events().empty()) return std::nullopt;
  return report;
}

}  // namespace tidegate::telemetry
