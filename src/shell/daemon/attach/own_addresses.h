#pragma once

#include <set>

#include "absl/status/statusor.h"
#include "daemon/attach/shared_memory.h"

namespace tidegate::attach {

// The addresses of the machine's devices, and all others that its `local` routing table delivers to it:
// broadcast and anycast addresses, and prefixes of up to 256 addresses.
[[nodiscard]] absl::StatusOr<std::set<OwnAddress>> list_own_addresses();

}  // namespace tidegate::attach
