#pragma once

#include <array>
#include <cstdint>

namespace tidegate {

// How many turns of an event loop took more CPU time than each of these.
inline constexpr std::array kLongTurnMillis{2, 3, 5, 8, 12, 20, 50};
using LongTurns = std::array<std::uint64_t, kLongTurnMillis.size()>;

// Totals that only rise.
struct NodeCounters {
  std::uint64_t control_messages_sent = 0;
  std::uint64_t control_bytes_sent = 0;  // With IP and UDP or TCP headers.
  std::uint64_t control_messages_received = 0;
  std::uint64_t control_messages_refused = 0;  // Malformed or unauthenticated.
  std::uint64_t control_messages_shed = 0;     // Lost in this node, to overload or a missing route.
  std::uint64_t slice_entries = 0;             // Sent by an allocator.
  std::uint64_t demand_entries = 0;            // Sent by a server.
  std::uint64_t token_requests = 0;            // Sent by a server.
  std::uint64_t leases_lost = 0;
  std::uint64_t packets_received = 0;
  std::uint64_t packets_forwarded = 0;
  std::uint64_t packets_malformed = 0;
  std::uint64_t packets_overflowed = 0;  // Dropped by the kernel because the data socket was full.
  std::uint64_t packets_cancelled = 0;   // Admitted, but not sent in time or not accepted by the kernel.
  std::uint64_t packets_too_big = 0;     // For the MTU towards the next hop.
  std::uint64_t packets_no_route = 0;    // To the next hop.
  std::uint64_t packets_finished = 0;  // Their senders had left checksums or segmentation to a network card.
  std::uint64_t packets_unfinishable = 0;  // Passed as they came, as their headers hide whether that is so.
  std::uint64_t arp_passed = 0;
  std::uint64_t arp_limited = 0;
  LongTurns long_turns{};
  std::array<std::uint64_t, 2> failing_paths{};  // No total: the peers that each network fails to reach now.
};

}  // namespace tidegate
