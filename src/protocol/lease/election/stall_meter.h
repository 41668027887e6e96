#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "lease/election/owner_watch.h"
#include "lease/timing.h"

namespace tidegate::lease {

// How much of the last second or so a replica has lost to stalls that recur, as under a CPU quota. An owner's
// pools stand still in each, though none may be long enough for the others to give up on it, or for the
// servers to see a slow path.
class StallMeter {
 public:
  explicit StallMeter(Instant now) : due_(now) {}

  // Call it whenever the replica runs: a timer that is late behind other work shows no stall, since any owner
  // would have that work.
  void note(Instant now) {
    const Duration stall = now - std::exchange(due_, now + kCheckGap);
    if (stall <= kShortest) return;
    const Duration since = now - std::exchange(stalled_at_, now);
    lost_ *= fade(since);
    // Such a stall unseats the owner of a calm region at once. Where the others are patient, the second does.
    const bool is_long = stall > kLeastPatience && now >= blameless_until_;
    recurrence_ = is_long ? kLongRecurrence : kRecurrence;
    if (since < recurrence_)
      lost_ += to_seconds(is_long ? kLeastPatience : std::min(stall, kLongest)) / to_seconds(kMemory);
  }

  // It has unseated another. If it has rare stalls as well, they come with the office, and are what the
  // others' patience is for.
  void note_challenge(Instant now) { blameless_until_ = now + kBlamelessFor; }

  [[nodiscard]] Instant next_deadline() const { return due_; }
  [[nodiscard]] bool has_stalled_since(Instant time) const { return stalled_at_ > time; }

  // It falls by a quarter at 5.8% of the time, and by half at 7.1%. It stands until the next stall is
  // overdue.
  [[nodiscard]] Placement discount(Instant now, Placement placement) const {
    const double lost = lost_ * fade(std::max<Duration>(0s, now - stalled_at_ - recurrence_));
    if (lost <= kHarmless) return placement;
    return static_cast<Placement>(std::ceil(placement * std::pow(kHarmless / lost, 2)));
  }

 private:
  static constexpr Duration kCheckGap = 5ms;      // With a longer one, stalls could hide between the checks.
  static constexpr Duration kShortest = 10ms;     // Less is a busy loop's turn, which any owner would have.
  static constexpr Duration kLongest = 55ms;      // So that it takes three stalls to unseat an owner.
  static constexpr Duration kRecurrence = 950ms;  // Rarer ones cost no floor, unless they are long.
  static constexpr Duration kLongRecurrence = 2s;
  static constexpr Duration kBlamelessFor = 300s;
  static constexpr Duration kMemory = 1s;
  static constexpr double kHarmless = 0.05;

  [[nodiscard]] static double fade(Duration span) {
    return std::exp(-to_seconds(span) / to_seconds(kMemory));
  }

  double lost_ = 0;
  Duration recurrence_ = kRecurrence;  // For the last stall.
  Instant blameless_until_ = kLongAgo;
  Instant due_;
  Instant stalled_at_ = kLongAgo;  // When the last one ended.
};

}  // namespace tidegate::lease
