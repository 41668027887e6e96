#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "node/fleet_health.h"
#include "node/status.h"

namespace tidegate::monitor {

// Times how long the active servers take to apply what one replica has applied. A server that is starting, or
// that this replica has never heard from, has no version to judge.
class RolloutWatch {
 public:
  static constexpr Duration kPromised = 2s;

  void observe(Instant now, const FleetStatus& fleet);

  [[nodiscard]] Duration delay() const { return delay_; }
  [[nodiscard]] std::uint64_t times_late() const { return times_late_; }

 private:
  std::deque<std::pair<std::uint64_t, Instant>> first_seen_;  // Of the versions that some server may lack.
  Duration delay_{};
  std::uint64_t times_late_ = 0;
};

}  // namespace tidegate::monitor
