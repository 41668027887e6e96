#pragma once

#include "daemon/attach/bpf/kernel.h"

// A full cap whose packets all wait inside the machine would spend itself at the entry, and have nothing left
// for their second payment. So once that has failed twice, the cap is *starved*: its packets come in unpaid,
// and pay once at the exit, until none has been late there for a second or two.
//
// CapState::starved is 0, or holds a second, a bit that says so, and a bit for the second failure.
namespace tidegate::attach {

inline constexpr unsigned kFailedOnce = 2;
inline constexpr unsigned kFailedTwice = 3;

[[nodiscard]] inline std::uint16_t stamp_of(Instant now) {
  return static_cast<std::uint64_t>(now.time_since_epoch().count()) >> 30U << 2U;
}

// Returns those two bits, or 0 if they are old.
[[nodiscard]] inline unsigned failures_of(CapState& cap, Instant now) {
  const std::uint16_t word = cap.starved.get();
  if (word == 0) return 0;
  if (static_cast<std::uint16_t>(stamp_of(now) - (word & ~kFailedTwice) + 4) <= 8) return word & kFailedTwice;
  cap.starved.set(0);
  return 0;
}

[[nodiscard]] inline bool is_starved(CapState& cap, Instant now) {
  return failures_of(cap, now) == kFailedTwice;
}

// For a late packet that has failed to pay again, or has come in unpaid. The verifier wants a result.
extern "C" [[gnu::noinline]] int note_starving(unsigned cap, int has_failed) {
  CapState* const state = state_of(cap);
  if (cap == 0 || state == nullptr) return 0;
  const Instant now = Clock::read().now;
  const unsigned failures = failures_of(*state, now);
  if (has_failed != 0 || failures == kFailedTwice)
    state->starved.update(stamp_of(now) | (failures == 0 ? kFailedOnce : kFailedTwice));
  return 1;
}

}  // namespace tidegate::attach
