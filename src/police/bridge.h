#pragma once

#include <utility>

#include "police/demand.h"
#include "police/gate.h"

namespace tidegate {

// The egress and the ingress cap of packets between two groups.
using CapPair = std::pair<CapId, CapId>;

// Where such packets wait, unless they are very many. Small slices of two caps, or tokens asked of each
// apart, would seldom be ready at the same moment. So the owner books both caps at once, and its joint tokens
// name a packet.
struct Bridge {
  Ring<Waiter> queue;  // None is stale.
  HoldSerial asked_through = 0;
  HoldSerial cleared_through = 0;  // The last packet that got tokens. Older ones without any were refused.
  DemandEstimator packets;         // Counted as a byte each.
  Instant full_at = kLongAgo;      // When either cap was last seen to be full.
  Instant next_plea = kLongAgo;    // When to tell the owner again that it is busy.
  bool busy = false;               // With too many packets.
  Instant wake_at = kNever;
  bool ask_due = false;
};

}  // namespace tidegate
