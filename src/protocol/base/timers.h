#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <queue>
#include <span>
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
  using Entry = std::pair<Instant, Key>;

  // Does nothing if it is to be woken by then anyway.
  void wake(Key key, auto& sleeper, Instant at) {
    if (at < sleeper.wake_at) entries_.emplace(sleeper.wake_at = at, key);
  }

  // It may be that of an entry that no longer counts.
  [[nodiscard]] Instant next() const { return entries_.empty() ? kNever : entries_.top().first; }

  // Calls `serve(key, sleeper)` for each that is due, or becomes so meanwhile, up to `most` of them.
  // `find(key)` points to the sleeper, or is null if that is gone.
  void run(Instant now, const auto& find, const auto& serve, std::size_t most = SIZE_MAX) {
    while (most > 0 && is_due(now)) {
      if (fire(pop(), find, serve)) --most;
    }
  }

  // Shows `visit` the keys of the earliest few entries that are due, in no order. Some may no longer count.
  void peek_due(Instant now, const auto& visit, std::size_t place = 0) const {
    if (place >= std::min(entries_.size(), 2 * kBatch) || entries_.c[place].first > now) return;
    visit(entries_.c[place].second);
    peek_due(now, visit, 2 * place + 1);
    peek_due(now, visit, 2 * place + 2);
  }

  // Like run(), but shows `prepare` each batch of due entries first, so that it can prefetch their sleepers.
  // `serve` must set no timer for `now` or earlier.
  void run_in_batches(Instant now, const auto& prepare, const auto& find, const auto& serve) {
    while (is_due(now)) {
      std::array<Entry, kBatch> due;
      std::size_t count = 0;
      while (count < kBatch && is_due(now)) due[count++] = pop();
      prepare(std::span<const Entry>(due.data(), count));
      for (std::size_t i = 0; i < count; ++i) fire(due[i], find, serve);
    }
  }

 private:
  static constexpr std::size_t kBatch = 16;

  [[nodiscard]] bool is_due(Instant now) const { return !entries_.empty() && entries_.top().first <= now; }

  Entry pop() {
    const Entry first = entries_.top();
    entries_.pop();
    return first;
  }

  // Returns whether the entry still counted.
  static bool fire(const Entry& entry, const auto& find, const auto& serve) {
    const auto& [at, key] = entry;
    auto* const sleeper = find(key);
    if (sleeper == nullptr || sleeper->wake_at != at) return false;
    sleeper->wake_at = kNever;
    serve(key, *sleeper);
    return true;
  }

  struct Heap : TimeQueue<Key> {
    using TimeQueue<Key>::c;
  } entries_;
};

}  // namespace tidegate
