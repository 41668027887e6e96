#pragma once

#include <array>
#include <cstdint>

#include "base/address.h"
#include "base/group.h"

// What an attached server remembers of a packet while that waits at the daemon. Both the kernel's programs
// and the daemon compile this.
namespace tidegate::attach {

using FlowHash = std::uint16_t;

[[nodiscard]] inline Direction opposite(Direction direction) {
  return direction == Direction::kEgress ? Direction::kIngress : Direction::kEgress;
}

// The caps that a packet has paid on this machine. 0 is none.
struct Payers {
  CapId source = 0;
  CapId destination = 0;

  [[nodiscard]] CapId& at(Direction end) { return end == Direction::kEgress ? source : destination; }
  [[nodiscard]] bool empty() const { return (source | destination) == 0; }
};

// Which end of a packet has to pay, and on which side of its device.
struct alignas(4) Toll {
  // Whether a drop here is the other end's loss too. When a destination drops, the source is mostly billed.
  [[nodiscard]] bool costs_other_end() const { return direction == Direction::kEgress || owes_first_bill; }

  Direction direction;
  bool is_incoming = false;
  bool owes_first_bill = false;  // The other end has just paid at this hook, and is billed if it leaves.
};

// Where a packet was taken out of the kernel, and what it would lose on its way through a TAP.
struct Origin {
  Address source;  // These two are the addresses by which it pays, which NAT may have changed since.
  Address destination;
  std::uint32_t device;
  std::uint32_t incoming_device;  // At which it is to come in again. With 0, it goes straight to `device`.
  std::uint32_t mark;
  std::uint32_t priority;
  std::uint32_t hash;  // By which Linux picks one of several routes, links or queues. 0 is none.
  std::uint32_t tick;  // Of the kernel's timer.
  Payers paid;         // Before it came here.
  Toll toll;
  std::array<std::uint32_t, 11> tunnel_key;  // See bpf/tunnel_key.h.
  std::uint16_t tunnel_version : 3;          // Of IP. 0 if its route has no such key.
  std::uint16_t needs_route : 1;             // Only that can give it the key back.
  std::uint16_t is_for_host : 1;             // Even if its link address is not that of `device`.
  std::uint16_t hides_peer : 1;              // The end that does not pay may be anybody, so is never exempt.
  std::uint16_t ring;                        // That it has come in by, which picks its way out.
};

}  // namespace tidegate::attach
