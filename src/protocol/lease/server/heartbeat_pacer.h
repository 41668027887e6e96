#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "lease/timing.h"

namespace tidegate::lease {

// Decides when a server may send a heartbeat. Regular ones are kRegularGap apart, at a random phase that
// never changes, so the fleet's heartbeats stay spread out whatever has happened to it.
//
// Extra heartbeats save a lease, or win one sooner. But trouble tends to strike all servers at once, and may
// itself be an overloaded replica. So the whole roster shares one budget for them. It holds back no server of
// a roster up to 100, and lets a thousand send 1.4 times as much as when they are healthy.
class HeartbeatPacer {
 public:
  HeartbeatPacer(Instant now, std::uint64_t random);

  void set_roster_size(std::size_t servers);

  // When the next heartbeat is due, unless the server hurries.
  [[nodiscard]] Instant next_beat() const { return std::min(next_regular_, next_halfway_); }

  // The budget has room for a hurried heartbeat from then on.
  [[nodiscard]] Instant may_hurry_from() const;

  // A server that lacks something `is_eager`. In a small roster it then also beats between regular beats.
  void on_beat(Instant now, bool is_eager);

 private:
  static constexpr Duration kRegularGap = 2 * kHeartbeatGap;

  Instant next_regular_;
  Instant next_halfway_ = kNever;
  Duration price_{};            // The time in which this server earns one extra heartbeat.
  Instant paid_by_ = kLongAgo;  // It will have earned those that it has sent by then.
};

}  // namespace tidegate::lease
