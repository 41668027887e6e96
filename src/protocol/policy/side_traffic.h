#pragma once

#include <algorithm>
#include <cstdint>

#include "policy/shaper.h"

namespace tidegate {

// Room for an acknowledgement with all its options, or a sample of speech.
inline constexpr std::uint32_t kLongestShortPacket = 256;

// Spares calls, DNS and pings the drops by which a queue slows TCP down.
//
// They are told from a flood only by how little they send. The TCP that passes earns them a tenth of its
// bytes, so however many flows claim that, they cannot take more from it.
class SideTraffic {
 public:
  void count_passed_tcp(std::uint32_t bytes) {
    credit_ = std::min(kMostCredit, credit_ + kPart * static_cast<float>(bytes));
  }

  // For a packet that is not TCP. Long ones leave half of the credit, or a stream of them would take it all.
  [[nodiscard]] bool try_spare(std::uint32_t bytes) {
    const float left = credit_ - static_cast<float>(bytes);
    if (left < (bytes > kLongestShortPacket ? kMostCredit / 2 : 0)) return false;
    credit_ = left;
    return true;
  }

 private:
  static constexpr auto kPart = static_cast<float>(1 - tuning::kFairPart);
  static constexpr auto kMostCredit = static_cast<float>(2 * kSmallestBuffer);

  float credit_ = 0;  // Bytes.
};

}  // namespace tidegate
