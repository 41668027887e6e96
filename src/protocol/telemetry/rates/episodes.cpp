#include "telemetry/rates/episodes.h"

#include <ranges>

namespace tidegate::telemetry {

ConditionId id_of(const wire::Event& event) {
  return condition_id(event.condition().kind(), event.condition().subject());
}

std::map<ConditionId, std::vector<Episode>> episodes_after(EventPosition position, const EventLog& log) {
  std::map<ConditionId, std::vector<Episode>> all;
  for (const EventLog::Entry* entry : log.after(position, EventLog::kMostEvents)) {
    const wire::Event event = entry->event();
    if (!event.has_condition()) continue;
    std::vector<Episode>& episodes = all[id_of(event)];
    if (!event.condition().ended()) {
      episodes.push_back({.from = event.unix_ms()});
    } else {
      (episodes.empty() ? episodes.emplace_back() : episodes.back()).until = event.unix_ms();
    }
  }
  return all;
}

std::int64_t caps_last_watched(const EventLog& log) {
  std::int64_t time = 0;
  const auto entries = log.after(log.forgotten(), EventLog::kMostEvents);
  for (const EventLog::Entry* entry : std::views::reverse(entries)) {
    const wire::Event event = entry->event();
    if (event.unix_ms() != 0) time = event.unix_ms();
    if (event.has_condition() && !node_of(id_of(event))) break;
  }
  return time;
}

std::int64_t forgotten_until(const EventLog& log) {
  const auto oldest = log.after(log.forgotten(), 1);
  return log.forgotten() == EventPosition{} || oldest.empty() ? 0 : oldest[0]->event().unix_ms();
}

}  // namespace tidegate::telemetry
