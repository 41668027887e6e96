#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <numeric>

#include "base/time.h"

namespace tidegate {

// When in one second a cap's bytes came.
struct Profile {
  static constexpr int kParts = 16;
  static constexpr Duration kPart = Duration{1s} / kParts;

  // Four bits for each part, as a fraction of the largest. 0 stands for even or unknown.
  using Packed = std::uint64_t;
  static constexpr unsigned kLargest = 15;

  void add(Duration into_second, double bytes) {
    parts[std::clamp<Duration::rep>(into_second / kPart, 0, kParts - 1)] += static_cast<float>(bytes);
  }

  void spread(double bytes, Packed shape) {
    Profile weights;
    for (int i = 0; i < kParts; ++i) weights.parts[i] = shape == 0 ? 1 : shape >> 4 * i & kLargest;
    const double scale = bytes / weights.sum();
    for (int i = 0; i < kParts; ++i) parts[i] += static_cast<float>(weights.parts[i] * scale);
  }

  [[nodiscard]] double sum() const { return std::reduce(parts.begin(), parts.end(), 0.0); }

  [[nodiscard]] Packed pack() const {
    const auto [least, most] = std::ranges::minmax(parts);
    if (least >= 0.75F * most) return 0;  // Steady traffic is not worth the room.
    Packed shape = 0;
    for (int i = 0; i < kParts; ++i)
      shape |= static_cast<Packed>(std::lround(parts[i] / most * kLargest)) << 4 * i;
    return shape;
  }

  std::array<float, kParts> parts{};
};

}  // namespace tidegate
