#pragma once

#include <optional>
#include <set>
#include <vector>

#include "telemetry/events/held_events.h"
#include "telemetry/hub.h"
#include "watch/look.h"

namespace tidegate::monitor {

// What a replica may do for the log of events, as of one look.
struct Duty {
  bool watches = false;  // It leads, or stands in for the leader.
  bool saves = false;    // A report would be saved now.
};

// Finds which nodes fall silent and come back. Nothing records that, so a replica also watches while the
// region has no majority, and holds what it sees until it is saved. The next leader logs such a time as
// unknown all the same, as it cannot tell whether anybody watched.
class NodeWatch {
 public:
  // Call it several times a second, with a `seen` that has events.
  void watch(const Look& seen, Duty duty, telemetry::Hub& hub);
  void rest() { watched_at_ = kLongAgo; }

  // The reports to submit now, in this order. Only for a duty that saves.
  [[nodiscard]] std::vector<wire::Observations> reports(const Look& seen, Duty duty, std::size_t most_events);

 private:
  struct Held {
    telemetry::HeldEvents events;
    Instant outage_began = kNever;  // If some were seen without a leader.
    bool is_the_regions =
        false;  // Rather than a brief outage of this replica alone, which no leader reports.
  };

  void note_gap(telemetry::Second present, Duty duty);
  void hold_news(const Look& seen, telemetry::Second present);
  void note_outage(const Look& seen);
  void store_held(Duty duty, telemetry::Hub& hub) const;
  [[nodiscard]] std::optional<wire::Observations> report_gap(const Look& seen);

  std::optional<Held> held_;
  bool is_new_ = true;  // It has yet to take over what the last process held.
  Instant watched_at_ = kLongAgo;
  Instant settled_at_ = kNever;
  Instant next_try_ = kLongAgo;         // For held events that wait for the end of a later episode.
  telemetry::Second led_until_ = 0;     // It last knew of a leader that could save.
  std::optional<telemetry::Span> gap_;  // In which it knew of none. The log may have yet to tell of it.
};

// The servers that may be forwarding.
[[nodiscard]] std::set<NodeId> running_servers(const FleetStatus& fleet);

}  // namespace tidegate::monitor
