#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "config/events/event_log.h"
#include "telemetry/rates/rates.h"

namespace tidegate::telemetry {

// A cap's condition ends once it has not been seen for so long, so one that flaps faster makes one event.
inline constexpr Second kEasesAfter = 10;

// A server that was not heard is asked for so many of the last seconds that it was missing from.
inline constexpr std::size_t kMostSecondsRevisited = 300;

// A token bucket limits the events about conditions, so that they neither delay writes nor push changes out
// of the log. An event that must wait keeps its time, and repeats of it meanwhile are left out.
inline constexpr double kObservationBurst = 20'000;
inline constexpr double kObservationsPerSecond = 100;
inline constexpr std::size_t kMostObservationsPerReport = 1'000;

// Runs on the leader, and finds the conditions (see EventLog) that have begun or ended. It compares what it
// sees of caps and nodes with what the log holds open, so a new leader needs nothing from the old one.
class ConditionWatch {
 public:
  // Takes one second's caps that lost or marked packets. Seconds must rise, and may be skipped. One that
  // lacks any of the `running` servers ends only conditions that showed without them.
  void see_caps(const Rates& rates, const std::set<NodeId>& running = {});

  // Perhaps no replica watched these seconds, so they are to be revisited. They show how long the conditions
  // that `log` holds open have lasted. A leader is known to have run up to `led_until`.
  void note_unwatched(Span seconds, const EventLog& log, Second led_until = 0);

  // A second that was not watched, or lacked a server which has answered since, or was early. Sweep it again,
  // and pass that on.
  [[nodiscard]] std::optional<Second> second_to_revisit() const;
  void revisit(const Rates& rates);
  void skip(Span empty) {
    if (empty.contains(unwatched_.from) && empty.until < unwatched_.until) unwatched_.from = empty.until;
  }

  // Whether each node is down. One that is left out stays as the log has it.
  void see_nodes(Second second, std::map<NodeId, bool> down);

  // The events that `log` lacks, if any: those about nodes first, and then the oldest. Submit one report at a
  // time.
  [[nodiscard]] std::optional<wire::Observations> report(Instant now, const EventLog& log,
                                                         const std::function<std::string(Serial)>& name_of);

 private:
  // A cap's condition that has been seen, or that the log holds open.
  struct Sighting {
    Second since = 0;      // When it began. 0 if only the log tells of it.
    Second last = 0;       // When it was last seen.
    Second found = 0;      // The newest second by the time that was known.
    CapRate rate;          // The cap's figures in the second `since`.
    bool logged = false;   // The log holds it open.
    Second first = 0;      // The first value of `since`.
    bool is_over = false;  // All of it has been found.
    Second shown = 0;      // The last second in which a revisit showed it.
  };

  [[nodiscard]] std::optional<Second> unseen_second() const;
  void see(ConditionId id, Second second, const CapRate& cap);
  void see_late(ConditionId id, Second second, const CapRate& cap);
  void note_if_hidden(const Rates& rates);
  void settle_inherited();
  void prolong(Sighting& inherited, std::deque<Sighting>& later) const;
  [[nodiscard]] bool awaits_revisits(const Sighting& sighting) const {
    return sighting.first == 0 && unwatched_.length() > 0;
  }
  void admit_late(const EventLog& log);
  void drop_told(const EventLog& log);
  void follow(const EventLog& log);
  [[nodiscard]] bool has_eased(const Sighting& sighting) const {
    if (awaits_revisits(sighting)) return false;
    const bool may_be_hidden = sighting.since == 0 || sighting.last < unheard_since_;
    const Second judged = early_.empty() ? seen_ : *early_.begin() - 1;
    return sighting.is_over ||
           judged - std::max({sighting.last, sighting.found, may_be_hidden ? last_incomplete_ : 0}) >=
               kEasesAfter;
  }

  absl::flat_hash_map<ConditionId, Sighting> sightings_;
  Second seen_ = 0;
  Second seen_before_ = 0;
  Second last_incomplete_ = 0;
  std::vector<NodeId> unheard_;                    // Running servers that the newest second lacks,
  Second unheard_since_ = 0;                       // and when the last of them went.
  std::map<Second, std::vector<NodeId>> missing_;  // By second, for those that may yet be revisited.
  Span unwatched_;
  Second led_until_ = 0;
  EventPosition before_watch_;
  std::set<Second> hidden_;  // Seconds before this watch, of which some traffic cannot be seen.
  std::set<Second> early_;
  std::map<ConditionId, std::deque<Sighting>> late_;  // Found by revisits. Each waits until no other is open.
  EventPosition before_late_;                         // No episode that had ended by then is among those.
  std::map<NodeId, bool> down_;
  Second nodes_seen_ = 0;
  double allowance_ = kObservationBurst;
  std::optional<Instant> reported_at_;
};

}  // namespace tidegate::telemetry
