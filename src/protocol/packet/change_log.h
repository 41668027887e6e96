#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <cstddef>
#include <cstdint>

#include "packet/shared_word.h"

namespace tidegate {

// A sequence lock that also tells a reader which of 256 shards were written meanwhile, so that it need only
// throw away what it read in those. One thread writes.
class ChangeLog {
 public:
  static constexpr std::size_t kShards = 256;
  static constexpr std::size_t kKept = 32;  // A reader that has missed more is told of all shards.

  // `change` may touch only that shard. These do not nest.
  void write(std::size_t shard, const auto& change) {
    publish(shards_[count_ / 2 % kKept], shard);
    publish(count_, count_ + 1);
    change();
    publish(count_, count_ + 1);
  }

  // Take one before reading, and pass it to the next two afterwards.
  [[nodiscard]] std::uint64_t stamp() const { return observe(count_); }

  [[nodiscard]] bool is_still(std::uint64_t stamp) const {
    // For vector loads.
    if constexpr (!kThreadSanitizer) std::atomic_thread_fence(std::memory_order_acquire);
    return stamp % 2 == 0 && observe(count_) == stamp;
  }

  // Requires a call of is_still() since the reads.
  [[nodiscard]] std::bitset<kShards> written_since(std::uint64_t stamp) const {
    std::bitset<kShards> written;
    const std::uint64_t first = stamp / 2;
    const std::uint64_t end = (observe(count_) + 1) / 2;
    for (std::uint64_t i = first; i < end && i < first + kKept; ++i) written.set(observe(shards_[i % kKept]));
    if (observe(count_) / 2 - first >= kKept) written.set();
    return written;
  }

 private:
  std::uint64_t count_ = 0;  // Odd during a change.
  std::array<std::uint8_t, kKept> shards_{};
};

}  // namespace tidegate
