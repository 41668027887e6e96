#pragma once

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/stall_timer.h"
#include "lease/election/owner_watch.h"
#include "lease/timing.h"

namespace tidegate::lease {

// How much of the last second or so a replica's worst thread has lost to stalls that recur, as under a CPU
// quota. An owner's pools stand still in each, though none may be long enough for the others to give up on
// it, or for the servers to see a slow path.
class StallMeter {
 public:
  explicit StallMeter(Instant now) { timer_.note(now); }

  // Call it whenever the node's own thread runs.
  void note(Instant now) { add(now, threads_.front(), timer_.note(now)); }

  // `total` is that of the slice thread's StallTimer.
  void note_slice_thread(Instant now, std::size_t id, Duration total) {
    threads_.resize(std::max(threads_.size(), id + 2));
    Thread& thread = threads_[id + 1];
    add(now, thread, total - std::exchange(thread.total, total));
  }

  // It has unseated another. If it has rare stalls as well, they come with the office, and are what the
  // others' patience is for.
  void note_challenge(Instant now) { blameless_until_ = now + kBlamelessFor; }

  [[nodiscard]] Instant next_deadline() const { return timer_.next_deadline(); }
  [[nodiscard]] bool has_stalled_since(Instant time) const {
    return std::ranges::any_of(threads_, [&](const Thread& thread) { return thread.stalled_at > time; });
  }

  // It falls by a quarter at 5.8% of the time, and by half at 7.1%. It stands until the next stall is
  // overdue.
  [[nodiscard]] Placement discount(Instant now, Placement placement) const {
    double lost = 0;
    for (const Thread& thread : threads_) {
      const Duration overdue = std::max<Duration>(0s, now - thread.stalled_at - thread.recurrence);
      lost = std::max(lost, thread.lost * fade(overdue));
    }
    if (lost <= kHarmless) return placement;
    return static_cast<Placement>(std::ceil(placement * std::pow(kHarmless / lost, 2)));
  }

 private:
  static constexpr Duration kLongest = 55ms;      // So that it takes three stalls to unseat an owner.
  static constexpr Duration kRecurrence = 950ms;  // Rarer ones cost no floor, unless they are long.
  static constexpr Duration kLongRecurrence = 2s;
  static constexpr Duration kBlamelessFor = 300s;
  static constexpr Duration kMemory = 1s;
  static constexpr double kHarmless = 0.05;

  struct Thread {
    double lost = 0;
    Duration recurrence = kRecurrence;  // For the last stall.
    Instant stalled_at = kLongAgo;      // When that ended.
    Duration total{};
  };

  [[nodiscard]] static double fade(Duration span) {
    return std::exp(-to_seconds(span) / to_seconds(kMemory));
  }

  void add(Instant now, Thread& thread, Duration stall) const {
    if (stall == 0s) return;
    const Duration since = now - std::exchange(thread.stalled_at, now);
    thread.lost *= fade(since);
    // Such a stall unseats the owner of a calm region at once. Where the others are patient, the second does.
    const bool is_long = stall > kLeastPatience && now >= blameless_until_;
    thread.recurrence = is_long ? kLongRecurrence : kRecurrence;
    if (since < thread.recurrence)
      thread.lost += to_seconds(is_long ? kLeastPatience : std::min(stall, kLongest)) / to_seconds(kMemory);
  }

  StallTimer timer_;
  std::vector<Thread> threads_ = std::vector<Thread>(1);  // The node's own, and then the slice threads.
  Instant blameless_until_ = kLongAgo;
};

}  // namespace tidegate::lease
