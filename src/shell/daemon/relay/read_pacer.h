#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace tidegate {

// Says when to read a socket of packets. Being woken costs several times as much as forwarding a packet, so a
// busy socket is read by the clock, like a network card that moderates its interrupts. A quiet one is read
// as soon as a packet comes.
//
// Where threads wait for a core, packets are delayed anyway, and every wake-up adds to the wait. The reads
// are then spaced further apart. A thread with few packets then also *rests*: for some milliseconds after it
// has woken, it wakes for no packet, message or timer. On a machine that is *full*, so does a thread with
// many packets: Linux gives every waking thread the same time, and the busiest would get too little.
class ReadPacer {
 public:
  static constexpr Duration kUsualGap = 500us;
  static constexpr Duration kLongestGap = 3ms;
  static constexpr Duration kLongestRest = 10ms;  // But for regions of hundreds of servers.
  static constexpr Duration kLongestRestWhenFull = 20ms;

  void note_read(Instant now, std::size_t packets);

  // The thread slept until a time, and had a core this much later.
  void note_oversleep(Duration by);

  // kNever while the socket should be watched instead.
  [[nodiscard]] Instant next_read() const { return paced() ? last_read_ + gap_ : kNever; }

  // The end of the rest of a thread that woke at `woke`. `frame_gap` is the region's longest.
  [[nodiscard]] Instant rest_until(Instant woke, Duration frame_gap = {}) const;

 private:
  [[nodiscard]] bool paced() const { return gap_ > 0s; }
  [[nodiscard]] Duration time_for(double packets) const;
  [[nodiscard]] Duration sparse_rest(Instant woke, Duration frame_gap) const;
  void review(Duration span);

  Duration gap_{};
  Duration oversleep_{};       // A moving average,
  Duration long_oversleep_{};  // and one in which long waits count for more.
  Instant last_read_;

  // Of the reads that found a packet: the last, and moving averages of their spacing and of what they found.
  Instant last_packet_ = kLongAgo;
  Duration spacing_ = 1s;
  double packets_per_read_ = 1;

  // Since the last review.
  Instant reviewed_at_ = kLongAgo;
  std::int64_t packets_ = 0;
  std::int64_t reads_ = 0;
  std::int64_t fruitful_reads_ = 0;
};

}  // namespace tidegate
