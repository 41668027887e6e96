#pragma once

#include <cstdint>

#include "sim/fleet.h"
#include "telemetry/hub.h"

namespace tidegate::sim {

struct BillTally {
  std::uint64_t bills = 0;  // One for each group, direction and allocator that had traffic.
  std::uint64_t exact = 0;
};

// A forwarded packet that one group may be billed for.
struct Passage {
  TrueTime at{};
  Direction direction = Direction::kIngress;
  std::uint32_t bytes = 0;
};

// In order of time.
[[nodiscard]] std::vector<Passage> passages_of(std::uint32_t group, const World& world,
                                               const scenario::Scenario& scenario);

// Runs the world until the allocator has answered.
[[nodiscard]] absl::StatusOr<telemetry::UsagePage> await_bill(World& world, AllocatorProcess& allocator,
                                                              const std::string& group);

// After the traffic, it asks each allocator for each group's bill. None may be over the bytes that servers
// forwarded, nor under them by more than the servers in its gaps can have forwarded in those seconds.
[[nodiscard]] BillTally check_bills(World& world, const Fleet& fleet, const scenario::Scenario& scenario);

}  // namespace tidegate::sim
