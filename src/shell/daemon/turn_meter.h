#pragma once

#include <ctime>

#include "base/counters.h"
#include "net/clock.h"

namespace tidegate {

// Counts a loop's long turns by the CPU time that they took, which a busy host does not lengthen. That clock
// costs a system call, so short turns are measured together, and a turn may seem up to kGrain too long.
class TurnMeter {
 public:
  // Call it on the loop's thread, with a clock that stands still while the loop sleeps.
  void end_turn(Instant now) {
    if (now < read_at_ + kGrain) return;
    timespec reading{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &reading);
    const Duration used = to_duration(reading);
    if (read_at_ != kLongAgo) count(used - used_);
    read_at_ = now;
    used_ = used;
  }

  [[nodiscard]] const LongTurns& long_turns() const { return long_turns_; }

 private:
  static constexpr Duration kGrain = 500us;

  void count(Duration turn) {
    for (std::size_t i = 0; i < kLongTurnMillis.size(); ++i)
      long_turns_[i] += turn > std::chrono::milliseconds(kLongTurnMillis[i]) ? 1 : 0;
  }

  Instant read_at_ = kLongAgo;
  Duration used_{};
  LongTurns long_turns_{};
};

}  // namespace tidegate
