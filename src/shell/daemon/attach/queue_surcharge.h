#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"

namespace tidegate::attach {

// Keeps caps when a device's queue holds packets that have paid, and then lets them go at once.
//
// What leaves in a second is what paid in it, plus the queue's backlog at its start. The queue is taken to
// keep its order. So if its packets came over 100 ms, no cap has more there than 100 ms of its share and one
// burst, and it is enough that every cap gives up that part of its share for the next second: the
// *surcharge*.
class QueueSurcharge {
 public:
  struct Counts {
    std::uint64_t sent = 0;  // Bytes that have ever left the queue.
    std::uint64_t backlog = 0;
    std::uint32_t stops = 0;  // How often a shaper or the driver has ever held it up.
  };

  // Call it every few milliseconds.
  void follow(Instant now, Counts counts);

  // From 0 to just under 1.
  [[nodiscard]] double part() const { return peaks_.empty() ? 0 : peaks_.front().part; }

 private:
  struct Mark {
    double entered = 0;  // Bytes that had come into the queue by then.
    double worth = 0;    // The seconds of its share that a cap can have put into the queue by then.
  };
  struct Peak {
    Instant at;
    double part = 0;
  };

  [[nodiscard]] double worth_of_backlog();

  Instant followed_at_ = kLongAgo;
  Counts counts_;
  double worth_ = 0;           // Of that backlog.
  std::deque<Mark> marks_{1};  // Back to before the oldest byte in the queue.
  std::deque<Peak> peaks_;     // Of the last second, the highest first.
};

}  // namespace tidegate::attach
