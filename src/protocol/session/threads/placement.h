#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "session/threads/host.h"

namespace tidegate {

// Chooses a thread for each of an allocator's shards. A server sends a datagram to each thread in use, and a
// datagram costs more than the asks in it. So shards share as few threads as their load allows. They spread
// as soon as a thread passes half a core, and gather again over seconds. See journal/shard-threads.md.
class ThreadPlacement {
 public:
  static constexpr Duration kReviewGap = 100ms;

  struct Shard {
    SliceThreadId thread = 0;
    double busy = 0;  // The part of a core that it has used since the last review.
    bool owned = false;
  };

  // Call it every kReviewGap with all shards. It changes the threads of those that should move.
  void review(std::span<Shard> shards, SliceThreadId threads);

 private:
  struct Deal {
    std::vector<SliceThreadId> threads;  // By shard.
    SliceThreadId used = 0;
    double crowding = 0;  // The load of the busiest thread that has several shards.
  };

  [[nodiscard]] static Deal judge(std::span<const Shard> shards, std::span<const double> loads,
                                  std::vector<SliceThreadId> threads);
  [[nodiscard]] Deal deal(std::span<const Shard> shards, SliceThreadId threads) const;

  std::vector<double> peaks_;  // Each shard's load. It rises at once, and falls slowly.
};

}  // namespace tidegate
