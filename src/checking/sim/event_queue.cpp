#include "sim/event_queue.h"

#include <algorithm>
#include <utility>

namespace tidegate::sim {

void EventQueue::wake_at(TrueTime time, Sleeper& sleeper, std::uint32_t tag) {
  events_.push({std::max(time, now_), next_order_++, &sleeper, tag});
}

void EventQueue::call_at(TrueTime time, std::function<void()> action) {
  const std::uint32_t slot = actions_.take();
  actions_[slot] = std::move(action);
  wake_at(time, *this, slot);
}

void EventQueue::run_until(TrueTime time) {
  while (!events_.empty() && events_.top().time <= time) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    ++steps_;
    event.sleeper->wake(event.tag);
  }
  now_ = std::max(now_, time);
}

void EventQueue::wake(std::uint32_t tag) {
  const std::function<void()> action = std::exchange(actions_[tag], nullptr);
  actions_.free(tag);
  action();
}

}  // namespace tidegate::sim
