#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "police/gate.h"

namespace tidegate {

// The one or two caps that a packet is charged to.
using Caps = absl::InlinedVector<CapId, 2>;

// Tokens of both its caps, for one packet.
struct JointTokens {
  Instant from;
  Instant until = kLongAgo;
  Instant paid_at;          // By the owner.
  std::uint32_t epoch = 0;  // They are void once the Policer's differs.
};

// A packet waits only at the gates that have been short for it, so it costs the other nothing: no place in
// its queue, and no demand. It leaves when both can pay at once.
struct HeldPacket {
  Caps caps;
  absl::InlinedVector<Gate*, 2> queued_at;
  Instant arrived;
  HoldSerial serial = 0;  // 0 in a free slot.
  Waiter follows;         // With two caps: the packet before it between the same two, which must leave first.
  Waiter precedes;        // And the one after it.
  JointTokens tokens;
  std::uint32_t length = 0;
  bool in_burst = false;  // Came with more than the whole cap could send in the time.
  bool ghost = false;     // Stands for a packet of a shadow group, which has gone on already.

  // 0 if it has none.
  [[nodiscard]] CapId other_than(CapId cap) const {
    return caps.size() == 1 ? 0 : caps[caps[0] == cap ? 1 : 0];
  }
};

// The packets that a server holds, within fixed bounds.
class HoldPool {
 public:
  // Nothing if there is no room. A packet that would join a long queue must leave some for short ones.
  [[nodiscard]] std::optional<Ticket> add(Instant now, const Caps& caps, std::uint32_t length, bool ghost,
                                          std::uint32_t queue_length);
  void enqueue(Ticket ticket, Gate& gate, bool in_burst);
  void remove(Ticket ticket);

  // A removed packet's ticket stays taken until the caller has heard of it.
  void reuse(Ticket ticket) { free_.push_back(ticket); }

  // For a queue of its own, in which its place is its serial.
  [[nodiscard]] Waiter waiter(Ticket ticket) const {
    return {ticket, slots_[ticket].serial, slots_[ticket].serial};
  }

  // Null for a stale waiter.
  [[nodiscard]] const HeldPacket* find(Waiter waiter) const {
    return waiter.serial != 0 && slots_[waiter.ticket].serial == waiter.serial ? &slots_[waiter.ticket]
                                                                               : nullptr;
  }

  [[nodiscard]] HeldPacket* find(Waiter waiter) {
    return std::as_const(*this).find(waiter) == nullptr ? nullptr : &slots_[waiter.ticket];
  }

  // The first packet in the gate's queue, which is then at its front; null if there is none.
  [[nodiscard]] const HeldPacket* first(Gate& gate) const;

 private:
  std::vector<HeldPacket> slots_;
  std::vector<Ticket> free_;
  absl::flat_hash_map<std::pair<CapId, CapId>, Waiter> newest_between_;
  std::uint64_t bytes_ = 0;
  HoldSerial last_serial_ = 0;
};

}  // namespace tidegate
