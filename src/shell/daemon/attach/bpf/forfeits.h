#pragma once

#include "daemon/attach/bpf/kernel.h"

// A packet that cannot pay a queue's surcharge has mostly been billed already, so it is not dropped. Its cap
// *forfeits* later packets instead: those pay as usual, and are then dropped before they are billed.
namespace tidegate::attach {

// The QueueWatch can wait long for a lock that the whole machine shares.
[[nodiscard]] inline bool is_watch_behind() {
  return shared().notices_watched.load() != shared().notices_come.load() ||
         shared().turned_at.load() > shared().watched_until.load();
}

// Whether a surcharge or a probe may be waiting for a packet, which must then say whose it is.
[[nodiscard]] inline bool may_be_held_up() { return shared().gives_receipts.get() || is_watch_behind(); }

inline void add_forfeit(Surcharged& given, std::uint64_t bytes) {
  const Instant now = Clock::read().now;
  if (now > given.forfeits_until.get()) given.forfeit.store(0);
  given.forfeits_until.set(now + 1s);
  given.forfeit += static_cast<std::int64_t>(bytes);
}

extern "C" [[gnu::noinline]] int take_forfeit(unsigned cap, unsigned length) {
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  if (given.forfeit.load() <= 0 || given.cap.get() != cap || Clock::read().now > given.forfeits_until.get())
    return 0;
  given.forfeit -= length;
  return 1;
}

// For a packet that has just paid that cap.
[[nodiscard]] inline bool forfeits(CapId cap, std::uint32_t length) {
  return may_be_held_up() && cap != 0 && take_forfeit(cap, length) != 0;
}

}  // namespace tidegate::attach
