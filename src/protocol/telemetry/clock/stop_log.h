#pragma once

#include <vector>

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
class StopLog {
 public:
  using Stops = google::protobuf::RepeatedPtrField<wire::Stop>;

  // These throw StorageError. Saving does nothing unless there is news, and then it waits for the disk.
  void load(Database& database);
  void save(Database& database);

  // The clock is set to `resumed`, which is `lead` ahead of the wall clocks, after it had come to `reached`.
  void note_cold_start(Second reached, Second resumed, Second lead);

  // The clock is `lead` ahead of the wall clocks. Returns whether it must leap ahead to them, as they now
  // measure a stop that they could not before.
  [[nodiscard]] bool judge(Second now, Second lead);

  void doubt(Span span);                            // For good.
  [[nodiscard]] std::vector<Span> doubted() const;  // The time whose dates may be wrong.

  // Nodes exchange their stops with the time. The later revision of each wins.
  [[nodiscard]] const Stops& stops() const { return stops_; }
  void learn(const wire::Stop& stop);
  void replace(const StopLog& other);

 private:
  void revise(wire::Stop& stop, Second now, Second contradicted_since);

  Stops stops_;  // In order.
  bool is_saved_ = true;
};

}  // namespace tidegate::telemetry
