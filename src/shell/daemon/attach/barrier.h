#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/address.h"

// A program can be attached only to a device that exists, and by then that may be forwarding. So nftables
// rules, the barrier, stop all routing and bridging through any device that the daemon has not seen: it may
// be an attached one, or be stacked on one. They pass the machine's own packets. These functions run nft(8).
namespace tidegate::attach {

struct Barrier {
  std::map<std::string, int> attached;  // For each name, the index of the device that has the programs, or 0.
  std::set<int> exits;                  // The other devices that have an exit program.
  std::set<int> seen;                   // All of those, and the devices that can have none.
  std::set<int> shut;                   // Attached devices through which nothing is routed all the same.
  bool has_vrf = false;                 // Among those seen.

  // The machine's addresses. Rules that can see a bridge's ports have no other way to tell the machine's own
  // packets from routed ones. Empty on a machine without bridges.
  std::set<Prefix> own_addresses;

  std::set<Address> collectors;  // See collectors.h.

  bool operator==(const Barrier&) const = default;
};

// Fails unless nft would take a barrier for those devices. It changes nothing.
[[nodiscard]] absl::Status check_barrier(const std::vector<std::string>& names);

// Makes a barrier that stops everything, unless there is a barrier already.
[[nodiscard]] absl::Status ensure_barrier(const std::vector<std::string>& names);

// Whether a daemon has run with that attached device since the barrier was put up.
[[nodiscard]] bool was_attached(const std::string& name);

[[nodiscard]] bool has_barrier_tables();
[[nodiscard]] absl::Status remove_barrier();

// A running daemon's barrier. Others may delete it, empty it, or put another in its place.
class BarrierKeeper {
 public:
  // Replaces the barrier in one step, unless the kernel has just that one.
  [[nodiscard]] absl::Status keep(const Barrier& wanted, bool has_firewall_changed);

 private:
  std::optional<Barrier> in_force_;
  std::string listing_;  // Of that, by nft.
};

}  // namespace tidegate::attach
