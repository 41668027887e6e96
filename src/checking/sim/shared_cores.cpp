#include "sim/shared_cores.h"

#include <cmath>
#include <utility>

namespace tidegate::sim {

SharedCores::SharedCores(World& world, double cores)
    : world_(world), free_(std::lround(std::ceil(cores))), absence_(std::ceil(cores) / cores - 1) {}

void SharedCores::request(Priority priority, std::function<void()> run) {
  if (priority == Priority::kRaised && free_ == 0 && interrupting_ < usual_turns_) {
    ++interrupting_;
    return run();
  }
  waiting_.at(static_cast<std::size_t>(priority)).push_back(std::move(run));
  hand_out();
}

void SharedCores::give_back(Priority priority, Duration turn) {
  if (priority == Priority::kRaised && interrupting_ > 0) {
    --interrupting_;
    interrupted_for_ += turn;
    return;
  }
  const Duration more = std::exchange(interrupted_for_, {});
  world_.events.call_after(more + from_seconds(to_seconds(turn + more) * absence_), [this, priority] {
    ++free_;
    usual_turns_ -= priority == Priority::kUsual ? 1 : 0;
    hand_out();
  });
}

void SharedCores::end_shortage() {
  free_ = INT32_MAX;
  absence_ = 0;
  hand_out();
}

void SharedCores::hand_out() {
  auto& [raised, usual] = waiting_;
  for (; free_ > 0 && !raised.empty(); raised.pop_front(), --free_) raised.front()();
  for (; free_ > 0 && !usual.empty(); usual.pop_front(), --free_, ++usual_turns_) usual.front()();
}

}  // namespace tidegate::sim
