#include "watch/hub_feed.h"

#include <fmt/format.h>

#include "config/events/change_events.h"

namespace tidegate::monitor {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr Duration kLongestLag = 2s;  // Of a replica that dates a change by when it sees it.

}  // namespace

std::optional<RegionTime> region_time(Instant now, telemetry::Hub& hub) {
  if (!hub.clock().is_set()) return std::nullopt;
  const telemetry::Second second = hub.clock().second_at(now);
  return RegionTime{hub.clock().start_of(second), second * 1s};
}

void HubFeed::note_new_hub() {
  observer_.rest();
  quotas_.note_new_hub();
  groups_ = {};
}

void HubFeed::absorb(Look& seen, telemetry::Hub* hub, std::int64_t unix_ms) {
  const Instant last_look = std::exchange(looked_at_, seen.at);
  if (!seen.events) observer_.rest();
  if (hub == nullptr) return;
  hub->set_pending_names(std::bind_front(&GroupWatch::untold_name, &groups_));
  // A replica that has just started has heard from nobody yet.
  if (seen.at - started_ > 3s) hub->set_silent(silent_nodes(seen.fleet));
  if (seen.view && sees_changes_late(seen, last_look, unix_ms)) groups_.note_late_view();
  if (seen.events && is_in_step(seen)) {
    in_step_at_ = seen.at;
    hub->note_in_step(seen.at, fresh_roster_steps(*seen.events, unix_ms));
  }
  hub->note_strandings(seen.at, seen.strandings);
  hub->note_far_servers(seen.at, far_from_owner(seen.fleet));
  quotas_.watch(seen, *hub);
  groups_.observe(seen.at, std::exchange(seen.view, std::nullopt), seen.serving, *hub, seen.events);
  if (seen.events) observer_.watch(seen, *hub);
}

bool HubFeed::sees_changes_late(const Look& seen, Instant last_look, std::int64_t unix_ms) const {
  if (seen.at < (seen.leads ? last_look : in_step_at_) + kLongestLag) return false;
  return !seen.events || unix_ms_of_change_after(*seen.events, groups_.version()).value_or(unix_ms) <
                             unix_ms - kLongestLag / 1ms;
}

Duration HubFeed::time_to_next_look() const {
  return groups_.unnamed() > 0 || quotas_.is_behind() ? kLookInterval / 10 : kLookInterval;
}

absl::Status HubFeed::identify(telemetry::UsageSubject& subject) const {
  if (groups_.unnamed() > 0) {
    return absl::UnavailableError(
        fmt::format("this replica has yet to enter {} groups in its books", groups_.unnamed()));
  }
  if (subject.name) subject.present = groups_.serial_of(*subject.name);
  subject.last_given = groups_.last_serial();
  subject.first_given = groups_.first_serial();
  return absl::OkStatus();
}

}  // namespace tidegate::monitor
