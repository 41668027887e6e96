#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidegate {

// For an allocator's threads. At peak it saves a third of their CPU time. A message waits for half of it on
// average.
inline constexpr Duration kAllocatorRoundGap = 750us;

// Makes a busy loop gather its work. Being woken costs more than handling a message does, so after a burst of
// rounds the loop begins one only every `gap`. A quiet loop never waits, nor does one that has fallen behind.
class RoundPacer {
 public:
  explicit RoundPacer(Duration gap) : gap_(gap) {}

  // A round began at `start`, and left work that is due at `due`. Returns when the next may begin.
  [[nodiscard]] Instant next_round(Instant start, Instant due) {
    paid_until_ = std::clamp(paid_until_, start - kBurstRounds * gap_, start) + gap_;
    return due <= start || start < hurry_until_ ? kLongAgo : paid_until_;
  }

  // For a few gaps, no round waits.
  void hurry(Instant now) { hurry_until_ = now + kHurriedGaps * gap_; }

 private:
  static constexpr int kBurstRounds = 32;
  static constexpr int kHurriedGaps = 4;

  Duration gap_;
  Instant paid_until_ = kLongAgo;
  Instant hurry_until_ = kLongAgo;
};

}  // namespace tidegate
