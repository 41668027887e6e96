#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "policy/tuning.h"
#include "policy/knob.h"

namespace tidegate {

// For how long a share has lately lain idle although it had turned packets away. A longer queue would have
// kept them for that pause.
class Regret {
 public:
  void note_refusal(Instant now) { refused_at_ = now; }

  void note_busy(Instant until) { busy_until_ = until; }

  // A packet has found the queue empty. A long pause is the end of a flow, or a sender's timeout.
  void note_arrival(Instant now) {
    if (now <= busy_until_ || now > refused_at_ + tuning::kLongestMemory * 2) return;
    const Duration idle = now - std::exchange(busy_until_, now);
    if (idle > tuning::kLongestQueue / 2) return;
    idle_ = std::min(at(now) + idle, tuning::kLongestQueue / 2);
    idle_at_ = now;
  }

  [[nodiscard]] Duration at(Instant now) const {
    if (idle_ == 0s) return 0s;
    return from_seconds(to_seconds(idle_) * std::exp(-to_seconds(now - idle_at_) / KNOB(MEM, 8)));
  }

 private:
  Instant refused_at_ = kLongAgo;
  Instant busy_until_ = kLongAgo;
  Instant idle_at_ = kLongAgo;
  Duration idle_{};  // As of then.
};

}  // namespace tidegate
