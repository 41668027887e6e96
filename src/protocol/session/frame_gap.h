#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidegate {

// How often a busy link carries news. A large region's longest gap holds each allocator to about 30,000
// datagrams a second, and costs every token that much delay. It is needed only while the network or a
// processor is short, which shows as a longer round trip or as loss. Leases depend on both, so the gap grows
// at the first sign, and shrinks slowly. See journal/frame-gap.md.
class FrameGap {
 public:
  void set_longest(Duration longest) { longest_ = longest; }

  void start_from(Duration round_trip) { set(kLongAgo, kRoundTrips * round_trip); }

  void note_answer(Instant now, Duration round_trip) {
    const Duration faded = get() - (now - set_at_) / kFade;
    set(now, std::min(std::max(kRoundTrips * round_trip, faded), 2 * get()));
  }

  void note_loss(Instant now) { set(now, 2 * get()); }

  [[nodiscard]] Duration get() const { return std::min(gap_, longest_); }
  [[nodiscard]] Duration longest() const { return longest_; }

 private:
  static constexpr Duration kOnQuickPath = 4ms;
  static constexpr int kRoundTrips = 4;
  static constexpr int kFade = 16;  // It takes so many milliseconds to shrink by one.

  void set(Instant now, Duration gap) {
    gap_ = std::max(gap, kOnQuickPath);
    set_at_ = now;
  }

  Duration longest_{};
  Duration gap_{};
  Instant set_at_ = kLongAgo;
};

}  // namespace tidegate
