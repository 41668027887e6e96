#pragma once

#include <array>
#include <cstdint>

#include "police/allowance.h"
#include "police/demand_watch.h"
#include "police/regret.h"
#include "police/ring.h"
#include "police/verdict.h"

namespace tidegate {

// A place in a gate's queue. It is stale once the ticket's serial differs: the packet has left by its other
// gate.
struct Waiter {
  Ticket ticket = 0;
  HoldSerial serial = 0;  // The packet's.
  HoldSerial place = 0;   // Rises along the queue. Asks and refusals name packets by it.
};

// Everything that a server keeps about one cap, while the cap has traffic or terms of its own there.
struct Gate {
  Allowance allowance;
  DemandWatch demand;
  Regret regret;

  Ring<Waiter> queue;
  std::uint32_t queued_bytes = 0;  // Of the waiters that are not stale.
  std::uint32_t queued_packets = 0;
  std::uint32_t bridged_packets = 0;  // Of this cap, that wait on a Bridge.
  HoldSerial asked_through = 0;       // Tokens have been asked for packets up to this one.
  std::uint32_t late_bytes = 0;

  Instant newest_arrival = kLongAgo;  // Of the packets that have joined the queue.
  Instant wake_at = kNever;           // The one timer that counts; others for this gate are stale.
  Instant bridged_until = kLongAgo;   // Its reports plead for a slice until then, for a busy Bridge.
  CapId cap = 0;
  float load = 0;            // The owner's last word on it, if the cap is full.
  float coupling = 0;        // The part of recent packets whose other cap is full.
  float held_length = 1500;  // The mean length of the packets held lately.
  bool reported_coupled = false;
  bool shadow = false;
  bool report_due = false;
  bool reviewed_without_slice = false;
  bool ask_due = false;
  bool train_due = false;
  bool skipping = false;  // The first packets wait for their other gates, so later ones may pass.

  std::uint64_t forwarded_bytes = 0;
  std::array<std::uint64_t, kDropCauses> dropped_bytes{};

  void note_held(std::uint32_t length) { held_length += (static_cast<float>(length) - held_length) / 32; }
  [[nodiscard]] bool full() const { return load > 0; }
};

}  // namespace tidegate
