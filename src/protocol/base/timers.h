#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <utility>
#include <vector>

#include "base/time.h"

namespace tidegate {

// Earliest first, and then by key.
template <typename Key>
using TimeQueue =
    std::priority_queue<std::pair<Instant, Key>, std::vector<std::pair<Instant, Key>>, std::greater<>>;

// Wakes sleepers, which are found by key. Nothing is ever cancelled: a sleeper's `wake_at` names the one
// entry that counts, and its others are passed over when their time comes.
template <typename Key>
class Timers {
 public:
  // Does nothing if it is to be woken by then anyway.
  void wake(Key key, auto& sleeper, Instant at) {
    if (at < sleeper.wake_at) entries_.emplace(sleeper.wake_at = at, key);
  }

  // It may be that of an entry that no longer counts.
  [[nodiscard]] Instant next() const { return entries_.empty() ? kNever : entries_.top().first; }

  // Calls `serve(key, sleeper)` for each that is due, or becomes so meanwhile, up to `most` of them.
  // `find(key)` points to the sleeper, or is null if that is gone.
  void run(Instant now, const auto& find, const auto& serve, std::size_t most = SIZE_MAX) {
    while (most > 0 && !entries_.empty() && entries_.top().first <= now) {
      const auto [at, key] = entries_.top();
      entries_.pop();
      auto* const sleeper = find(key);
      if (sleeper == nullptr || sleeper->wake_at != at) continue;
      sleeper->wake_at = kNever;
      --most;
      serve(key, *sleeper);
    }
  }

 private:
  TimeQueue<Key> entries_;
};

}  // namespace tidegate
