#include "audit/quantiles.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidegate::audit {
namespace {

std::uint64_t rank_of(double share, std::uint64_t count) {
  return static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(count)));
}

}  // namespace

Quantiles quantiles_of(std::vector<Duration> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  return {values.size(), values[rank_of(0.5, values.size()) - 1], values[rank_of(0.99, values.size()) - 1],
          values.back()};
}

void Histogram::add(std::uint32_t microseconds, std::uint64_t times) {
  const unsigned shift = std::bit_width(microseconds >> (kStepBits + 1));
  counts_[(shift << kStepBits) + (microseconds >> shift)] += times;
  count_ += times;
  max_ = std::max(max_, microseconds);
}

void Histogram::add(const Histogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus{});
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

Duration Histogram::value_at(double share) const {
  const std::uint64_t rank = rank_of(share, count_);
  std::uint64_t bucket = 0;
  for (std::uint64_t seen = counts_[0]; seen < rank;) seen += counts_[++bucket];
  const std::uint64_t shift = std::max<std::uint64_t>(bucket >> kStepBits, 1) - 1;
  const std::uint64_t top = ((bucket - (shift << kStepBits) + 1) << shift) - 1;
  return micros(static_cast<std::int64_t>(std::min<std::uint64_t>(top, max_)));
}

Quantiles Histogram::quantiles() const { return {count_, value_at(0.5), value_at(0.99), micros(max_)}; }

}  // namespace tidegate::audit
