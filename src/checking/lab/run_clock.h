#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/time.h"

namespace tidegate::lab {

// Time since the start of traffic. The kernel stamps packets by the wall clock, so that is tied in too.
class RunClock {
 public:
  using Wall = std::chrono::system_clock;
  using Steady = std::chrono::steady_clock;

  explicit RunClock(Wall::time_point start)
      : wall_start_(start), start_(Steady::now() + (start - Wall::now())) {}

  [[nodiscard]] Duration now() const { return Steady::now() - start_; }
  [[nodiscard]] Duration of(Wall::time_point time) const { return time - wall_start_; }
  [[nodiscard]] Wall::time_point wall_start() const { return wall_start_; }
  [[nodiscard]] Steady::time_point steady(Duration time) const { return start_ + time; }

  // How far the wall clock has been stepped since this one was made.
  [[nodiscard]] Duration step() const { return std::chrono::abs(of(Wall::now()) - now()); }

  // False if a stop was requested first.
  [[nodiscard]] bool sleep_until(Duration time, const std::stop_token& stop) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, stop, steady(time), [] { return false; });
    return !stop.stop_requested();
  }

 private:
  Wall::time_point wall_start_;
  Steady::time_point start_;
};

}  // namespace tidegate::lab
