#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"
#include "packet/verdict.h"

namespace tidegate {

// All customers share a worker's tickets, and its queue to the control thread. When either runs short, those
// that have much of it get no more, so that the loss and the delay are theirs.
class HoldQuota {
 public:
  // How many packets one customer may have among the worker's `held`, and still get a ticket.
  [[nodiscard]] static std::size_t of_tickets(std::size_t held) {
    const std::size_t free = kMaxHeldPackets - held;
    return free * std::min(kTimesFreeTickets, free / kReservedTickets);
  }

  // Whether a customer with `own` of them gets a place behind the `unread` packets that the control thread
  // has yet to look at.
  [[nodiscard]] bool has_place(Instant now, std::size_t own, std::size_t held, std::size_t unread) {
    most_own_ = std::max(most_own_, own);
    has_read_ |= unread < std::exchange(last_unread_, unread);
    if (unread < kShortQueue / 2) caught_up_at_ = now;
    const bool is_overloaded = now > caught_up_at_ + kPatience || now < overloaded_at_ + kMemory;
    if (now >= followed_at_ + kStepGap) follow(now, unread);
    if (!is_overloaded) level_ = kMaxHeldPackets;
    if (unread <= (is_overloaded ? kShortQueue : kLongQueue)) return true;
    if (is_overloaded) overloaded_at_ = now;
    return own <= std::min(held / kHeavyParts, level_);
  }

 private:
  static constexpr std::size_t kTimesFreeTickets = 16;  // So one customer alone can have nearly all.
  static constexpr std::size_t kReservedTickets = 64;   // Or many busy ones would leave a light one none.
  static constexpr std::size_t kHeavyParts = 8;

  // A long queue rides out a burst or a stall. One that lasts only delays everyone.
  static constexpr std::size_t kLongQueue = kMaxHeldPackets / 2;
  static constexpr std::size_t kShortQueue = 2048;
  static constexpr Duration kPatience = 100ms;
  static constexpr Duration kMemory = 1s;  // A short queue is often empty, though the overload lasts.

  static constexpr std::size_t kLowestLevel = 4;
  static constexpr Duration kStepGap = 10ms;

  // Of many equal customers none is heavy. So the level sinks for all, until the queue is short or shrinking.
  void follow(Instant now, std::size_t unread) {
    followed_at_ = now;
    const std::size_t before = std::exchange(unread_, unread);
    if (unread < kShortQueue * 3 / 2) {
      level_ = std::min<std::size_t>(kMaxHeldPackets, level_ + 1 + level_ / 16);
    } else if (has_read_ && unread > 2 * kShortQueue && unread >= before) {
      level_ = std::max(kLowestLevel, std::min(level_, most_own_) * 15 / 16);
    }
    most_own_ = 0;
    has_read_ = false;
  }

  std::size_t level_ = kMaxHeldPackets;  // What one customer may hold.
  std::size_t unread_ = 0;               // At the last step.
  std::size_t most_own_ = 0;             // Since then.
  bool has_read_ = false;  // The control thread has, too. One that has only stalled may catch up in time.
  std::size_t last_unread_ = 0;
  Instant followed_at_ = kLongAgo;
  Instant caught_up_at_ = kLongAgo;
  Instant overloaded_at_ = kLongAgo;
};

}  // namespace tidegate
