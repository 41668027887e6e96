#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// Sends datagrams in order, and in batches. The kernel's part of that is a large leader's biggest cost, so
// large batches may go to a thread, which starts when first needed. If it cannot, the caller sends.
//
// What waits for a dead neighbour's link address stays charged to the socket that sent it, for seconds. So
// when the socket is full, the rest goes through a spare one, which is replaced whenever it is full too. The
// kernel bounds each neighbour's queue, and so a dead peer costs only its own datagrams.
class DatagramSender {
 public:
  DatagramSender(const Fd& socket, bool may_use_thread) : socket_(socket), may_use_thread_(may_use_thread) {}
  ~DatagramSender();

  void add(const Endpoint& to, std::string bytes);
  void flush();

  // Datagrams that the kernel refused, or that found the thread's queue full.
  [[nodiscard]] std::size_t take_lost() { return lost_.exchange(0, std::memory_order_relaxed); }

 private:
  struct Datagram {
    Endpoint to;
    std::string bytes;
  };

  [[nodiscard]] bool has_thread();
  [[nodiscard]] bool hand_over();
  void serve();
  void send(std::vector<Datagram>& datagrams);

  const Fd& socket_;
  Fd spare_;  // For whichever thread is sending.
  bool may_use_thread_;
  std::vector<Datagram> added_;
  std::atomic<std::size_t> lost_ = 0;

  std::thread thread_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<Datagram> handed_;
  bool busy_ = false;  // The thread has something in hand, or in `handed_`.
  bool stopping_ = false;
};

}  // namespace tidegate
