#pragma once

#include <algorithm>

#include "base/time.h"
#include "policy/derived.h"

namespace tidegate {

// What the stalls of a thread say of the packets that it reads afterwards.
class StallMemory {
 public:
  void note(Instant now, Duration stall) {
    stall_ = std::min(stall, kLongestUnread);
    stall_ended_ = now;
    // The backlog makes the thread late too, and is read faster than it came.
    if (now < backlog_until_) return;
    backlog_since_ = now;
    backlog_until_ = now + std::min(stall, tuning::kLongestBacklogTime);
  }

  // For how long a packet that is read now may have lain in the socket: first through the stall, and then
  // behind those that did.
  [[nodiscard]] Duration time_unread(Instant now) const {
    return std::max(now < stall_ended_ + tuning::kBacklogTime ? stall_ : 0s,
                    now < backlog_until_ ? std::min(now - backlog_since_, kLongestUnread) : 0s);
  }

  // Until then, packets that came apart may be read together.
  [[nodiscard]] Instant backlog_until() const {
    return std::max(backlog_until_, stall_ended_ + tuning::kBacklogTime);
  }

 private:
  // Time in the socket comes off a packet's hold, but leaves it half.
  static constexpr Duration kLongestUnread = tuning::kPromisedHold / 2;

  Duration stall_{};  // The last one.
  Instant stall_ended_ = kLongAgo;
  Instant backlog_since_ = kLongAgo;  // The packets that came during a stall may be unread between these.
  Instant backlog_until_ = kLongAgo;
};

}  // namespace tidegate
