#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "daemon/server_host.h"
#include "embed/library_log.h"
#include "node/neighbour_gate.h"
#include "node/worker.h"

#pragma GCC visibility push(default)
#include "tidegate/tidegate.h"
#pragma GCC visibility pop

// What the C interface's handles point to.

// The one-thread cycle has one too, which it keeps to itself.
struct alignas(64) tidegate_worker {  // NOLINT(readability-identifier-naming): C's name.
  // When what has passed in this batch must have left. kLongAgo if it may not leave any more.
  [[nodiscard]] tidegate::Instant deadline() const;

  // Before the batch ends. A data plane that was never allowed to send has sent nothing.
  void close_books();

  tidegate::Worker& worker;
  tidegate::PacketCounters& counters;
  tidegate::Reminders& reminders;
  tidegate::Instant origin;  // Of the caller's readings of the clock.
  std::unique_ptr<tidegate::NeighbourGate> neighbours = std::make_unique<tidegate::NeighbourGate>(worker);
  mutable std::uint64_t waited_for = 0;

  // In this batch.
  bool has_admitted = false;
  mutable bool was_allowed = false;
  mutable bool was_refused = false;
};

struct tidegate_server {  // NOLINT(readability-identifier-naming): C's name.
  tidegate_server(tidegate::NodeId self, const tidegate::ServerHost::Options& options)
      : host(self, options) {}

  std::shared_ptr<tidegate::LogThread> log = tidegate::embed::open_log();
  mutable tidegate::ServerHost host;
  tidegate::Instant deadline = tidegate::kLongAgo;
  std::vector<tidegate_worker> workers;

  // Without workers.
  std::optional<tidegate_worker> own_worker;
  std::vector<tidegate::Decision> decisions;
  std::vector<tidegate_decision> released;
};
