#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/clock_fit.h"
#include "lab/run_clock.h"
#include "net/endpoint.h"
#include "net/fd.h"

// Taps read the lab's wall clock over UDP for as long as a run lasts.
namespace tidegate::lab {

// Answers on a bound socket until it is destroyed.
[[nodiscard]] std::jthread serve_clock(Fd socket);

// Asks 50 times a second until it is destroyed.
class ClockReader {
 public:
  explicit ClockReader(const Endpoint& lab);

  // Waits for `count` more answers, and returns false if they do not come in time.
  [[nodiscard]] bool await_answers(std::size_t count, Duration patience);

  // All so far, with the tap's times counted from `own_start` and the lab's from `lab_start`.
  [[nodiscard]] std::vector<ClockExchange> exchanges(RunClock::Wall::time_point own_start,
                                                     RunClock::Wall::time_point lab_start);

  // How far the lab's clock is ahead, by the quickest of the last second's exchanges. Requires an answer.
  [[nodiscard]] Duration offset();

 private:
  void ask_and_listen(const Endpoint& lab, const Fd& socket);

  std::mutex mutex_;
  std::condition_variable answered_;
  std::vector<ClockExchange> exchanges_;  // In Unix time.
  std::jthread thread_;
};

}  // namespace tidegate::lab
