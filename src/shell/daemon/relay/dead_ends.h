#pragma once

#include <array>

#include "daemon/relay/next_hop.h"

namespace tidegate {

// A route may spread the outlets over several gateways. This finds the outlets whose gateway answers no ARP
// or neighbour discovery, so that their flows can take the others. Their datagrams never reach a device's
// queue, which tells them from those that only wait in one.
class DeadEnds {
 public:
  explicit DeadEnds(const NextHop& hop) : hop_(hop) {}

  // Updates the sign `dead_ends`. Call it every NextHop::kRouteCheckGap.
  void follow(Instant now);

 private:
  struct Trial {
    Instant began = kNever;
    std::uint64_t stamps = 0;  // The outlet's count then.
    Instant trusted_until = kLongAgo;
  };

  const NextHop& hop_;
  std::array<Trial, NextHop::kOutlets> trials_;
};

}  // namespace tidegate
