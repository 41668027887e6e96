#pragma once

#include <map>
#include <string>

#include "absl/status/status.h"

// A program can be attached only to a device that exists, and by then that may be forwarding. So an nftables
// table, the barrier, stops all forwarding through devices with the attached names, except for the very
// devices that have a program. It never sees the machine's own packets. These functions run nft(8).
namespace tidegate::attach {

// For each attached name, the index of the device that has the program, or 0.
using PolicedDevices = std::map<std::string, int>;

// Makes the barrier, or replaces it in one step.
[[nodiscard]] absl::Status set_barrier(const PolicedDevices& devices);

[[nodiscard]] bool has_barrier();
[[nodiscard]] absl::Status remove_barrier();

}  // namespace tidegate::attach
