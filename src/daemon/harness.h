#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "daemon/gauges.h"
#include "net/link_faults.h"

namespace tidegate {

// One node's gauges, written by the node and read by anyone. Each is read whole, but not all at one instant.
// The alignment keeps different nodes off one cache line.
class alignas(64) SharedGauges {
 public:
  // The counters are stored as those of `gauges` plus `earlier`.
  void store(const Gauges& gauges, const NodeCounters& earlier = {});
  [[nodiscard]] Gauges load() const;

  // False from the node's start until it has bound its ports and stored its first gauges.
  [[nodiscard]] bool live() const { return live_; }

  // Forgets all but the counters. The node must not be running.
  void reset();

 private:
  std::array<std::atomic<std::uint64_t>, sizeof(NodeCounters) / sizeof(std::uint64_t)> counters_;
  std::atomic<std::uint64_t> applied_version_;
  std::atomic<std::uint64_t> leader_term_;
  std::atomic<std::uint64_t> owner_ballot_;
  std::atomic<bool> ready_;
  std::atomic<bool> leased_;
  std::atomic<bool> vouched_;
  std::atomic<bool> live_;
};

// The memory that a loopback cluster shares with its nodes. It is the only way to inject a fault into a node,
// and a node has it only if it inherited it from the cluster's keeper.
struct Harness {
  static constexpr const char* kDescriptorVariable = "TIDEGATE_HARNESS_FD";

  // Null in a node that was started by hand.
  [[nodiscard]] static Harness* inherited();

  [[nodiscard]] SharedGauges& gauges_of(NodeId node) {
    return gauges.at(LinkFaults::position_of(node).value());
  }

  LinkFaults faults;
  std::array<SharedGauges, LinkFaults::kNodes> gauges;
};

}  // namespace tidegate
