#pragma once

#include <chrono>
#include <vector>

#include "absl/status/statusor.h"
#include "cluster/cluster.h"
#include "cluster/layout.h"
#include "cluster/memory.h"

namespace tidegate {

// Carries out one fault on a loopback cluster.
class FaultRun {
 public:
  FaultRun(const ClusterLayout& layout, ClusterMemory& memory, scenario::ResolvedFault fault)
      : layout_(layout), memory_(memory), applied_{.fault = std::move(fault)} {}

  [[nodiscard]] absl::StatusOr<AppliedFault> apply();

 private:
  [[nodiscard]] const std::vector<NodeId>& targets() const { return applied_.fault.target; }

  absl::Status dispatch();
  absl::Status with_targets_locked(absl::Status (FaultRun::*action)());
  void kill();
  void pause();
  void resume();
  void cut(bool both_ways);
  absl::Status stop();
  absl::Status start();
  absl::Status wipe();
  absl::Status rewind();
  absl::Status save_disks();
  absl::Status save_disk(NodeId node);
  absl::Status kill_and_empty_disks();

  void signal_targets(scenario::ProcessState wanted, int number);
  [[nodiscard]] absl::Status wait_until_gone(const std::vector<NodeId>& nodes);
  void took_hold();

  const ClusterLayout& layout_;
  ClusterMemory& memory_;
  AppliedFault applied_;
};

}  // namespace tidegate
