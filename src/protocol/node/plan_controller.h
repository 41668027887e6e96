#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "config/state/machine.h"

namespace tidegate {

// Says which passing states of the groups are due to change: which boosts, months and tokens have run out. It
// keeps nothing that is not in the configuration, so any leader can take over at any moment. Its commands
// name the time that they act on, so one that is repeated or comes late does no harm.
class PlanController {
 public:
  explicit PlanController(const ConfigMachine& config) : config_(config) {}

  // The region's clock showed `since_epoch` at `then`.
  void set_time(Instant then, Duration since_epoch) { offset_ = since_epoch - then.time_since_epoch(); }
  [[nodiscard]] std::int64_t unix_ms(Instant now) const { return (now.time_since_epoch() + offset_) / 1ms; }

  // Moves the ends of a caller's boosts and tokens from the clock of its `unix_ms` to the region's, and gives
  // top-ups their month.
  void date(Instant now, wire::Command& command) const;

  [[nodiscard]] Instant next_deadline() const;

  // Once that has come. Call on_result() when it has been answered.
  [[nodiscard]] wire::Command take_command(Instant now);
  void on_result(Instant now, bool is_saved);

 private:
  const ConfigMachine& config_;
  Duration offset_{};
  Instant not_before_ = kLongAgo;
};

}  // namespace tidegate
