#pragma once

#include <algorithm>

#include "base/published.h"
#include "base/time.h"

namespace tidegate {

// Times the stalls of one thread, which must run by next_deadline(). Any thread may read it.
class StallTimer {
 public:
  // Call it whenever the thread runs: a timer that is late behind other work shows no stall. Returns the
  // length of the stall that has just ended, or zero.
  Duration note(Instant now) {
    const Duration stall = now - std::min(now, due_.get());
    due_.update(now + kCheckGap);
    if (stall <= kShortest) return 0s;
    total_.add(stall);
    return stall;
  }

  // The thread has nothing to do, and may sleep until the next note().
  void rest() { due_.update(kNever); }

  [[nodiscard]] Instant next_deadline() const { return due_.get(); }
  [[nodiscard]] Duration total() const { return total_.get(); }  // Of the stalls that have ended.

 private:
  static constexpr Duration kCheckGap = 5ms;   // With a longer one, stalls could hide between the checks.
  static constexpr Duration kShortest = 10ms;  // Less is a busy loop's turn.

  Published<Instant> due_{kNever};
  Published<Duration> total_;
};

}  // namespace tidegate
