#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "enforce/share.h"

namespace tidegate {

// How much of one cap a server has lately sent on tokens. The outage policy `keep-slices` counts that as part
// of its slice, since a full cap that several servers share may have no slices at all.
class TokenUse {
 public:
  void add(Instant now, std::uint32_t length) {
    bytes_ = bytes_as_of(now) + length;
    at_ = std::max(at_, now);
  }

  [[nodiscard]] Share share_as_of(Instant time, Rate cap) const {
    if (bytes_ == 0) return 0;
    const double whole = std::max(1.0, bytes_per_second(kWholeCap, cap));
    return to_share(std::min(1.0, bytes_as_of(time) / to_seconds(kMemory) / whole));
  }

 private:
  static constexpr Duration kMemory = 250ms;

  [[nodiscard]] double bytes_as_of(Instant time) const {
    return bytes_ == 0 || time <= at_ ? bytes_
                                      : bytes_ * std::exp(-to_seconds(time - at_) / to_seconds(kMemory));
  }

  double bytes_ = 0;
  Instant at_ = kLongAgo;
};

}  // namespace tidegate
