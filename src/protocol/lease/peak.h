#pragma once

#include "base/time.h"

namespace tidegate::lease {

// The longest span that has been asked for lately.
class Peak {
 public:
  explicit Peak(Duration memory) : memory_(memory) {}

  void note(Instant now, Duration span) {
    if (span < at(now)) return;
    span_ = span;
    until_ = now + memory_;
  }

  [[nodiscard]] Duration at(Instant now) const { return now < until_ ? span_ : 0s; }

 private:
  Duration memory_;
  Duration span_{};
  Instant until_ = kLongAgo;
};

}  // namespace tidegate::lease
