#pragma once

#include <cstdint>

#include "base/counters.h"

namespace tidegate {

// What a running node says of itself.
struct Gauges {
  NodeCounters counters;
  std::uint64_t applied_version = 0;
  std::uint64_t leader_term = 0;  // Of an allocator that leads; otherwise 0.
  bool ready = false;             // A server that routers may use, or an allocator that answers calls.
  bool leased = false;
  bool vouched = false;
  std::uint64_t owned_shards = 0;  // By an allocator.
};

}  // namespace tidegate
