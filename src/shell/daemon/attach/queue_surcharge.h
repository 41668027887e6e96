#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "datapath/kernel_queue.h"

namespace tidegate::attach {

// Keeps caps when a device's queue holds packets that have paid, and then lets them go at once.
//
// What leaves in a second is what paid in it, plus the queue's backlog at its start. So it is enough that
// every cap gives up, over the next second, the most that it can have in the queue: the *surcharge*. That is
// the smaller of two amounts. One is the queue's bytes. The other goes by the queue's order: if its packets
// came over 100 ms, no cap has more there than 100 ms of its share and one burst.
class QueueSurcharge {
 public:
  // Any cap may have its packets in a queue of the whole device, and pays while they wait. A shaper's class
  // may always be long with a few members' packets, so the caps pay only once it has emptied in a rush.
  enum class Scope : std::uint8_t { kDevice, kClass };

  struct Counts {
    std::uint64_t sent = 0;  // Bytes that have ever left the queue.
    std::uint64_t backlog = 0;
    std::uint32_t stops = 0;  // How often a shaper or the driver has ever held it up.
  };

  // The backlog that the first look finds is taken to have come from `since` on.
  QueueSurcharge(Scope scope, Instant since) : scope_(scope), followed_at_(since) {}

  // Call it every few milliseconds. No packet that has left since the last call waited over `longest_wait`.
  void follow(Instant now, Counts counts, Duration longest_wait = Duration::max());

  // The part that pays for packets of so many seconds.
  [[nodiscard]] static double part_for(Scope scope, double seconds);

  [[nodiscard]] double part() const { return parts_.get(); }  // From 0 to just under 1.
  [[nodiscard]] double bytes() const { return bytes_.get(); }

  // What it holds now. Nothing, if a working link holds as much.
  [[nodiscard]] KernelQueue held() const;

 private:
  struct Amount {
    double bytes = 0;
    double worth = 0;         // The seconds in which they entered.
    Instant from = kLongAgo;  // Of a mark: the look before it.
  };

  class SecondsPeak {
   public:
    void add(Instant now, double value);
    [[nodiscard]] double get() const { return peaks_.empty() ? 0 : peaks_.front().second; }

   private:
    std::deque<std::pair<Instant, double>> peaks_;  // The highest first.
  };

  [[nodiscard]] double worth_of_backlog();

  Scope scope_;
  Instant followed_at_;
  Counts counts_;
  Amount backlog_;
  Amount rush_;               // What has left ahead of its pace, since the backlog began to fall.
  Amount unseen_;             // What had entered by the last look, and its delay beyond `backlog_`.
  std::deque<Amount> marks_;  // All that had entered by each look, back to before the oldest byte.
  SecondsPeak parts_;
  SecondsPeak bytes_;
};

}  // namespace tidegate::attach
