#pragma once

#include <cstddef>
#include <string>
#include <utility>
#include <vector>

#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// Sends datagrams in order, and in batches.
//
// What waits for a dead neighbour's link address stays charged to the socket that sent it, for seconds. So
// when the socket is full, the rest goes through a spare one, which is replaced whenever it is full too. The
// kernel bounds each neighbour's queue, and so a dead peer costs only its own datagrams.
class DatagramSender {
 public:
  explicit DatagramSender(const Fd& socket) : socket_(socket) {}

  void add(const Endpoint& to, std::string bytes);
  void flush();

  // Datagrams that the kernel refused.
  [[nodiscard]] std::size_t take_lost() { return std::exchange(lost_, 0); }

 private:
  struct Datagram {
    Endpoint to;
    std::string bytes;
  };

  const Fd& socket_;
  Fd spare_;
  std::vector<Datagram> added_;
  std::size_t lost_ = 0;
};

}  // namespace tidegate
