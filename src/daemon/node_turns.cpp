#include "daemon/node_turns.h"

#include <algorithm>

namespace tidegate {
namespace {

// A turn takes a few microseconds, or over a hundred to book a late batch. Threads that sleep through one
// wake one after another, each once it has a core, and their own batches are then late too.
constexpr Duration kSpinTime = 500us;

}  // namespace

NodeTurns::Lock NodeTurns::lock() {
  Lock lock(mutex_, std::try_to_lock);
  if (lock) return lock;
  const auto give_up = std::chrono::steady_clock::now() + kSpinTime;
  while (std::chrono::steady_clock::now() < give_up) {
    if (lock.try_lock()) return lock;
  }
  lock.lock();
  return lock;
}

NodeTurns::Turn NodeTurns::begin_batch() {
  Turn turn{lock()};
  ++waiting_;
  may_admit_.wait(turn.lock, [&] {
    turn.now = clock_();
    return !control_ && std::ranges::all_of(fences_, [&](Instant fence) { return turn.now < fence; });
  });
  --waiting_;
  return turn;
}

NodeTurns::Turn NodeTurns::end_batch() { return {lock(), clock_()}; }

void NodeTurns::land(Instant fence) {
  fences_.erase(std::ranges::find(fences_, fence));
  if (!control_) {
    may_admit_.notify_all();
  } else if (fences_.empty()) {
    all_landed_.notify_one();
  }
}

void NodeTurns::begin_control() {
  Lock held = lock();
  control_ = true;
  all_landed_.wait(held, [this] { return fences_.empty(); });
}

bool NodeTurns::end_control() {
  Lock held = lock();
  control_ = false;
  const bool kept_waiting = waiting_ > 0;
  held.unlock();
  may_admit_.notify_all();
  return kept_waiting;
}

}  // namespace tidegate
