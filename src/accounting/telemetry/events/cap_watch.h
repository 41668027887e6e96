#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "config/events/event_log.h"
#include "telemetry/rates/rates.h"

namespace tidegate::telemetry {

// A condition ends once it has not been seen for so long, so one that flaps faster makes one event.
inline constexpr Second kEasesAfter = 10;

// A second waits for a missing server until it is this old, and has been swept this often.
inline constexpr Second kAwaitedFor = 30;
inline constexpr int kLeastSweepsAwaited = 10;

// While nothing happens, the log's mark moves in steps of this length. A new leader reads them again.
inline constexpr Second kMarkStep = 30;

// It falls no further behind for the limit on events, nor for a server that returns.
inline constexpr Second kLongestBacklog = 300;

inline constexpr std::size_t kMostEventsPerReport = 1'000;

// Derives the events about traffic from the seconds that servers have recorded, strictly in order.
//
// All that it needs to go on is in the log: which conditions are open, and the mark up to which events are
// final. The last kEasesAfter seconds before the mark, read again, show when each was last seen. So whichever
// replica watches, and however late, the same records give the same events.
//
// Where a server's record cannot be had, that is a condition too, and the caps' events nearby are uncertain.
// If the server returns, those seconds are read again, for what comes after each condition's last event.
class CapWatch {
 public:
  // The seconds before `horizon` have been recorded, here and below.
  CapWatch(const EventLog& log, Level level, Second horizon);

  // Notes which of its events are saved. Returns false if another replica's are: then begin a new watch.
  [[nodiscard]] bool follow(const EventLog& log);

  // The first second that is not final.
  [[nodiscard]] Second next() const { return next_; }

  // Nothing while it has caught up, or many events wait to be saved.
  [[nodiscard]] std::optional<Second> second_to_sweep(Second horizon) const;

  // Takes that sweep. Returns false if it must be made again, for a server that may yet answer.
  // The `running` servers are those that may be forwarding now.
  bool take(const Rates& rates, Second horizon, const std::set<NodeId>& running);

  // Gives up the seconds before this one as unknown.
  void skip_to(Second second);

  // The oldest events that are not saved, or only a new mark. Make it again until follow() has seen them.
  [[nodiscard]] std::optional<wire::Observations> report(
      const EventLog& log, std::size_t most_events, const std::function<std::string(Serial)>& name_of) const;

 private:
  struct Open {
    Second since = 0;
    Second last = 0;            // When it was last seen.
    Second held = 0;            // The last second in which it may have gone on unseen.
    bool is_inherited = false;  // The log held it open as this watch began,
    bool is_assumed = false;    // and no second has shown it since.
  };

  struct Unsaved {
    wire::Event event;
    Second mark = 0;  // For a report that stops just before it.
  };

  // It stays put during a look back, or a new leader would end the unknown span before events that need it.
  [[nodiscard]] Second mark() const { return std::max(next_, returned_at_); }

  [[nodiscard]] bool is_told(ConditionId id, Second second) const;
  [[nodiscard]] bool awaits_a_server(const Rates& rates) const;
  [[nodiscard]] Second held_before(const Rates& rates, const std::set<NodeId>& running) const;
  bool turns_back(const Rates& rates);
  void look_ahead(const Rates& rates);
  void see(ConditionId id, Second second, const CapRate& cap = {});
  void end_eased(Second second, Second held_before);
  void add_event(ConditionId id, Second second, wire::Condition condition);

  bool tells_unknown_;
  EventPosition followed_;
  Second resumed_at_ = 0;    // The mark that it began from.
  Second others_until_ = 0;  // Another replica may have watched this far, and found nothing to log.
  Second next_ = 0;
  Second last_unknown_ = 0;
  int sweeps_awaited_ = 0;
  absl::flat_hash_map<ConditionId, Open> open_;
  absl::flat_hash_map<ConditionId, Second> told_until_;  // When each recent condition last turned.
  std::deque<Unsaved> unsaved_;

  // See turns_back().
  std::vector<NodeId> returned_;
  Second returned_at_ = 0;

  // See look_ahead().
  Second ahead_ = 0;
  absl::flat_hash_map<ConditionId, Second> left_to_judge_;
};

}  // namespace tidegate::telemetry
