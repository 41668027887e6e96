#pragma once

#include <algorithm>
#include <cstdint>

#include "base/group.h"
#include "base/time.h"

namespace tidegate {

// A fraction of a cap, in hundred-millionths. Nothing about a share changes when its cap does.
using Share = std::int32_t;
inline constexpr Share kWholeCap = 100'000'000;

[[nodiscard]] constexpr Share to_share(double fraction) { return static_cast<Share>(fraction * kWholeCap); }
[[nodiscard]] constexpr double to_fraction(Share share) { return static_cast<double>(share) / kWholeCap; }

// What the shares of a cap divide. A thread that freezes inside its send call may let a packet go at any
// later time. The promised 1% has 0.6% left for that, so a cap under 2 Mbps makes up the rest of 1,500 bytes.
[[nodiscard]] constexpr std::uint64_t shared_bits(Rate cap) {
  constexpr std::uint64_t kPacketBits = 12'000;
  if (cap < kLowestCap || cap > kHighestCap) return cap.bits_per_second;
  return cap.bits_per_second - kPacketBits + std::min(kPacketBits, cap.bits_per_second * 6 / 1000);
}

[[nodiscard]] constexpr double bytes_per_second(Share share, Rate cap) {
  return to_fraction(share) * static_cast<double>(shared_bits(cap)) / 8;
}

// A share held for a time: share x nanoseconds. Traffic is paid for in area, and no two parties ever own the
// same area.
using Area = std::int64_t;

[[nodiscard]] constexpr Area area(Share share, Duration span) { return Area{share} * span.count(); }

// One true second, as a meter must measure it.
inline constexpr Duration kWindow = at_least(1s);

// What bytes cost at one cap. The whole cap, held for kWindow, buys one second's bytes.
class Price {
 public:
  Price() = default;
  explicit Price(Rate cap) {
    if (cap <= kBlocked || cap > kHighestCap) return;
    const auto rate = static_cast<Area>(shared_bits(cap));
    per_byte_ = (area(kWholeCap, kWindow) * 8 + rate - 1) / rate;  // Rounds up, so rounding never leaks.
  }

  // More than any meter has, if the bytes are over two seconds' worth or the slot has no cap.
  [[nodiscard]] Area of(std::uint64_t bytes) const {
    Area cost = 0;
    const bool too_much =
        per_byte_ == 0 || __builtin_mul_overflow(bytes, per_byte_, &cost) || cost > kTooMuch;
    return too_much ? kTooMuch : cost;
  }

  [[nodiscard]] bool is_void() const { return per_byte_ == 0; }  // The slot has no cap, or a blocked one.

 private:
  static constexpr Area kTooMuch = area(kWholeCap, 3 * kWindow);

  Area per_byte_ = 0;
};

}  // namespace tidegate
