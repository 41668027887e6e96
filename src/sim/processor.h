#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>

#include "sim/world.h"

namespace tidegate::sim {

// A core on which a node's code takes time, so that it can be overloaded. A step costs what it really took
// here, and each message its system call and authentication, all times `slowdown`. The region starts up at no
// cost. As in the daemon, urgent work goes first, and the timer gets a turn between runs of other messages.
class Processor final : private Sleeper {
 public:
  enum class Lane : std::uint8_t { kUrgent, kTimer, kOrdinary };
  using Work = std::function<void()>;

  Processor(World& world, double slowdown) : world_(world), slowdown_(slowdown) {}

  // Ordinary work is lost if too much of it waits, or for too long.
  void add(Lane lane, Work work);
  void count_message() { ++messages_; }
  void clear() { lanes_ = {}; }

 private:
  void wake(std::uint32_t tag) override;
  [[nodiscard]] std::deque<Work>* next_lane();

  World& world_;
  double slowdown_;
  std::array<std::deque<Work>, 3> lanes_;
  bool running_ = false;
  std::int64_t messages_ = 0;  // Sent or received in this step.
  TrueTime turn_ends_ = -kForever;
};

}  // namespace tidegate::sim
