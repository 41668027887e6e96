#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// Gives the seconds of the region's clock their dates, which are what callers ask for and are told.
//
// The two are the same unless wrong wall clocks have misjudged the length of a stop of all nodes. The clock
// cannot go back, as every record is filed by it. So when the wall clocks are set right, the calendar takes
// the excess out of the stop, and all that follows gets another date. No record changes.
class Calendar {
 public:
  using Stops = google::protobuf::RepeatedPtrField<wire::Stop>;

  // A part of the clock's time between two stops that had an excess. The dates of two eras may overlap.
  struct Era {
    Span intervals;
    Span real;         // The other seconds of those intervals never happened.
    Second shift = 0;  // A second, less its date.
    Span unsure;       // The dates from the stop before it up to the last revision of that stop.
  };

  Calendar() { arrange(); }

  // These throw StorageError. Saving does nothing unless there is news, and then it waits for the disk.
  void load(Database& database);
  void save(Database& database);

  [[nodiscard]] const std::vector<Era>& eras() const { return eras_; }  // In order, and never empty.
  [[nodiscard]] Second present_shift() const { return eras_.back().shift; }
  [[nodiscard]] Second date_of(Second second) const;
  [[nodiscard]] Second second_of(Second date) const;          // The latest that has it.
  [[nodiscard]] Span seconds_of(Span dates) const;            // Includes all that have any of them.
  [[nodiscard]] Second first_date_from(Second second) const;  // Of this second and all later ones.

  // A cold start must not set the clock before this.
  [[nodiscard]] Second revised_until() const;

  // The clock is set to `resumed` at a cold start, after it had come to `reached`.
  void note_cold_start(Second reached, Second resumed);

  // A cold start has found the wall clocks far behind the records, so the stop may have had any length.
  void note_unmeasured_stop(Second resumed);

  // The present date is `lead` ahead of the wall clocks. If a recent stop can account for that, revises the
  // stop, and returns how far the clock must leap ahead, as an excess is whole intervals.
  [[nodiscard]] std::optional<Duration> revise(Second now, Duration lead);

  // Nodes exchange their stops with the time. The later revision of each wins.
  [[nodiscard]] const Stops& stops() const { return stops_; }
  void learn(const wire::Stop& stop);
  void replace(const Calendar& other);

 private:
  void arrange();

  Stops stops_;  // In order.
  std::vector<Era> eras_;
  bool is_saved_ = true;
};

// A smaller error is left to the clock's creep.
inline constexpr Second kLeastRevision = 290;

}  // namespace tidegate::telemetry
