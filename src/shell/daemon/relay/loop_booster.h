#pragma once

#include <sys/types.h>

#include <atomic>
#include <thread>

#include "base/time.h"

namespace tidegate {

// Raises the priority of a thread that is far behind its deadline, until the end of its next turn.
//
// A relay with one thread sends its heartbeats between packets. On a full machine, Linux may leave it waiting
// for longer than its lease allows, and each lapse makes work for the whole fleet. A lasting priority would
// not help where the others that wait are servers too. See journal/bugs/full-machine-costs-leases.md.
//
// It does nothing unless the process may take kLeastNiceness.
class LoopBooster {
 public:
  static constexpr int kLeastNiceness = -15;  // As an allocator's loop has.
  static constexpr int kSteps = 10;

  // Heartbeats are due 100 ms apart, and must be under 300 ms apart. This leaves as much for the raised turn.
  static constexpr Duration kPatience = 100ms;

  LoopBooster();  // On the thread that is to be raised.

  // That thread has ended a turn, and wants its next by `due`.
  void end_turn(Instant due);

 private:
  void watch(const std::stop_token& stop);

  pid_t loop_;
  int usual_niceness_;
  std::atomic<Instant> overdue_at_ = kNever;
  std::atomic<bool> is_raised_ = false;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace tidegate
