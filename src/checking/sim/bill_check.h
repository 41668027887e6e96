#pragma once

#include <cstdint>

#include "sim/fleet.h"

namespace tidegate::sim {

struct BillTally {
  std::uint64_t bills = 0;  // One for each group, direction and allocator that had traffic.
  std::uint64_t exact = 0;
};

// After the traffic, it asks each allocator for each group's bill. None may be over the bytes that servers
// forwarded, nor under them by more than the servers in its gaps can have forwarded in those seconds.
[[nodiscard]] BillTally check_bills(World& world, const Fleet& fleet, const scenario::Scenario& scenario);

}  // namespace tidegate::sim
