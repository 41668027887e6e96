#pragma once

#include "base/node_id.h"
#include "daemon/gauges.h"
#include "daemon/harness.h"
#include "net/event_loop.h"

namespace tidegate {

// What both daemons need from their process: the log, the stop signals, and a loopback cluster's harness.
class Process {
 public:
  // Must come before any thread is started, as threads inherit its signal mask.
  Process(EventLoop& loop, NodeId self);

  // Whether SIGTERM or SIGINT has come.
  [[nodiscard]] bool stop_requested() const { return stop_requested_; }

  // Null outside a loopback cluster.
  [[nodiscard]] const LinkFaults* faults() const { return harness_ == nullptr ? nullptr : &harness_->faults; }

  // Shows the node's gauges to its loopback cluster.
  void publish(const Gauges& gauges);

 private:
  NodeId self_;
  Fd signals_;
  bool stop_requested_ = false;
  Harness* harness_;
  NodeCounters earlier_;  // Those of this node's earlier processes.
};

}  // namespace tidegate
