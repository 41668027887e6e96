#pragma once

#include <array>
#include <mutex>
#include <thread>
#include <vector>

#include "daemon/attach/program.h"

namespace tidegate::attach {

struct Exit {
  int device = 0;
  std::vector<int> below;  // It and the others whose queues its packets may pass without a receipt.
};

// A packet socket whose filter sees what leaves the queue of that device, or of any for 0. It takes
// CAP_NET_RAW, and is empty if it fails.
[[nodiscard]] Fd listen_behind_queue(int device, const Fd& filter);

// The queues' counters are behind a lock that the whole machine shares. While the QueueWatch waits for that,
// this has the programs time the members' packets, so that its next look need not assume the worst. Until
// that look, it also raises the surcharges for those waits.
class WaitGauge {
 public:
  explicit WaitGauge(const Program& program)
      : program_(program), thread_(std::bind_front(&WaitGauge::run, this)) {}

  void set_exits(std::vector<Exit> exits);

  // Call it just as that device's counters are read.
  void collect(Instant now, int device);

  // How long the packets in that device's classes had waited by then. So much is no sign of a new stall.
  void set_known_wait(int device, Duration wait) { wrapped_at(known_waits_, device).set(wait); }

  // No member's packet that left that device before collect() has waited longer. It leaves out those that
  // the last call, which was at `since`, has covered.
  [[nodiscard]] Duration take_longest_wait(int device, Instant since);

 private:
  void run(const std::stop_token& stop);
  void raise_surcharges(Instant now);

  const Program& program_;
  std::array<std::uint32_t, kExits> steps_{};  // Collected from ExitState::longest_wait.
  std::array<Published<Instant>, kExits> collected_at_{};
  std::array<Published<Duration>, kExits> known_waits_{};
  std::mutex mutex_;
  std::vector<Exit> exits_;  // Under `mutex_`.
  std::atomic<Instant> listens_from_ = kNever;
  std::jthread thread_;
};

}  // namespace tidegate::attach
