#pragma once

#include <cstdint>

#include "base/group.h"
#include "base/time.h"

namespace tidegate {

// A fraction of a cap, in hundred-millionths. Nothing about a share changes when its cap does.
using Share = std::int32_t;
inline constexpr Share kWholeCap = 100'000'000;

[[nodiscard]] constexpr Share to_share(double fraction) { return static_cast<Share>(fraction * kWholeCap); }
[[nodiscard]] constexpr double to_fraction(Share share) { return static_cast<double>(share) / kWholeCap; }

[[nodiscard]] constexpr double bytes_per_second(Share share, Rate cap) {
  return to_fraction(share) * static_cast<double>(cap.bits_per_second) / 8;
}

// A share held for a time: share x nanoseconds. Traffic is paid for in area, and no two parties ever own the
// same area.
using Area = std::int64_t;

[[nodiscard]] constexpr Area area(Share share, Duration span) { return Area{share} * span.count(); }

// How long after its admission a packet may leave without being accounted for again.
inline constexpr Duration kSendSlack = 200us;

// One true second, as a meter must measure it.
inline constexpr Duration kWindow = at_least(1s) + kSendSlack;

// Rounds up, so that rounding never leaks. The whole cap, held for kWindow, buys one second's bytes.
[[nodiscard]] constexpr Area area_per_byte(Rate cap) {
  const auto rate = static_cast<Area>(cap.bits_per_second);
  return (area(kWholeCap, kWindow) * 8 + rate - 1) / rate;
}

}  // namespace tidegate
