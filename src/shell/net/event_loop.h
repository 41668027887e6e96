#pragma once

#include <sys/epoll.h>

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/time.h"
#include "net/fd.h"

namespace tidegate {

// The longest that work of one kind should keep the loop from work of another.
inline constexpr Duration kTurnLength = 1ms;

// Waits for descriptors on behalf of one thread. A handler may be called when there is nothing to do.
class EventLoop {
 public:
  using Handler = std::function<void()>;

  // Every urgent descriptor that is ready gets served in every round. Bulk descriptors and posted tasks
  // share one turn a round, so no number of them can hold up a lease.
  enum class Lane : std::uint8_t { kUrgent, kBulk };

  EventLoop();  // Throws std::system_error without descriptors.

  // While the kernel has no room to watch a descriptor, its handler is called every kTurnLength instead.
  void watch(const Fd& fd, Lane lane, Handler handler, std::uint32_t events = EPOLLIN);
  void change(const Fd& fd, std::uint32_t events);
  void forget(const Fd& fd);  // Call it before closing `fd`. A handler may forget itself.

  // For a descriptor that is ready but cannot be served now, and would keep the loop spinning. It is not
  // watched for kTurnLength.
  void rest(const Fd& fd);

  // Queues a task for the loop's thread. This alone may be called from other threads.
  void post(Handler task);

  // Sleeps until something is ready or `deadline` has come, and serves one round. Returns when it woke.
  Instant run_once(Instant deadline);

  // Sleeps until then, whatever becomes ready.
  void sleep_until(Instant time);

  // For how long those two have waited, in all.
  [[nodiscard]] Duration time_asleep() const { return time_asleep_; }

  // Readable whenever run_once() has something to serve, for a caller that sleeps in a loop of its own.
  [[nodiscard]] int descriptor() const { return urgent_.get(); }

 private:
  struct Watch {
    int poller = -1;
    std::uint32_t events = 0;
    std::shared_ptr<Handler> handler;
  };

  [[nodiscard]] bool tell_kernel(int operation, int fd);
  void set_aside(int fd);
  void serve_unwatched();
  void dispatch(int fd);
  void serve_bulk();
  void serve_tasks();
  [[nodiscard]] Handler take_task();

  Fd urgent_;
  Fd bulk_;  // Nested in `urgent_`.
  Fd wake_;  // Readable while there are tasks.
  std::vector<Watch> watches_;
  std::set<int> unwatched_;  // Those of `watches_` that the kernel does not have.
  Instant next_retry_ = kNever;
  Duration time_asleep_{};

  std::mutex tasks_mutex_;
  std::deque<Handler> tasks_;
};

}  // namespace tidegate
