#pragma once

#include <algorithm>
#include <cstdint>

#include "base/region.h"
#include "enforce/share.h"

namespace tidegate {

// The ledger never hands out more. The rest of the promised 1% is slack, for the way to the next hop.
inline constexpr Share kLedgerLimit = to_share(1.002);

// The part of every cap that is spread over the roster as default slices. The pool has the rest, so that it
// can serve a group that wakes up without first asking every server for its slice back.
inline constexpr double kDefaultPart = 0.5;

// A roster may grow until the default slices add up to this.
inline constexpr double kMostDefaultPart = 0.65;

// What all servers without a lease may use together, as a part of the region's minimum cap.
inline constexpr double kAlonePart = 0.05;

[[nodiscard]] inline Share even_share(const Region& region) {
  return kWholeCap / static_cast<Share>(std::max<std::size_t>(1, region.servers.size()));
}

[[nodiscard]] inline Share default_slice(const Region& region) {
  return static_cast<Share>(even_share(region) * kDefaultPart);
}

// The most that the alone rate is of any cap. While the limits change, a server goes by the lower...
[[nodiscard]] inline Share alone_share(const Region& region) {
  return to_share(kAlonePart / std::max(region.max_servers, region.coming_limits().max_servers));
}

// ...and an owner keeps back the higher.
[[nodiscard]] inline Share kept_alone_share(const Region& region) {
  return to_share(kAlonePart / std::min(region.max_servers, region.coming_limits().max_servers));
}

}  // namespace tidegate
