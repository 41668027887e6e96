#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "police/gate.h"

namespace tidegate {

// The one or two gates that a packet must pass.
using Gates = absl::InlinedVector<Gate*, 2>;

struct HeldPacket {
  Gates gates;  // It waits in the queue of each, and leaves only when all can pay for it.
  Instant arrived;
  HoldSerial serial = 0;  // 0 in a free slot.
  std::uint32_t length = 0;
  bool ghost = false;  // Stands for a packet of a shadow group, which has gone on already.
};

// The packets that a server holds, within fixed bounds.
class HoldPool {
 public:
  // Queues a packet at its gates; nothing if there is no room. Long queues leave room for short ones.
  [[nodiscard]] std::optional<Ticket> add(Instant now, const Gates& gates, std::uint32_t length, bool ghost);
  void remove(Ticket ticket);

  // Null for a stale waiter.
  [[nodiscard]] const HeldPacket* find(Waiter waiter) const;

  // The oldest packet in the gate's queue, which is then at its front; null if there is none.
  [[nodiscard]] const HeldPacket* oldest(Gate& gate) const;

  // A removed packet's ticket stays taken until the caller has heard of it.
  void reuse(Ticket ticket) { free_.push_back(ticket); }

 private:
  std::vector<HeldPacket> slots_;
  std::vector<Ticket> free_;
  std::uint64_t bytes_ = 0;
  HoldSerial last_serial_ = 0;
};

}  // namespace tidegate
