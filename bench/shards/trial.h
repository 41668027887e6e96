#pragma once

#include <cstdint>

namespace tidegate::bench {

struct Trial {
  std::uint16_t allocators = 1;
  std::uint32_t threads = 1;  // The most that each allocator may use for slices.
  std::uint16_t servers = 20;
  std::uint32_t caps = 0;
  std::uint64_t seed = 1;
};

// All of it is of the time after the first two seconds.
struct Outcome {
  double asks_per_second = 0;
  double emptiest_second = 0;  // Of any cap, as a part of it.
  double fullest_second = 0;
  double slice_cores = 0;      // Of all allocators together.
  double receiving_cores = 0;  // Besides those, on threads without shards.
  std::size_t threads_in_use = 0;
  double busiest_server = 0;  // In cores.

  // Each a second, for all allocators together. Bytes include the IP and UDP headers.
  double datagrams_in = 0;
  double datagrams_out = 0;
  double bytes_in = 0;
  double bytes_out = 0;
};

// Plays small full caps for four seconds of real time. Each server is a thread with a real policer, agent and
// control socket, and makes its packets in memory. Each allocator has real slice threads. Leases never lapse.
[[nodiscard]] Outcome play(const Trial& trial);

}  // namespace tidegate::bench
