#pragma once

#include <cstddef>

#include "base/time.h"

namespace tidegate {

// Keeps a socket's queue short while its thread cannot keep up. In a long queue every packet is too old to
// wait for a token, so the thread would read them all and forward few. See journal/no-cliff.md.
//
// The thread first *sheds* the packets of full caps, unjudged. But reading a packet can cost half as much as
// forwarding it. So if the queue still grows, the socket's buffer shrinks, and the kernel drops the excess.
class SocketBacklog {
 public:
  // The backlog of a mere stall is gone sooner than this.
  static constexpr Duration kPatience = 100ms;

  // Full caps lose the packets that have waited beyond the first. Beyond the second, the buffer shrinks.
  static constexpr Duration kShedAge = 60ms;
  static constexpr Duration kLongestAge = 120ms;

  // The thread has read packets, of which the newest had waited for `age`. It has left `bytes` in the socket,
  // as the kernel counts them, of `capacity`.
  void note_read(Instant now, Duration age, std::size_t bytes, std::size_t capacity);
  void note_empty() { *this = {}; }

  [[nodiscard]] bool is_behind() const { return is_behind_; }

  // For a packet of that read that meets a full cap.
  [[nodiscard]] bool sheds(Duration age) const { return is_behind_ && (age > kShedAge || is_filling_); }

  // The bytes that the socket should hold at most.
  [[nodiscard]] std::size_t limit() const { return limit_; }

 private:
  Instant since_ = kNever;
  bool is_behind_ = false;
  bool is_filling_ = false;  // At high rates the socket overflows before its packets are old.
  std::size_t limit_ = SIZE_MAX;
  Instant limited_until_ = kLongAgo;
};

}  // namespace tidegate
