#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "audit/report.h"

namespace tidegate::audit {

// Exact, by nearest rank.
[[nodiscard]] Quantiles quantiles_of(std::vector<Duration> values);

// For values too many to keep. Its median and p99 are rounded up, by 3.2% at most; its maximum is exact.
class Histogram {
 public:
  void add(std::uint32_t microseconds, std::uint64_t times = 1);
  void add(const Histogram& other);
  [[nodiscard]] Quantiles quantiles() const;

 private:
  static constexpr unsigned kStepBits = 5;

  [[nodiscard]] Duration value_at(double share) const;

  std::array<std::uint64_t, (33 - kStepBits) << kStepBits> counts_{};
  std::uint64_t count_ = 0;
  std::uint32_t max_ = 0;
};

}  // namespace tidegate::audit
