#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/node_id.h"
#include "base/time.h"

namespace tidegate::scenario {

enum class FaultAction : std::uint8_t {
  kKill,
  kStart,
  kStop,
  kPause,
  kResume,
  kWipe,
  kSaveDisk,
  kRewind,
  kPartition,
  kMute,
  kDegrade,
  kHeal,
  kSlowDisk,
};

[[nodiscard]] constexpr bool is_repair(FaultAction action) {
  using enum FaultAction;
  return action == kStart || action == kResume || action == kHeal || action == kSaveDisk;
}

// Nodes by name and by role. Roles are resolved when the fault fires.
struct NodeList {
  std::vector<NodeId> nodes;  // Sorted, without repeats.
  bool leader = false;
  bool follower = false;   // The lowest-numbered running replica that is not the leader.
  bool followers = false;  // Every running replica that is not the leader.
  bool all = false;        // With `start`, every killed or stopped node; with `resume`, every paused one.
  bool owner = false;      // Of the most shards, or the first of those.

  bool operator==(const NodeList&) const = default;
  [[nodiscard]] bool empty() const { return nodes.empty() && !names_a_role() && !all; }
  [[nodiscard]] bool names_a_role() const { return names_by_leader() || owner; }
  [[nodiscard]] bool names_by_leader() const { return leader || follower || followers; }
};

// Applied to a node's control traffic, each way. A slow disk has only the delay, which each write takes more.
struct Degradation {
  Duration delay{};
  Duration jitter{};
  double loss = 0;

  bool operator==(const Degradation&) const = default;
};

// A node or network action, repairs included.
struct Fault {
  FaultAction action = FaultAction::kHeal;
  NodeList target;
  NodeList others;  // The far side of a partition or mute. Empty means every node outside `target`.
  Degradation degradation;
  std::uint8_t network = 0;  // 1 or 2 if a partition, mute or degrade strikes only that one of two.

  bool operator==(const Fault&) const = default;
};

enum class ProcessState : std::uint8_t { kRunning, kPaused, kDown };

// What resolving a fault needs to know of the region at that moment.
struct FleetState {
  std::vector<ProcessState> servers;
  std::vector<ProcessState> allocators;
  std::optional<NodeId> leader;  // These two are needed only if the fault names a role.
  std::optional<NodeId> owner;
  bool has_two_networks = false;
};

// A fault with every node named. `others` is filled in for a partition or mute, and shares no node with
// `target`.
struct ResolvedFault {
  FaultAction action = FaultAction::kHeal;
  std::vector<NodeId> target;
  std::vector<NodeId> others;
  Degradation degradation;
  std::uint8_t network = 0;

  bool operator==(const ResolvedFault&) const = default;
};

[[nodiscard]] std::optional<FaultAction> parse_fault_action(std::string_view text);
[[nodiscard]] absl::StatusOr<NodeList> parse_node_list(std::string_view text);
[[nodiscard]] absl::StatusOr<Fault> parse_fault(std::string_view action, std::string_view target,
                                                std::string_view value);

[[nodiscard]] std::string_view to_string(FaultAction action);
[[nodiscard]] std::string to_string(const NodeList& list);
[[nodiscard]] std::string to_string(const ResolvedFault& fault);
[[nodiscard]] std::string value_text(const Fault& fault);  // The third argument of parse_fault().

// The fault that names exactly these nodes.
[[nodiscard]] Fault as_fault(const ResolvedFault& fault);

// InvalidArgument if the fault names a node or a network that a region of this size lacks.
[[nodiscard]] absl::Status check_nodes_exist(const Fault& fault, std::size_t servers, std::size_t allocators,
                                             bool has_two_networks = false);

// Fails as check_nodes_exist() does, or with Unavailable while no replica has a role that the fault names.
[[nodiscard]] absl::StatusOr<ResolvedFault> resolve(const Fault& fault, const FleetState& fleet);

}  // namespace tidegate::scenario
