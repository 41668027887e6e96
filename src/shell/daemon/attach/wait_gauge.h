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

  // What the last look has found at a device.
  struct Seen {
    Instant oldest = kNever;  // Of the packets in its queue as a whole.
    Duration in_classes{};    // So long a wait is no sign of a new stall.
  };
  void set_seen(int device, Seen seen);

  // No member's packet that left that device before collect() has waited longer. It leaves out those that
  // the last call, which was at `since`, has covered.
  [[nodiscard]] Duration take_longest_wait(int device, Instant since);

 private:
  struct Timing {
    Seen seen;  // Its `oldest` moves on as timed packets leave.
    Instant collected_at;
    std::uint32_t steps = 0;            // The longest wait since then,
    std::uint32_t collected_steps = 0;  // and before then, for take_longest_wait().
    Instant entered_at = kLongAgo;      // The last member's packet had gone in by then.
    Duration stood{};  // The longest that the whole device has held such packets since `collected_at`.
  };

  void run(const std::stop_token& stop);
  Timing& take_waits(int device);
  const Timing& follow(Instant now, int device);
  [[nodiscard]] double part_for(Instant now, int device);
  void raise_surcharges(Instant now);

  const Program& program_;
  std::mutex mutex_;  // For these two.
  std::vector<Exit> exits_;
  std::array<Timing, kExits> timings_{};
  std::atomic<Instant> listens_from_ = kNever;
  std::jthread thread_;
};

}  // namespace tidegate::attach
