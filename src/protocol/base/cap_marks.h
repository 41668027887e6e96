#pragma once

#include <algorithm>
#include <atomic>

#include "base/cap_array.h"

namespace tidegate {

// Says near which caps a thread has counted something, so that the reader of its counters can skip the rest.
class CapMarks {
 public:
  // Call it after the count.
  void mark(CapId cap) const { marks_[cap / kBlockCaps].store(true, std::memory_order_release); }

  // Calls `visit(first, end)` for each block of caps that has been marked since the last call, as far as it
  // lies in the given range. Only one thread may do this.
  void take(CapId from, CapId until, const auto& visit) const {
    for (CapId block = from / kBlockCaps; block * kBlockCaps < until; ++block) {
      if (marks_[block].load(std::memory_order_relaxed) && marks_[block].exchange(false))
        visit(std::max(from, block * kBlockCaps), std::min(until, (block + 1) * kBlockCaps));
    }
  }

 private:
  static constexpr CapId kBlockCaps = 16;

  CapArray<std::atomic<bool>> marks_;  // By block.
};

}  // namespace tidegate
