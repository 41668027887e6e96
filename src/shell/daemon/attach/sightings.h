#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/published.h"

// What one of the programs has seen of a packet, and leaves for the others in the shared memory.
namespace tidegate::attach {

// An address that does not fit in a packet's stamp. See bpf/stamps.h.
struct StampedAddress {
  Address address;
  Published<std::uint32_t> needed_until;  // A tick of the kernel's timer. 0 if the place is empty.
};

// These two are for bpf/inner_prints.h.
struct alignas(8) InnerPrint {
  std::uint32_t print = 0;
  std::uint16_t short_stamp = 0;
  std::uint16_t tick = 0;

  bool operator==(const InnerPrint&) const = default;
};

// Prints are dear, so none are kept while all packets out of the machine's tunnels have had their stamps.
enum class PrintNeed : std::uint8_t { kNoTunnel, kUnknown, kNoneErased, kSomeMissing };

// The ports by which a source's packets come in. See bpf/entrances.h.
struct alignas(8) Entrance {
  std::uint16_t source = 0;  // More of the hash that has chosen its place.
  std::uint16_t port = 0;
  std::uint16_t other_port = 0;  // The one that was proved before, as for a member with two links.
  std::uint16_t proved_at = 0;   // The tick in which a packet from `port` has left. 0 is none.

  bool operator==(const Entrance&) const = default;
};

}  // namespace tidegate::attach
