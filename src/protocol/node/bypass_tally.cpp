#include "node/bypass_tally.h"

namespace tidegate {

void BypassTally::add(CapId cap, const GroupLimits& limits, std::uint64_t forwarded_bytes,
                      std::uint64_t too_big_bytes) {
  Usage& usage = caps_[{limits.serial, direction_of(cap)}];
  usage.cap = cap;
  usage.limits = limits;
  usage.offered_bytes += forwarded_bytes + too_big_bytes;
  usage.forwarded_bytes += forwarded_bytes;
  usage.too_big_bytes += too_big_bytes;
}

void BypassTally::collect(std::vector<Usage>& usage) {
  for (const auto& [key, entry] : caps_) usage.push_back(entry);
  caps_.clear();
}

}  // namespace tidegate
