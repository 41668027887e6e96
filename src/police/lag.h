#pragma once

#include <algorithm>

#include "base/time.h"
#include "police/terms.h"

namespace tidegate {

// A wait in the queues of a full cap. To shorten a queue is to pass less of what arrives meanwhile, so the
// wait falls no faster than the cap's tolerance makes up for.
class Lag {
 public:
  [[nodiscard]] Duration at(Instant now) const {
    return std::max<Duration>(0s, length_ - (now - since_) / kFadeFactor);
  }

  void set(Instant now, Duration length) {
    length_ = std::clamp<Duration>(length, 0s, kLongestHold);
    since_ = now;
  }
  void add(Instant now, Duration span) { set(now, at(now) + span); }

 private:
  static constexpr int kFadeFactor = 400;

  Instant since_ = kLongAgo;
  Duration length_{};
};

}  // namespace tidegate
