#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "session/threads/host.h"

namespace tidegate {

// Chooses a thread for each of an allocator's shards. While they need less than half a core, they are all on
// the receiving thread, which spares every datagram a hand-over. Beyond that they leave it, for as few of the
// other threads as keep each under half a core. They gather again over seconds. See journal/shard-threads.md.
class ThreadPlacement {
 public:
  static constexpr Duration kReviewGap = 20ms;

  struct Shard {
    SliceThreadId thread = 0;
    double work = 0;  // As a part of a core, since the last review.
    bool owned = false;
  };

  // Call it every kReviewGap with all shards. It changes the threads of those that should move. `receiving`
  // is the part of a core that the receiving thread has lately used, if that was for no shard of its own.
  void review(std::span<Shard> shards, SliceThreadId threads, double receiving);

 private:
  struct Deal {
    std::vector<SliceThreadId> threads;  // By shard.
    SliceThreadId used = 0;
    double crowding = 0;  // The load of the busiest thread that has several shards.
  };

  [[nodiscard]] static Deal judge(std::span<const Shard> shards, std::span<const double> loads,
                                  std::vector<SliceThreadId> threads);
  [[nodiscard]] static Deal deal(std::span<const Shard> shards, std::span<const double> loads,
                                 SliceThreadId count);

  // Of each shard's work.
  std::vector<double> means_;
  std::vector<double> peaks_;  // Of the means. They fall slowly.
};

}  // namespace tidegate
