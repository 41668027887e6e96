#pragma once

#include <utility>

#include "base/group.h"

namespace tidegate {

// The cap of which some figures are parts. They keep it while their group is blocked, or has none.
class LastCap {
 public:
  // Returns by how much they must be multiplied to stand for as many bytes.
  [[nodiscard]] double change_to(Rate cap) {
    if (cap < kLowestCap || cap > kHighestCap) return 1;
    const double before = std::exchange(bits_per_second_, static_cast<double>(cap.bits_per_second));
    return before == 0 ? 1 : before / bits_per_second_;
  }

 private:
  double bits_per_second_ = 0;
};

}  // namespace tidegate
