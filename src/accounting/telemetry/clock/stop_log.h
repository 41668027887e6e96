#pragma once

#include <utility>
#include <vector>

#include "base/level.h"
#include "base/time.h"
#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// The region's clock moves towards the wall clocks by one second in so many.
inline constexpr int kCreepRatio = 500;

// The region's stops of all nodes, whose lengths only wall clocks could tell.
//
// If the wall clocks soon contradict what they said at such a cold start, no node can tell whether they were
// wrong then or are wrong now. So no record gets another date. The time from that stop on is a gap instead.
//
// Machines that have a time daemon can do better. If most started without it, the gap begins at once, and
// goes only if the daemons then bear the start out.
class StopLog {
 public:
  using Stops = google::protobuf::RepeatedPtrField<wire::Stop>;

  // These throw StorageError. Saving does nothing unless there is news, and then it waits for the disk.
  void load(Database& database);
  void save(Database& database);

  void set_level(Level level) { level_ = level; }

  // Whether this node's wall clock has ever been synchronised, as far as its disk knows.
  [[nodiscard]] bool has_had_daemon() const { return has_had_daemon_; }
  void note_daemon() { is_saved_ &= std::exchange(has_had_daemon_, true); }

  // The clock is set to `resumed`, which is `lead` ahead of the wall clocks, after it had come to `reached`.
  void note_cold_start(Second reached, Second resumed, Second lead, bool lacks_daemons = false);

  // The clock is `lead` ahead of the wall clocks. Returns whether it must leap ahead to them, as they now
  // measure a stop that they could not before.
  [[nodiscard]] bool judge(Second now, Second lead, bool is_synchronised = false);

  // Whether the clock must not creep, as that would hide an error before the daemons can show it.
  [[nodiscard]] bool awaits_daemons() const;

  void doubt(Span span);                            // For good.
  [[nodiscard]] std::vector<Span> doubted() const;  // The time whose dates may be wrong.

  // Nodes exchange their stops with the time. The later revision of each wins.
  [[nodiscard]] const Stops& stops() const { return stops_; }
  void learn(const wire::Stop& stop);
  void replace(const StopLog& other);

 private:
  void revise(wire::Stop& stop, Second now, Second contradicted_since, Second wall_ahead = 0);
  void confirm(wire::Stop& stop, Second now, Second lead);

  Level level_ = kFirstLevel;
  bool has_had_daemon_ = false;
  Stops stops_;  // In order.
  bool is_saved_ = true;
};

}  // namespace tidegate::telemetry
