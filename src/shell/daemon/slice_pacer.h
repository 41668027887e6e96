#pragma once

#include <algorithm>

#include "daemon/round_pacer.h"
#include "session/threads/host.h"

namespace tidegate {

// Paces the rounds of a slice thread. The receiving thread sets the beat. The others start as soon as it
// hands them something, so that an ask waits for one round and not for two. Only their timers wait.
class SlicePacer {
 public:
  // A round reads messages for up to this long. An owner that rebalances while reports wait acts on old news,
  // and takes its own backlog for slow servers.
  static constexpr Duration kLongestDelivery = 10ms;

  // Between these times, a message or a wake-up begins the next round.
  struct Pause {
    Instant earliest_end = kLongAgo;
    Instant latest_end = kLongAgo;
  };

  // The others' timers wait for longer than a beat, so that they seldom need a round of their own.
  explicit SlicePacer(SliceThreadId thread)
      : sets_beat_(thread == kReceivingThread),
        rounds_(sets_beat_ ? kAllocatorRoundGap : kAllocatorRoundGap * 3 / 2) {}

  // A round began at `start`, and left work that is due at `due`.
  [[nodiscard]] Pause after_round(Instant start, Instant due) {
    const Instant next = rounds_.next_round(start, due);
    return sets_beat_ ? Pause{next, due} : Pause{kLongAgo, std::max(next, due)};
  }

 private:
  bool sets_beat_;
  RoundPacer rounds_;
};

}  // namespace tidegate
