#pragma once

#include <array>
#include <utility>

#include "base/ring.h"
#include "ledger/ledger.h"
#include "policy/messages.h"

namespace tidegate {

// Names an ask among all that one owner gets: the number of its session, and its id there.
using AskKey = std::pair<std::uint32_t, AskId>;

// An ask that has room at all its pools, and waits for its turn. The arrays are by pool.
struct Waiter {
  AskKey key;
  Instant since;
  Instant deadline = kLongAgo;
  std::uint32_t bytes = 0;
  ServerIndex server = 0;
  Fit fit = Fit::kRoom;
  bool is_partial = false;  // See Ask.
  std::array<bool, kMostCaps> postponed{};
  std::array<bool, kMostCaps> goes_first{};
  std::array<Shaper::Place, kMostCaps> places{};
};

// The asks that wait for the same list of caps, first come first served.
struct AskQueue {
  Ring<Waiter> waiters;
  Instant wake_at = kNever;
  Instant due_at;  // Of the first waiter.
};

}  // namespace tidegate
