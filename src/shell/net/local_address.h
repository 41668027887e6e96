#pragma once

#include "net/endpoint.h"

namespace tidegate {

// Whether this machine has stopped receiving what is sent to `address`. False if that cannot be found out, as
// when descriptors have run out.
[[nodiscard]] bool has_lost_address(const Endpoint& address);

}  // namespace tidegate
