#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/outbox.h"

namespace tidegate {

// One of an allocator's slice threads, numbered from 0.
using SliceThreadId = std::uint32_t;
inline constexpr SliceThreadId kMostSliceThreads = 8;

// Since the thread's start.
struct ThreadUsage {
  Duration time{};              // On a processor.
  std::uint64_t datagrams = 0;  // Sent and received.
};

// Whoever runs an allocator's slice threads: the daemon, or the simulator.
class SliceHost {
 public:
  virtual ~SliceHost() = default;

  [[nodiscard]] virtual SliceThreadId thread_count() const = 0;

  // Only that thread will use it.
  [[nodiscard]] virtual Outbox& outbox(SliceThreadId thread) = 0;

  // Makes the thread look at its next deadline again soon. Any thread may call it.
  virtual void wake_thread(SliceThreadId thread) = 0;

  [[nodiscard]] virtual ThreadUsage usage(SliceThreadId thread) const = 0;

  // Sends at once what the node's own thread has put in its outbox.
  virtual void flush_node() = 0;
};

}  // namespace tidegate
