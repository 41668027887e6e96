#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/outbox.h"

namespace tidegate {

// One of an allocator's slice threads, numbered from 0.
using SliceThreadId = std::uint32_t;

// The thread that gets all slice datagrams. It runs the shards too, until they need more than one thread.
inline constexpr SliceThreadId kReceivingThread = 0;

inline constexpr std::uint32_t kMostSliceCores = 8;

// How many threads to start: one for each core, and the receiving thread.
[[nodiscard]] constexpr SliceThreadId slice_threads_for(std::uint32_t cores) {
  return cores > 1 ? cores + 1 : cores;
}

inline constexpr SliceThreadId kMostSliceThreads = slice_threads_for(kMostSliceCores);

// Whoever runs an allocator's slice threads: the daemon, or the simulator.
class SliceHost {
 public:
  virtual ~SliceHost() = default;

  [[nodiscard]] virtual SliceThreadId thread_count() const = 0;

  // That thread's own outbox. No other thread will use it.
  [[nodiscard]] virtual Outbox& outbox(SliceThreadId thread) = 0;

  // Makes the thread look at its next deadline again soon. Any thread may call it.
  virtual void wake_thread(SliceThreadId thread) = 0;

  // The CPU time that the thread has used since its start.
  [[nodiscard]] virtual Duration time_used(SliceThreadId thread) const = 0;

  // Sends at once what the node's own thread has put in its outbox.
  virtual void flush_node() = 0;
};

}  // namespace tidegate
