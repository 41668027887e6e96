#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidegate::sim {

// True time since the start of traffic, so negative while the region comes up. No node ever sees it.
using TrueTime = Duration;
inline constexpr TrueTime kForever = kNever.time_since_epoch();

// One machine's clock: it starts anywhere, and runs fast or slow by a fixed number of parts in a million.
class Clock {
 public:
  Clock() = default;
  Clock(Instant origin, std::int64_t drift_ppm) : origin_(origin), drift_ppm_(drift_ppm) {}

  [[nodiscard]] Instant read(TrueTime time) const { return origin_ + time + time * drift_ppm_ / kMillion; }

  // From now on it reads as if it had stood still from `from` to `to`.
  void leave_out(TrueTime from, TrueTime to) { origin_ -= read(to) - read(from); }

  // A true time at which the clock has reached `instant`, at most 4 ns after the first.
  [[nodiscard]] TrueTime when(Instant instant) const {
    const Duration elapsed = std::max(instant - origin_, -kHorizon);
    if (elapsed > kHorizon) return kForever;
    return elapsed - elapsed * drift_ppm_ / (kMillion + drift_ppm_) + (drift_ppm_ == 0 ? 0ns : 2ns);
  }

 private:
  static constexpr std::int64_t kMillion = 1'000'000;
  static constexpr Duration kHorizon = 2400h;  // Times the largest drift, this still fits 64 bits.

  Instant origin_;
  std::int64_t drift_ppm_ = 0;
};

}  // namespace tidegate::sim
