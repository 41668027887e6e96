#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "cluster/harness.h"
#include "cluster/layout.h"
#include "net/fd.h"
#include "scenario/fault.h"

namespace tidegate {

// One node's process. A command sets `wanted` and then signals `pid`; the keeper sets `pid` and then enforces
// `wanted`. So a kill or a pause that races with a start is never lost.
struct NodeProcess {
  std::atomic<scenario::ProcessState> wanted;
  std::atomic<bool> start_requested;  // The keeper clears it once it has set `pid`.

  // Written by the keeper alone.
  std::atomic<pid_t> pid;  // 0 while there is no process.
  std::atomic<bool> frozen;
  std::atomic<std::uint32_t> crashes;
  std::atomic<Duration::rep> earlier_cpu_time;
  std::atomic<std::uint64_t> earlier_peak_memory;

  [[nodiscard]] scenario::ProcessState state() const {
    return pid == 0 ? scenario::ProcessState::kDown : wanted.load();
  }

  // Does nothing if there is no process.
  void signal(int number) const;
};

// What a cluster's keeper shares with every command. It is not a file, as writing to a mapped file can wait
// for the disk.
struct ClusterMemory {
  Harness harness;  // First, because the nodes of 0.5.0 map only this.
  std::array<NodeProcess, LinkFaults::kNodes> processes;
  pid_t keeper;
  std::uint16_t servers;
  std::uint16_t allocators;
  std::uint16_t networks;

  // The memory ends before these unless there are two, so that 0.5.0 and this release can share a cluster.
  alignas(64) std::array<LinkFaults, 2> network_faults;

  // With 0, those of both networks.
  [[nodiscard]] LinkFaults& faults_of(std::size_t network) {
    return network == 0 ? harness.faults : network_faults.at(network - 1);
  }

  [[nodiscard]] NodeProcess& process(NodeId node) {
    return processes.at(LinkFaults::position_of(node).value());
  }

  // Allocators first.
  [[nodiscard]] std::vector<NodeId> nodes() const;
};

// The keeper's hold on its directory. The cluster is up for exactly as long as this lives.
struct KeeperClaim {
  Fd lock;
  Fd descriptor;  // Of `memory`, for the nodes to inherit.
  std::shared_ptr<ClusterMemory> memory;
};

// Fails if a cluster is up in that directory.
[[nodiscard]] absl::StatusOr<KeeperClaim> claim_directory(const ClusterLayout& layout,
                                                          std::uint16_t networks = 1);

// NotFound unless a cluster is up in that directory.
[[nodiscard]] absl::StatusOr<std::shared_ptr<ClusterMemory>> attach_memory(const ClusterLayout& layout);

[[nodiscard]] bool keeper_lives(const ClusterLayout& layout);
[[nodiscard]] std::optional<pid_t> keeper_of(const ClusterLayout& layout);

// Waits until no other command works on these nodes' disks or lives, and keeps others out until it is closed.
// `nodes` must be sorted, so that two callers cannot wait for each other.
[[nodiscard]] absl::StatusOr<Fd> lock_nodes(const ClusterLayout& layout, const std::vector<NodeId>& nodes);

}  // namespace tidegate
