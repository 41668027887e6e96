#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "daemon/gauges.h"
#include "daemon/log_queue.h"
#include "daemon/supervisor.h"
#include "net/event_loop.h"

namespace tidegate {

// What both daemons need from their process: the log, the stop signals, and its supervisor, if any.
class Process {
 public:
  // Must come before any thread is started, as threads inherit its signal mask.
  Process(EventLoop& loop, NodeId self, Supervisor* supervisor);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  // Whether SIGTERM or SIGINT has come.
  [[nodiscard]] bool stop_requested() const { return stop_requested_; }
  [[nodiscard]] bool stop_requested_again() const { return stop_requested_again_; }

  // Before the node starts: waits while the resolver is unavailable for any of these HOST:PORT names, and
  // replaces each by its address, as a second lookup could fail. Returns false if a stop is requested
  // meanwhile.
  [[nodiscard]] bool wait_for_own_names(const std::vector<std::string*>& names);

  // Null outside a loopback cluster.
  [[nodiscard]] const Faults* faults() const {
    return supervisor_ == nullptr ? nullptr : &supervisor_->faults();
  }

  // Call one of these in every turn. They feed systemd's watchdog, and the second also shows the node's
  // gauges to its loopback cluster.
  void show_life(Instant now);
  void publish(const Gauges& gauges);

 private:
  EventLoop& loop_;
  Fd signals_;
  bool stop_requested_ = false;
  bool stop_requested_again_ = false;
  Supervisor* supervisor_;
  Instant next_sign_of_life_;
  std::shared_ptr<LogQueue> log_ = std::make_shared<LogQueue>();
  LogThread log_thread_;
};

}  // namespace tidegate
