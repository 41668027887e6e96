#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "client/group_json.h"
#include "config/events/event_log.h"
#include "consensus/old_disks/history.h"

namespace tidegate::admin {

// With the region in it, a cursor cannot pass for a place in another region's log.
struct EventCursor {
  consensus::RegionId region = consensus::kUnknownRegion;
  EventPosition position;

  bool operator==(const EventCursor&) const = default;
};

[[nodiscard]] std::string format_cursor(const EventCursor& cursor);
[[nodiscard]] absl::StatusOr<EventCursor> parse_event_cursor(std::string_view text);

[[nodiscard]] Json event_json(const EventCursor& cursor, const wire::Event& event);

}  // namespace tidegate::admin
