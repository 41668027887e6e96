#include "sim/shared_cores.h"

#include <cmath>
#include <utility>

namespace tidegate::sim {

SharedCores::SharedCores(World& world, double cores)
    : world_(world), free_(std::lround(std::ceil(cores))), absence_(std::ceil(cores) / cores - 1) {}

void SharedCores::request(Priority priority, std::function<void()> run) {
  waiting_.at(static_cast<std::size_t>(priority)).push_back(std::move(run));
  hand_out();
}

void SharedCores::give_back(Duration turn) {
  world_.events.call_after(from_seconds(to_seconds(turn) * absence_), [this] {
    ++free_;
    hand_out();
  });
}

void SharedCores::end_shortage() {
  free_ = INT32_MAX;
  absence_ = 0;
  hand_out();
}

void SharedCores::hand_out() {
  for (auto& threads : waiting_) {
    for (; free_ > 0 && !threads.empty(); threads.pop_front(), --free_) threads.front()();
  }
}

}  // namespace tidegate::sim
