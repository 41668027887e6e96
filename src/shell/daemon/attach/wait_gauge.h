#pragma once

#include <thread>

#include "daemon/attach/program.h"

namespace tidegate::attach {

// A packet socket whose filter sees what leaves the queue of that device, or of any for 0. It takes
// CAP_NET_RAW, and is empty if it fails.
[[nodiscard]] Fd listen_behind_queue(int device, const Fd& filter);

// The queues' counters are behind a lock that the whole machine shares. While the QueueWatch waits for that,
// this has the programs time the members' packets, so that its next look need not assume the worst.
class WaitGauge {
 public:
  explicit WaitGauge(const Program& program)
      : program_(program), thread_(std::bind_front(&WaitGauge::run, this)) {}

  // No member's packet that has left that device since the last call, which was at `since`, has waited
  // longer.
  [[nodiscard]] Duration take_longest_wait(int device, Instant since);

 private:
  void run(const std::stop_token& stop);

  const Program& program_;
  std::atomic<Instant> listens_from_ = kNever;
  std::jthread thread_;
};

}  // namespace tidegate::attach
