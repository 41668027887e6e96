#pragma once

#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "config/events/event_log.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

inline constexpr ConditionId kNodesUnknown = condition_id(wire::Condition::NODES_UNKNOWN, 0);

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

// The episodes that have begun or ended in the log since that position, in the log's order.
[[nodiscard]] std::map<ConditionId, std::vector<Episode>> episodes_after(EventPosition position,
                                                                         const EventLog& log);

// The events about nodes that a replica has seen, until they are saved.
class HeldEvents {
 public:
  explicit HeldEvents(const EventLog& log) : base_(log.newest()), draft_(log.share()) {}

  // To outlast a restart.
  [[nodiscard]] wire::EventLogImage image() const;
  HeldEvents(const wire::EventLogImage& image, const EventLog& log, const Region& region);

  // The log as it would be with these events. Write the next report against it.
  [[nodiscard]] const EventLog& draft() const { return draft_; }
  [[nodiscard]] bool has_room() const;
  void hold(const wire::Observations& report, const Region& region);

  // Whether `log` shows that a leader missed this replica, and so was watching the region itself.
  [[nodiscard]] bool was_cut_off(NodeId self, const EventLog& log) const;

  // It may have been the one that was cut off. So it reports only whole episodes, from times in which the log
  // says that no leader watched.
  void keep_to_unknown_spans() { is_doubted_ = true; }

  // The next events that `log` lacks, oldest first. An episode that another replica has reported is left out.
  [[nodiscard]] std::optional<wire::Observations> next_report(const EventLog& log, const Region& region,
                                                              std::size_t most_events) const;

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
  bool is_doubted_ = false;
};

// Tells a replica's next process what the log of events may lack. Throws StorageError.
class HeldEventStore {
 public:
  explicit HeldEventStore(Database& database);

  [[nodiscard]] const wire::EventLogImage& stored() const { return stored_; }

  // Takes HeldEvents::image(), and does nothing unless they differ from the last ones.
  void store(const wire::EventLogImage& events);

 private:
  Database& database_;
  wire::EventLogImage stored_;
};

}  // namespace tidegate::telemetry
