#pragma once

#include <cstddef>

#include "base/time.h"

namespace tidegate {

// Limits the bytes that a TCP connection has on their way. Left alone, TCP fills the queue of a slow link,
// and the heartbeats and tokens that share the link wait there or are lost.
//
// The limit is what the peer acknowledges in two round trips and a few milliseconds. So the link stays busy,
// with a queue of one round trip and those milliseconds at most.
class SendWindow {
 public:
  struct Reading {
    std::size_t unacknowledged = 0;
    std::size_t segment_bytes = 0;
    Duration least_round_trip{};
  };

  // How many bytes may be written. If that is too few, call observe() and ask again.
  [[nodiscard]] std::size_t room(Instant now);
  void observe(Instant now, const Reading& reading);

  // `has_more` says that bytes are left waiting for room.
  void note_written(std::size_t bytes, bool has_more);

 private:
  std::size_t limit_ = 0;
  std::size_t first_limit_ = 0;  // For a path whose speed is not known.
  Instant limit_set_at_ = kLongAgo;
  std::size_t unacknowledged_ = 0;  // At most.

  // Only the time for which bytes have waited says how fast the path is.
  Instant measured_since_ = kNever;
  std::size_t acknowledged_since_ = 0;
};

}  // namespace tidegate
