#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>

#include "sim/world.h"

namespace tidegate::sim {

// Cores for which threads queue. With a fraction, each core is away after each turn for as long as it takes
// to leave that much, as under a quota or beside busy neighbours.
class SharedCores {
 public:
  enum class Priority : std::uint8_t { kRaised, kUsual };

  // A thread keeps its core for this long at most. Each turn begins with the cost of a wake-up.
  static constexpr Duration kLongestTurn = 3ms;
  static constexpr Duration kWakeUp = 30us;

  SharedCores(World& world, double cores);

  // Calls `run` when the thread's turn comes, which for a raised one interrupts a usual one. It must give the
  // core back.
  void request(Priority priority, std::function<void()> run);
  void give_back(Priority priority, Duration turn);

  // From now on there are cores for all.
  void end_shortage();

 private:
  void hand_out();

  World& world_;
  std::int64_t free_;
  std::int64_t usual_turns_ = 0;  // That are under way.
  std::int64_t interrupting_ = 0;
  Duration interrupted_for_{};  // The next turn to end takes that much longer.
  double absence_;              // For each second of a turn.
  std::array<std::deque<std::function<void()>>, 2> waiting_;
};

}  // namespace tidegate::sim
