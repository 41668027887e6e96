#pragma once

#include <cstddef>

#include "base/time.h"
#include "packet/verdict.h"

namespace tidegate {

// All customers share a worker's tickets, and its queue to the control thread. When either runs short, those
// that have much of it get no more, so that the loss and the delay are theirs.
class HoldQuota {
 public:
  // How many packets one customer may have among the worker's `held`, and still get a ticket.
  [[nodiscard]] static std::size_t of_tickets(std::size_t held) {
    return kTimesFreeTickets * (kMaxHeldPackets - held);
  }

  // Likewise for a place behind the `unread` packets that the control thread has yet to look at.
  [[nodiscard]] std::size_t of_queue(Instant now, std::size_t held, std::size_t unread) {
    if (unread < kShortQueue / 2) caught_up_at_ = now;
    const bool is_overloaded = now > caught_up_at_ + kPatience || now < overloaded_at_ + kMemory;
    if (unread <= (is_overloaded ? kShortQueue : kLongQueue)) return kMaxHeldPackets;
    if (is_overloaded) overloaded_at_ = now;
    return held / kHeavyParts;
  }

 private:
  static constexpr std::size_t kTimesFreeTickets = 16;  // So one customer alone can have nearly all.
  static constexpr std::size_t kHeavyParts = 8;

  // A long queue rides out a burst or a stall. One that lasts only delays everyone.
  static constexpr std::size_t kLongQueue = kMaxHeldPackets / 2;
  static constexpr std::size_t kShortQueue = 2048;
  static constexpr Duration kPatience = 100ms;
  static constexpr Duration kMemory = 1s;  // A short queue is often empty, though the overload lasts.

  Instant caught_up_at_ = kLongAgo;
  Instant overloaded_at_ = kLongAgo;
};

}  // namespace tidegate
