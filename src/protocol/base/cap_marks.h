#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "base/cap_array.h"

namespace tidegate {

// Says near which caps a thread has counted something, so that the reader of its counters can skip the rest.
class CapMarks {
 public:
  // Call it after the count.
  void mark(CapId cap) const { marks_[cap / kBlockCaps].store(true, std::memory_order_release); }

  // Calls `visit(first, end)` once for each block of caps that any of the `threads` has marked since the last
  // call, as far as it lies in the given range. Only one thread may do this.
  static void take(std::span<const CapMarks* const> threads, CapId from, CapId until, const auto& visit) {
    for (CapId block = from / kBlockCaps; block * kBlockCaps < until; ++block) {
      bool is_marked = false;
      for (const CapMarks* const thread : threads) {
        std::atomic<bool>& mark = thread->marks_[block];
        is_marked |= mark.load(std::memory_order_relaxed) && mark.exchange(false);
      }
      if (is_marked) visit(std::max(from, block * kBlockCaps), std::min(until, (block + 1) * kBlockCaps));
    }
  }

 private:
  static constexpr CapId kBlockCaps = 16;

  CapArray<std::atomic<bool>> marks_;  // By block.
};

}  // namespace tidegate
