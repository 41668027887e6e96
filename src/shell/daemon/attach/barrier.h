#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "absl/status/status.h"
#include "base/address.h"
#include "daemon/attach/layout.h"
#include "daemon/port_list.h"

// A program can be attached only to a device that exists, and by then that may be forwarding. So nftables
// rules, the barrier, stop all routing and bridging through any device that the daemon has not seen: it may
// be a port, or lie on one. They pass the machine's own packets. These functions run nft(8).
namespace tidegate::attach {

struct Barrier {
  // What its rules are made from, which seldom changes.
  struct Rules {
    PortList ports;
    DeviceSet shut;  // Nothing is routed through these, though they have programs.
    bool has_vrf = false;

    // The machine's addresses. Rules that can see a bridge's ports have no other way to tell the machine's
    // own packets from routed ones. Empty on a machine without bridges.
    std::set<Prefix> own_addresses;

    bool operator==(const Rules&) const = default;
  };

  Rules rules;
  DeviceSet policed;        // The ports that have their programs.
  DeviceSet with_programs;  // Those, and the other devices that have theirs.
  DeviceSet seen;           // All of those, and the devices that can have none.

  bool operator==(const Barrier&) const = default;
};

// Fails unless nft would take a barrier for those ports. It changes nothing.
[[nodiscard]] absl::Status check_barrier(const PortList& ports);

// Makes a barrier that stops everything, unless there is a barrier already.
[[nodiscard]] absl::Status ensure_barrier(const PortList& ports);

// What the barrier that is up was made for.
struct EarlierBarrier {
  PortList ports;           // None if there is no barrier. The entries are in no order.
  bool is_daemons = false;  // A daemon has run with them since the machine booted.
};
[[nodiscard]] EarlierBarrier read_barrier();

// By their present names. It goes by indexes, which a new device can have been given too.
[[nodiscard]] std::set<std::string> ports_that_barrier_passes();

[[nodiscard]] bool has_barrier_tables();
[[nodiscard]] absl::Status remove_barrier();

// A running daemon's barrier. Others may delete it, empty it, or put another in its place.
class BarrierKeeper {
 public:
  // Replaces the barrier in one step, unless the kernel has just that one.
  [[nodiscard]] absl::Status keep(const Barrier& wanted);

 private:
  [[nodiscard]] bool try_to_update(const Barrier& wanted, std::uint32_t generation);

  std::optional<Barrier> in_force_;
  std::string listing_;           // Of its rules, by nft.
  std::uint32_t generation_ = 0;  // Of nftables, when it was last known to be in force.
  std::size_t room_ = 0;          // In each of its sets.
};

}  // namespace tidegate::attach
