#pragma once

#include <set>

#include "absl/status/statusor.h"
#include "base/address.h"

namespace tidegate::attach {

// The addresses of the machine's devices, and all others that its `local` routing table delivers to it:
// broadcast and anycast addresses, and whole prefixes.
[[nodiscard]] absl::StatusOr<std::set<Prefix>> list_own_addresses();

}  // namespace tidegate::attach
