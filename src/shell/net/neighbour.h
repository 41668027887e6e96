#pragma once

#include "net/endpoint.h"

namespace tidegate {

// Whether the kernel is asking for the link-layer address to which it hands a destination's packets, or has
// given up. Meanwhile it takes them and sends none. False if that is not known, as on a route with several
// paths.
//
// It sends nothing, but may wait while the network's configuration is being changed.
[[nodiscard]] bool is_unresolved(const Endpoint& source, const Endpoint& destination);

}  // namespace tidegate
