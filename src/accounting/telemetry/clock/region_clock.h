#pragma once

#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/region.h"
#include "telemetry/clock/stop_log.h"
#include "telemetry/gatherer.h"
#include "telemetry/lines.h"

namespace tidegate::telemetry {

// How far a server's record may reach past the clock. Each quick restart takes a second in advance.
inline constexpr Second kMostRecordedAhead = 5;

// The time of day by which a region files its traffic. No promise depends on it.
//
// Wall clocks will not do: seconds from different servers must line up to be added, and a step would bill one
// interval twice or not at all. So the region's clock is each node's monotonic clock plus an offset. A
// starting node takes the offset from any that is already running. Only a region that starts cold reads its
// wall clocks, enough of them that one which is wrong does not count, and never goes back behind what it has
// recorded. From there the replicas creep towards the median of their wall clocks, and the servers follow
// them. A monotonic clock stands still while its machine is paused, so where nodes differ the later are
// right. If most wall clocks were wrong at a cold start, the StopLog marks what follows.
class RegionClock {
 public:
  RegionClock(NodeId self, Gatherer& gatherer) : self_(self), gatherer_(gatherer) {}

  void set_region(const Region& region);
  void set_wall_clock(Instant now, Duration since_epoch);
  void set_synchronised(bool is_synchronised);  // As the kernel says of the wall clock.
  void set_recorded_until(Second second) { recorded_until_ = second; }

  // The monotonic clock may have stood still.
  void hurry(Instant now) {
    if (!is_set()) return;
    next_round_ = now;
    asks_peers_ = true;
  }

  // If a server has found itself over a second behind since the last call, for how many seconds it may have
  // been. Otherwise 0.
  [[nodiscard]] Second take_leap() { return std::exchange(behind_for_, 0); }
  [[nodiscard]] bool has_leapt() const { return behind_for_ != 0; }

  // The seconds that a replica has leapt since the last call, because a server had recorded them.
  [[nodiscard]] Span take_recorded_leap() { return std::exchange(recorded_leap_, {}); }
  [[nodiscard]] bool has_heard_empty_disk() const { return has_heard_empty_disk_; }  // A server's.

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_round_; }
  [[nodiscard]] wire::Answer answer(Instant now) const;

  [[nodiscard]] Duration wall_time(Instant now) const { return now.time_since_epoch() + wall_offset_; }

  [[nodiscard]] bool is_set() const { return set_; }

  // The owner loads it, and saves it now and then.
  [[nodiscard]] StopLog& stop_log() { return stop_log_; }
  [[nodiscard]] const StopLog& stop_log() const { return stop_log_; }

  // The rest need this. Until the clock is set they give a guess, by which nothing may be filed or expired.
  [[nodiscard]] bool can_be_read() const { return offset_.has_value(); }
  [[nodiscard]] Second second_at(Instant time) const;
  [[nodiscard]] Instant start_of(Second second) const;
  [[nodiscard]] Duration ahead_of_wall_clock() const { return *offset_ - wall_offset_; }

 private:
  struct Round;

  [[nodiscard]] bool has_lost_daemon() const { return stop_log_.has_had_daemon() && !is_synchronised_; }
  void learn_stops(const Answers& answers);
  void copy_stops(Instant now, const Answers& answers);
  [[nodiscard]] Round tally(Instant asked, const Answers& answers) const;
  void set(Instant now, Duration offset);
  void follow_replicas(Instant now, const Round& round);
  void start_replica(Instant now, const Round& round);
  void start_cold(Instant now, const Round& round, Duration wall);
  void steer_replica(Instant now, const Round& round);

  NodeId self_;
  Gatherer& gatherer_;
  std::vector<NodeId> replicas_;
  std::vector<NodeId> servers_;
  StopLog stop_log_;
  Duration wall_offset_{};
  bool is_synchronised_ = false;
  Second recorded_until_ = 0;
  std::optional<Duration> offset_;
  bool set_ = false;
  Second first_timed_ = 0;
  std::size_t rounds_ = 0;
  std::size_t turn_ = 0;  // Says which servers to ask.
  Second behind_for_ = 0;
  Span recorded_leap_;
  bool has_heard_empty_disk_ = false;
  Instant checked_at_;  // A server's last round that others with the time answered.
  bool asks_peers_ = false;
  int rounds_ahead_ = 0;  // In a row, of a server that the replicas are far behind.
  // Servers that the region had at its cold start, and whose records this replica has not yet seen to lie
  // behind the clock.
  std::set<NodeId> latecomers_;
  Instant latecomers_until_ = kLongAgo;
  Instant next_round_ = kNever;
};

}  // namespace tidegate::telemetry
