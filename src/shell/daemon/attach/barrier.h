#pragma once

#include <map>
#include <set>
#include <string>

#include "absl/status/status.h"

// A program can be attached only to a device that exists, and by then that may be forwarding. So nftables
// rules, the barrier, stop all routing and bridging through devices with the attached names, except between
// the very devices that have a program. They never see the machine's own packets. These functions run nft(8).
namespace tidegate::attach {

struct Barrier {
  std::map<std::string, int> attached;  // For each name, the index of the device that has the programs, or 0.
  std::set<int> exits;                  // The other devices that have one.

  bool operator==(const Barrier&) const = default;
};

// Makes the barrier, or replaces it in one step.
[[nodiscard]] absl::Status set_barrier(const Barrier& barrier);

[[nodiscard]] bool has_barrier();
[[nodiscard]] absl::Status remove_barrier();

}  // namespace tidegate::attach
