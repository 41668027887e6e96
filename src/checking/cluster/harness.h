#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>

#include "cluster/link_faults.h"
#include "daemon/supervisor.h"

namespace tidegate {

// One node's gauges, written by the node and read by anyone. Each is read whole, but not all at one instant.
class SharedGauges {
 public:
  // The counters are stored as those of `gauges` plus `earlier`.
  void store(const Gauges& gauges, const NodeCounters& earlier = {});
  [[nodiscard]] Gauges load() const;

  // False from the node's start until it has bound its ports and stored its first gauges.
  [[nodiscard]] bool live() const { return live_; }

  // Forgets all but the counters. The node must not be running.
  void reset();

 private:
  // Any other counter reads as zero.
  static constexpr std::array kCounters{&NodeCounters::control_messages_sent,
                                        &NodeCounters::control_bytes_sent,
                                        &NodeCounters::control_messages_received,
                                        &NodeCounters::control_messages_refused,
                                        &NodeCounters::control_messages_shed,
                                        &NodeCounters::slice_entries,
                                        &NodeCounters::demand_entries,
                                        &NodeCounters::token_requests,
                                        &NodeCounters::leases_lost,
                                        &NodeCounters::packets_received,
                                        &NodeCounters::packets_forwarded,
                                        &NodeCounters::packets_malformed,
                                        &NodeCounters::packets_overflowed,
                                        &NodeCounters::packets_cancelled};

  std::array<std::atomic<std::uint64_t>, kCounters.size()> counters_;
  std::atomic<std::uint64_t> applied_version_;
  std::atomic<std::uint64_t> leader_term_;
  std::atomic<bool> ready_;
  std::atomic<bool> leased_;
  std::atomic<bool> vouched_;
  std::atomic<bool> live_;
  std::atomic<std::uint64_t> owned_shards_;
};

// The memory that a loopback cluster shares with its nodes. It is the only way to inject a fault into a node,
// and a node has it only if it inherited it from the cluster's keeper.
//
// In a test of an upgrade, the keeper and the nodes are of different releases. So no field may move: a new
// one goes into the spare end of a Node, and its zero means "none".
struct Harness {
  static constexpr const char* kDescriptorVariable = "TIDEGATE_HARNESS_FD";

  // The alignment keeps different nodes off one cache line.
  struct alignas(64) Node {
    SharedGauges gauges;
    std::atomic<Duration::rep> disk_delay;
  };

  [[nodiscard]] Node& node(NodeId id) { return nodes.at(LinkFaults::position_of(id).value()); }
  [[nodiscard]] SharedGauges& gauges_of(NodeId id) { return node(id).gauges; }

  LinkFaults faults;
  std::array<Node, LinkFaults::kNodes> nodes;
};
static_assert(sizeof(LinkFaults) == 174'080 && sizeof(Harness::Node) == 192, "releases share this layout");

// Shared memory can hold no virtual functions, so a node sees its faults through this.
class InjectedFaults final : public Faults {
 public:
  // Only a node with two networks needs the second.
  explicit InjectedFaults(Harness& harness, std::span<const LinkFaults> by_network = {})
      : harness_(harness), by_network_(by_network) {}

  [[nodiscard]] bool is_cut(NodeId from, NodeId to) const override {
    return harness_.faults.is_cut(from, to);
  }
  [[nodiscard]] std::optional<Duration> cross(NodeId from, NodeId to,
                                              std::mt19937_64& random) const override {
    return harness_.faults.cross(from, to, random);
  }
  [[nodiscard]] bool is_cut_on(std::size_t network, NodeId from, NodeId to) const override {
    return by_network_[network].is_cut(from, to);
  }
  [[nodiscard]] std::optional<Duration> cross_on(std::size_t network, NodeId from, NodeId to,
                                                 std::mt19937_64& random) const override {
    return by_network_[network].cross(from, to, random);
  }
  [[nodiscard]] Duration disk_delay(NodeId node) const override {
    return Duration{harness_.node(node).disk_delay};
  }

 private:
  Harness& harness_;
  std::span<const LinkFaults> by_network_;
};

// Null in a node that was started by hand.
[[nodiscard]] std::unique_ptr<Supervisor> inherited_supervisor(NodeId self);

}  // namespace tidegate
