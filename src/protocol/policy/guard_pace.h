#pragma once

#include "enforce/meter.h"

namespace tidegate {

// Slows a share down a little before its guard would stop it.
//
// A second after a burst, the guard lets nothing pass for as long as the burst was worth. That hole can be
// foreseen from the meter's log. So the same bytes are refused beforehand, as a few percent of the traffic.
// This is a token bucket that fills just below the share's rate, and is topped up to the meter's savings.
class GuardPace {
 public:
  // The bytes that may be sent now. Infinite where pacing would gain nothing. `rate` is the share's,
  // in bytes a second. A hole that is too near or too long to avoid still leaves a bucket of `depth` bytes.
  [[nodiscard]] double room(Instant now, const Meter& meter, double rate, double depth,
                            Duration receipt_wait);

  void spend(double bytes) { room_ -= bytes; }

 private:
  double room_ = 0;  // As of `filled_at_`.
  Instant filled_at_ = kLongAgo;
  Instant measured_at_ = kLongAgo;
  Share measured_share_ = 0;
};

}  // namespace tidegate
