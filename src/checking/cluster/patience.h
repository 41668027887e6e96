#pragma once

#include <algorithm>
#include <thread>

#include "net/clock.h"

namespace tidegate {

// Polls `done` until it holds or `patience` has run out, and says whether it held.
template <typename Condition>
bool wait_until(Duration patience, const Condition& done) {
  const Instant start = local_now();
  while (!done()) {
    const Duration waited = local_now() - start;
    if (waited >= patience) return false;
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 16, 200us, 5ms));
  }
  return true;
}

}  // namespace tidegate
