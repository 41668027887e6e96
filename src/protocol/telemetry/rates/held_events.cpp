#include "telemetry/rates/held_events.h"

#include <algorithm>
#include <span>

#include "telemetry/rates/condition_watch.h"

namespace tidegate::telemetry {
namespace {

ConditionId id_of(const wire::Event& event) {
  return condition_id(event.condition().kind(), event.condition().subject());
}

bool is_same_turn(const wire::Event& one, const wire::Event& other) {
  return one.unix_ms() == other.unix_ms() && one.condition().ended() == other.condition().ended();
}

}  // namespace

bool HeldEvents::has_room() const { return static_cast<double>(count_) < kObservationBurst; }

void HeldEvents::hold(const wire::Observations& report, const Region& region) {
  draft_.add_observations(report, base_.version, region);
  for (const wire::Event& event : report.events()) held_[id_of(event)].push_back(event);
  count_ += report.events_size();
}

HeldEvents::Turns HeldEvents::saved_in(const EventLog& log) const {
  Turns saved;
  for (const EventLog::Entry* entry : log.after(base_, EventLog::kMostEvents)) {
    if (const wire::Event event = entry->event(); event.has_condition()) saved[id_of(event)].push_back(event);
  }
  return saved;
}

bool HeldEvents::was_cut_off(NodeId self, const EventLog& log) const {
  return log.is_open(condition_id(self)) || saved_in(log).contains(condition_id(self));
}

std::optional<wire::Observations> HeldEvents::next_report(const EventLog& log, const Region& region) const {
  if (base_ < log.forgotten() || base_ > log.newest()) return std::nullopt;
  Turns saved = saved_in(log);
  std::vector<const wire::Event*> due;
  for (const auto& [id, turns] : held_) {
    if (const std::optional<NodeId> node = node_of(id); node && !is_listed(*node, region)) continue;
    const std::vector<wire::Event>& logged = saved[id];
    const auto [next, stranger] = std::ranges::mismatch(turns, logged, is_same_turn);
    if (next != turns.end() && stranger == logged.end() && next->condition().ended() == log.is_open(id))
      due.push_back(&*next);
  }
  if (due.empty()) return std::nullopt;
  std::ranges::stable_sort(due, {}, &wire::Event::unix_ms);
  wire::Observations report;
  report.set_after(log.observed());
  for (const wire::Event* event : std::span(due).first(std::min(due.size(), kMostObservationsPerReport)))
    *report.add_events() = *event;
  return report;
}

}  // namespace tidegate::telemetry
