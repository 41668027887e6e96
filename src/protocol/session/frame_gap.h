#pragma once

#include <algorithm>

#include "base/region.h"
#include "base/time.h"
#include "policy/tuning.h"

namespace tidegate {

// The longest gap between a server's news. With it, an owner gets as many frames whatever the region's size.
[[nodiscard]] inline Duration frame_gap_of(const Region& region) {
  return std::max(tuning::kShortestFrameGap, tuning::kFrameGapPerServer * std::ssize(region.servers));
}

// How often a busy link carries news. A large region's longest gap holds each allocator to about 30,000
// datagrams a second, and costs every token that much delay. It is needed only while the network or a
// processor is short, which shows as a longer round trip or as loss. Leases depend on both, so the gap grows
// at the first sign, and shrinks slowly. See journal/frame-gap.md.
class FrameGap {
 public:
  // By way of a concentrator, a round trip up to this shows no shortage.
  static constexpr Duration kQuickRoundTrip = 10ms;

  // Whether a region with this longest gap is large, so that all datagrams keep to the gap.
  [[nodiscard]] static bool is_spaced(Duration longest) { return longest > tuning::kAcknowledgementDelay; }

  void set_longest(Duration longest) { longest_ = longest; }

  void start_from(Duration round_trip) { set(kLongAgo, std::max(kDirectGap, kRoundTrips * round_trip)); }

  // Frames that a concentrator joins cost the allocator's network little, and need a gap of one round trip.
  void note_answer(Instant now, Duration round_trip, bool is_joined = false) {
    const Duration excess = std::max<Duration>(0s, round_trip - kQuickRoundTrip);
    const Duration needed = is_joined ? std::max(kJoinedGap, round_trip + (kRoundTrips - 1) * excess)
                                      : std::max(kDirectGap, kRoundTrips * round_trip);
    const Duration faded = get() - (now - set_at_) / kFade;
    set(now, std::min(std::max(needed, faded), 2 * get()));
  }

  void note_loss(Instant now) { set(now, std::max(kDirectGap, 2 * get())); }

  // Both act at once. The direct way may have filled the allocator's network, and a whole cell may lose its
  // concentrator.
  void join(Instant now) { set(now, std::min(gap_, kQuickRoundTrip)); }
  void go_direct(Instant now, Duration round_trip) {
    set(now, std::max({gap_, kDirectGap, kRoundTrips * round_trip}));
  }

  [[nodiscard]] Duration get() const { return std::min(gap_, longest_); }
  [[nodiscard]] Duration longest() const { return longest_; }

 private:
  // The least.
  static constexpr Duration kDirectGap = 4ms;
  static constexpr Duration kJoinedGap = 2ms;

  static constexpr int kRoundTrips = 4;
  static constexpr int kFade = 16;  // It takes so many milliseconds to shrink by one.

  void set(Instant now, Duration gap) {
    gap_ = gap;
    set_at_ = now;
  }

  Duration longest_{};
  Duration gap_{};
  Instant set_at_ = kLongAgo;
};

}  // namespace tidegate
