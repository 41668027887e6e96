#pragma once

#include "base/node_id.h"
#include "daemon/gauges.h"
#include "daemon/harness.h"
#include "net/event_loop.h"
#include "net/transport.h"

namespace tidegate {

// What both daemons need from their process: the log, the stop signals, and a loopback cluster's harness.
class Process {
 public:
  // Must come before any thread is started, as threads inherit its signal mask.
  Process(EventLoop& loop, NodeId self);

  // Whether SIGTERM or SIGINT has come.
  [[nodiscard]] bool stop_requested() const { return stop_requested_; }

  [[nodiscard]] bool in_cluster() const { return harness_ != nullptr; }
  [[nodiscard]] const LinkFaults* faults() const { return in_cluster() ? &harness_->faults : nullptr; }

  // Shows the node's gauges, with the transport's counters filled in, to its loopback cluster.
  void publish(Gauges gauges, const TransportCounters& transport);

 private:
  NodeId self_;
  Fd signals_;
  bool stop_requested_ = false;
  Harness* harness_;
  NodeCounters earlier_;  // Those of this node's earlier processes.
};

}  // namespace tidegate
