#pragma once

#include <cstdint>

#include "net/endpoint.h"

namespace tidegate {

// What the kernel knows of the link-layer address to which it hands a destination's packets. Until that is
// resolved, it takes them and sends none.
enum class Neighbour : std::uint8_t {
  kUsable,     // Or not known to be otherwise, as on a route with several paths.
  kAskedFor,   // ARP or neighbour discovery is under way.
  kGivenUpOn,  // The next packet starts it again.
};

// It sends nothing, but may wait while the network's configuration is being changed.
[[nodiscard]] Neighbour neighbour_on_the_way(const Endpoint& source, const Endpoint& destination);

}  // namespace tidegate
