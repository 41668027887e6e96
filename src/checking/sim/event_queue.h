#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "sim/clock.h"
#include "sim/slots.h"

namespace tidegate::sim {

// Something that can be woken at a set time. `tag` is whatever it asked to be told.
class Sleeper {
 public:
  virtual ~Sleeper() = default;
  virtual void wake(std::uint32_t tag) = 0;
};

// Holds true time, and everything that is due to happen. Events at one instant run in the order of asking.
class EventQueue final : private Sleeper {
 public:
  explicit EventQueue(TrueTime start) : now_(start) {}

  [[nodiscard]] TrueTime now() const { return now_; }
  [[nodiscard]] std::uint64_t steps() const { return steps_; }

  // A time in the past means now. The sleeper must outlive the event.
  void wake_at(TrueTime time, Sleeper& sleeper, std::uint32_t tag = 0);

  // Slower than wake_at(), as it may allocate.
  void call_at(TrueTime time, std::function<void()> action);
  void call_after(Duration delay, std::function<void()> action) { call_at(now_ + delay, std::move(action)); }

  // Runs every event up to and including `time`, which then is now.
  void run_until(TrueTime time);

 private:
  struct Event {
    TrueTime time;
    std::uint64_t order;
    Sleeper* sleeper;
    std::uint32_t tag;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  void wake(std::uint32_t tag) override;

  TrueTime now_;
  std::uint64_t next_order_ = 0;
  std::uint64_t steps_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  Slots<std::function<void()>> actions_;
};

}  // namespace tidegate::sim
