#pragma once

#include <sys/types.h>

#include <csignal>

#include "absl/status/statusor.h"
#include "cluster/cluster.h"
#include "net/fd.h"

// The keeper is the process that holds a cluster's ports and memory, and is the parent of its nodes. The
// kernel kills the nodes if it dies.
namespace tidegate {

// Makes the keeper start every node whose start is requested.
inline constexpr int kStartSignal = SIGUSR1;

// What the process that started a keeper holds of it. Closing the lifeline ends the cluster.
struct KeeperLink {
  pid_t pid = 0;
  Fd lifeline;

  // From now on the cluster outlives the lifeline.
  void release() const;
};

// Starts `tidegate cluster keep`, and returns once that has written the cluster's files.
[[nodiscard]] absl::StatusOr<KeeperLink> start_keeper(const ClusterOptions& options);

// The body of `tidegate cluster keep`, whose standard input is the lifeline.
void run_keeper();

}  // namespace tidegate
