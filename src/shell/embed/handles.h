#pragma once

#include <vector>

#include "daemon/server_host.h"
#include "embed/library_log.h"
#include "node/worker.h"

#pragma GCC visibility push(default)
#include "tidegate/tidegate.h"
#pragma GCC visibility pop

// What the C interface's handles point to.

struct alignas(64) tidegate_worker {  // NOLINT(readability-identifier-naming): C's name.
  tidegate::Worker& worker;
  tidegate::PacketCounters& counters;
  tidegate::Instant origin;   // Of the caller's readings of the clock.
  bool has_admitted = false;  // In this batch.
};

struct tidegate_server {  // NOLINT(readability-identifier-naming): C's name.
  tidegate_server(tidegate::NodeId self, const tidegate::ServerHost::Options& options)
      : host(self, options) {}

  std::shared_ptr<tidegate::LogThread> log = tidegate::embed::open_log();
  mutable tidegate::ServerHost host;
  tidegate::Instant deadline = tidegate::kLongAgo;
  std::vector<tidegate_worker> workers;

  // Without workers.
  std::vector<tidegate::Decision> decisions;
  std::vector<tidegate_decision> released;
};
