#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/shard_set.h"
#include "lease/election/owner_watch.h"

namespace tidegate::lease {

// A replica is *deaf* if most servers do not answer its shards, though their heartbeats come. Once the shards
// have gone it cannot tell whether that still holds, so it remembers.
class Deafness {
 public:
  void note(Instant now, ShardSet open, ShardSet deaf) {
    const ShardSet answered = open & ~deaf;
    // A shard that is merely idle shows nothing.
    if (!covers(std::exchange(answered_, answered), answered)) is_suspect_ = false;
    is_deaf_ = deaf.any();
    if (!is_deaf_) return;
    is_suspect_ = true;
    const Duration since = now - std::exchange(deaf_at_, now);
    if (since > memory_) memory_ = since > 2 * kLongest ? kFirst : std::min(2 * memory_, kLongest);
  }

  [[nodiscard]] bool is_deaf() const { return is_deaf_; }

  // It was deaf, and no shard has been answered since.
  [[nodiscard]] bool is_suspect() const { return is_suspect_; }

  [[nodiscard]] bool is_last_resort(Instant now) const { return is_suspect_ && now < deaf_at_ + memory_; }

  // Once each of the other replicas has had its try, this one outdoes an owner that is deaf now, and no
  // other.
  [[nodiscard]] Placement discount(Instant now, Placement placement, std::size_t replicas) const {
    if (!is_last_resort(now)) return placement;
    return now < deaf_at_ + static_cast<int>(replicas - 1) * kTry ? 0 : std::min(placement, kLeastLead);
  }

 private:
  static constexpr Duration kTry = 1s;  // A deaf owner keeps its shards for about this long.
  static constexpr Duration kFirst = 15s;
  static constexpr Duration kLongest = 4min;

  ShardSet answered_;
  bool is_deaf_ = false;
  bool is_suspect_ = false;
  Instant deaf_at_ = kLongAgo;
  Duration memory_{};
};

}  // namespace tidegate::lease
