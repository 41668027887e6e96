#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "base/time.h"

namespace tidegate {

// Shares one server's node between its control thread and the threads that forward packets.
//
// A forwarding thread has the node only to admit a batch, and again to say that it has left. In between the
// batch is in flight, and other threads may admit theirs. The control thread has the node only while nothing
// is in flight, so it never confirms a cut, or sends a held packet, ahead of a packet approved earlier.
class NodeTurns {
 public:
  using Lock = std::unique_lock<std::mutex>;

  // `clock` is read under the lock, so the node's time never goes back.
  explicit NodeTurns(std::function<Instant()> clock) : clock_(std::move(clock)) {}

  // ---- Forwarding threads

  struct Turn {
    Lock lock;
    Instant now;
  };
  [[nodiscard]] Turn begin_batch();

  // From `fence` on, no batch begins until this one has landed. Both need the lock of a turn.
  void take_off(Instant fence) { fences_.push_back(fence); }
  void land(Instant fence);

  // A turn for landing, which waits for no flight.
  [[nodiscard]] Turn end_batch();

  // ---- The control thread

  void begin_control();

  // Returns whether any batch was kept waiting.
  bool end_control();

 private:
  [[nodiscard]] Lock lock();

  std::function<Instant()> clock_;
  std::mutex mutex_;
  std::condition_variable may_admit_;
  std::condition_variable all_landed_;
  std::vector<Instant> fences_;  // One for each flight.
  int waiting_ = 0;
  bool control_ = false;  // The control thread has the node, or waits for it.
};

}  // namespace tidegate
