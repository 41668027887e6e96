#pragma once

#include <algorithm>
#include <cstdint>

#include "policy/tuning.h"

namespace tidegate {

// Measures the part of a link's datagrams that its path loses, from the gaps in their numbers.
class LossGauge {
 public:
  // Numbers count from 1, and wrap round so that two bytes hold one.
  static constexpr std::uint32_t kNumbers = 1U << 14U;

  // Counts no datagram before this one as lost. Another thread may already have counted a few later ones.
  void start_from(std::uint32_t number) {
    if ((highest_ - number) % kNumbers >= kReordering) highest_ = number % kNumbers;
    seen_ = ~std::uint64_t{0};
  }

  // Returns whether this datagram showed that an earlier one was lost.
  bool count(std::uint32_t number) {
    const std::uint32_t behind = (highest_ - number) % kNumbers;
    if (behind < kReordering) {
      seen_ |= std::uint64_t{1} << behind;
      return false;
    }
    const std::uint32_t ahead = kNumbers - behind;
    if (behind < kNumbers / 16) return false;  // A straggler.
    bool has_lost = false;
    for (std::uint32_t i = 0; i < std::min(ahead, 2 * kReordering); ++i) {
      seen_ <<= 1U;
      // An outage counts as two losses, however long it was.
      if ((seen_ >> kReordering & 7U) == 0) continue;
      const bool lost = (seen_ >> kReordering & 1U) == 0;
      loss_ += ((lost ? 1 : 0) - loss_) / tuning::kLossDatagrams;
      has_lost |= lost;
    }
    seen_ |= 1U;
    highest_ = number % kNumbers;
    return has_lost;
  }

  [[nodiscard]] double loss() const { return loss_; }

 private:
  static constexpr std::uint32_t kReordering = 56;  // A datagram is lost once so many later ones have left.

  std::uint32_t highest_ = 0;
  std::uint64_t seen_ = ~std::uint64_t{0};  // A bit for each of the latest numbers, the highest first.
  double loss_ = 0;
};

}  // namespace tidegate
