#pragma once

#include <set>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"

namespace tidegate::attach {

struct DeviceAddress {
  int device = 0;
  Address address;
  Prefix subnet;  // Or its peer's.
};

[[nodiscard]] absl::StatusOr<std::vector<DeviceAddress>> list_device_addresses();

// Those addresses, and all others that the machine's `local` routing table delivers to it:
// broadcast and anycast addresses, and whole prefixes.
[[nodiscard]] absl::StatusOr<std::set<Prefix>> list_own_addresses(
    const std::vector<DeviceAddress>& of_devices);

}  // namespace tidegate::attach
