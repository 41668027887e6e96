#pragma once

#include <limits>
#include <map>
#include <vector>

#include "config/events/event_log.h"

namespace tidegate::telemetry {

// One stretch of a condition, in Unix milliseconds.
struct Episode {
  static constexpr std::int64_t kOpen = std::numeric_limits<std::int64_t>::max();

  std::int64_t from = 0;  // 0 if it began before the events that were read.
  std::int64_t until = kOpen;

  bool operator==(const Episode&) const = default;
  [[nodiscard]] bool overlaps(const Episode& other) const {
    return *this == other || (from < other.until && other.from < until);
  }
};

[[nodiscard]] ConditionId id_of(const wire::Event& event);

// The episodes that have begun or ended in the log since that position, in the log's order.
[[nodiscard]] std::map<ConditionId, std::vector<Episode>> episodes_after(EventPosition position,
                                                                         const EventLog& log);

// The time of the last event about a cap, or else of the oldest event, in Unix milliseconds. 0 if unknown.
[[nodiscard]] std::int64_t caps_last_watched(const EventLog& log);

// If the log has forgotten events, the time of its oldest, in Unix milliseconds. Otherwise 0.
[[nodiscard]] std::int64_t forgotten_until(const EventLog& log);

}  // namespace tidegate::telemetry
