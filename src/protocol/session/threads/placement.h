#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "session/threads/host.h"

namespace tidegate {

// Chooses a thread for each of an allocator's shards. Each thread in use trades datagrams with every server,
// which can take a third of a core however few shards it has. So only the rest of its time counts as *work*
// that spreading would divide, and shards share as few threads as their work allows. They spread as soon as a
// thread's passes half a core, and gather again over seconds. While the network is congested, they keep to
// the fewest threads that can do the work, as leases cross that network too. See journal/shard-threads.md.
class ThreadPlacement {
 public:
  static constexpr Duration kReviewGap = 20ms;

  struct Shard {
    SliceThreadId thread = 0;
    double work = 0;  // As a part of a core, since the last review.
    bool owned = false;
  };

  // What one thread has seen since the last review.
  struct Arrivals {
    std::int64_t lateness = 0;  // Datagrams that came late, less those that did not.
    double busy = 0;            // As a part of a core.
  };

  // Call it before each review. Datagrams that reach threads with time to spare late have queued on the way.
  void watch_network(std::span<const Arrivals> threads);

  // How much of a thread's time was work.
  [[nodiscard]] static Duration work_in(const ThreadUsage& usage);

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
  [[nodiscard]] static Deal deal(std::span<const Shard> shards, std::span<const double> loads,
                                 SliceThreadId threads);

  // Of each shard's work.
  std::vector<double> means_;
  std::vector<double> peaks_;  // Of the means. They fall slowly.

  int late_reviews_ = 0;      // In a row.
  Duration congested_for_{};  // From now on.
};

}  // namespace tidegate
