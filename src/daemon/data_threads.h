#pragma once

#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "daemon/data_port.h"

namespace tidegate {

// A forwarding thread for each socket. The thread that constructs this is the control thread, and may then
// use the host only within run_control().
class DataThreads {
 public:
  DataThreads(std::span<const DataSocket> sockets, HeldDatagrams& held, ServerHost& host);
  DataThreads(const DataThreads&) = delete;
  DataThreads& operator=(const DataThreads&) = delete;
  ~DataThreads();

  // Sleeps until the host has work, and calls `work` while no packet is in flight. It returns when it is next
  // due.
  void run_control(const std::function<Instant()>& work);

 private:
  void forward(const std::stop_token& stop, const DataSocket& socket, HeldDatagrams& held);
  void wake_control_if_due();

  ServerHost& host_;
  NodeTurns turns_;
  Fd stopped_;                      // Readable once the threads must end.
  Instant control_due_ = kLongAgo;  // Whoever has the node may use it.
  Instant sleep_until_ = kLongAgo;  // The control thread's own copy.
  std::vector<std::jthread> threads_;
};

}  // namespace tidegate
