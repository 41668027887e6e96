#pragma once

#include <map>
#include <optional>
#include <vector>

#include "config/events/event_log.h"
#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// The conditions that a replica has seen begin and end, until they are saved.
class HeldEvents {
 public:
  explicit HeldEvents(const EventLog& log) : base_(log.newest()), draft_(log.share()) {}

  // What must outlast a restart. Events about caps are found again in the servers' records.
  [[nodiscard]] wire::EventLogImage about_nodes() const;
  HeldEvents(const wire::EventLogImage& about_nodes, const EventLog& log, const Region& region);

  // The log as it would be with these events. Write the next report against it.
  [[nodiscard]] const EventLog& draft() const { return draft_; }
  [[nodiscard]] bool has_room() const;
  void hold(const wire::Observations& report, const Region& region);

  // Whether `log` shows that a leader missed this replica, and so was watching the region itself.
  [[nodiscard]] bool was_cut_off(NodeId self, const EventLog& log) const;

  // The next events that `log` lacks, oldest first. An episode that another replica has reported is left out.
  [[nodiscard]] std::optional<wire::Observations> next_report(const EventLog& log,
                                                              const Region& region) const;

  // Whether some are not due because the log holds a later episode of their condition open.
  [[nodiscard]] bool has_waiting(const EventLog& log, const Region& region) const;

 private:
  using Turns = std::map<ConditionId, std::vector<wire::Event>>;  // Each condition's beginnings and ends.

  struct Unsaved {
    std::vector<const wire::Event*> due;
    bool has_waiting = false;
  };

  [[nodiscard]] Unsaved unsaved_in(const EventLog& log, const Region& region) const;

  EventPosition base_;
  EventLog draft_;
  Turns held_;
  std::size_t count_ = 0;
};

// Tells a replica's next process what the log of events may lack. Throws StorageError.
class HeldEventStore {
 public:
  explicit HeldEventStore(Database& database);

  [[nodiscard]] const wire::EventLogImage& stored() const { return stored_; }

  // Takes HeldEvents::about_nodes(), and does nothing unless they differ from the last ones.
  void store(const wire::EventLogImage& events);

  // Up to that second a leader watched, and could save what it saw. 0 if that is not known.
  [[nodiscard]] Second watched_until() const { return watched_until_; }
  void note_watched(Second second);  // It writes once a minute.

 private:
  Database& database_;
  wire::EventLogImage stored_;
  Second watched_until_ = 0;
};

}  // namespace tidegate::telemetry
