#pragma once

#include <span>
#include <thread>
#include <vector>

#include "daemon/relay/data_port.h"

namespace tidegate {

// A forwarding thread for each socket, each with one of the host's workers.
class DataThreads {
 public:
  // Throws if one cannot start.
  DataThreads(std::span<const DataSocket> sockets, ServerHost& host);
  DataThreads(const DataThreads&) = delete;
  DataThreads& operator=(const DataThreads&) = delete;
  ~DataThreads();

 private:
  DataThreads();

  void forward(const std::stop_token& stop, DataPort& port, const Fd& inlet);

  Fd stopped_;  // Readable once the threads must end.
  std::vector<std::jthread> threads_;
};

}  // namespace tidegate
