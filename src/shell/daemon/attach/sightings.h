#pragma once

#include <atomic>
#include <cstdint>

#include "base/published.h"
#include "base/time.h"

// What one of the programs has seen of a flow, and leaves for the others in the shared memory.
namespace tidegate::attach {

// The attached devices by which a source's packets have come in, and gone on to an exit.
struct alignas(8) Entrance {
  std::uint32_t source = 0;   // Another hash of it.
  std::uint32_t devices = 0;  // A bit for each, by its index.

  bool operator==(const Entrance&) const = default;
};

// See bpf/inner_prints.h.
struct alignas(8) InnerPrint {
  std::uint32_t print = 0;
  std::uint16_t short_note = 0;
  std::uint16_t tick = 0;

  bool operator==(const InnerPrint&) const = default;
};

// What one flow has sent on unpaid, and no exit has seen. See bpf/unseen.h.
struct Unseen {
  std::atomic<std::int32_t> bytes;
  Published<std::uint32_t> late_at;     // The last tick in which a packet of the flow came out of a queue.
  Published<Instant> few_at;            // When they were last few.
  Published<std::uint32_t> source;      // A hash of that of the last packet which an exit has seen.
  Published<std::uint32_t> refused_at;  // The last tick in which its destination may have dropped one.
};

// The same for a group, of its packets that are not guarded.
struct GroupUnseen {
  std::atomic<std::int32_t> bytes;
  Published<std::uint32_t> seen_at;  // The last tick in which such a packet came to an exit.
};

// The port in a datagram's first fragment. See bpf/ports.h.
struct alignas(8) FirstFragment {
  std::uint32_t datagram = 0;  // A hash of its source and its number.
  std::uint32_t port = 0;
};

// See take_way_down().
struct WayDown {
  Published<std::uint32_t> hash;
  Published<std::uint32_t> unseen;  // Packets.
};

// Where a flow's packets were last made into copies that owe different caps. See bpf/copies.h.
struct Fork {
  Published<std::uint32_t> device;
  Published<std::uint32_t> passed_at;     // The last tick in which one came from there.
  Published<std::uint32_t> packets_left;  // It ends after so many without such copies.
};

}  // namespace tidegate::attach
