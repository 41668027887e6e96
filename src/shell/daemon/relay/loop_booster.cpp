#include "daemon/relay/loop_booster.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <system_error>

#include "net/clock.h"

namespace tidegate {

LoopBooster::LoopBooster() : loop_(gettid()), usual_niceness_(getpriority(PRIO_PROCESS, 0)) {
  if (usual_niceness_ <= kLeastNiceness) return;
  try {
    thread_ = std::jthread(std::bind_front(&LoopBooster::watch, this));
  } catch (const std::system_error& error) {
    spdlog::warn("no thread to keep the lease on a full machine: {}", error.what());
  }
}

// The thread mostly loses its core as it steps down, so all else comes before that.
void LoopBooster::end_turn(Instant due) {
  overdue_at_.store(std::max(due, local_now()) + kPatience, std::memory_order_relaxed);
  if (is_raised_ && is_raised_.exchange(false)) setpriority(PRIO_PROCESS, 0, usual_niceness_);
}

// Linux keeps a niceness for each thread. This one must not wait in the same line as the loop.
void LoopBooster::watch(const std::stop_token& stop) {
  if (setpriority(PRIO_PROCESS, 0, kLeastNiceness) != 0) return;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never_told;
  while (!stop.stop_requested()) {
    const Instant overdue_at = overdue_at_.load(std::memory_order_relaxed);
    const Instant now = local_now();
    if (now >= overdue_at) {
      setpriority(PRIO_PROCESS, loop_, std::max(usual_niceness_ - kSteps, kLeastNiceness));
      is_raised_ = true;
    }
    const Instant next = now < overdue_at ? std::min(overdue_at, now + 2 * kPatience) : now + kPatience / 2;
    never_told.wait_for(lock, stop, next - now, [] { return false; });
  }
}

}  // namespace tidegate
