#pragma once

#include <cstddef>
#include <span>

#include "packet/header.h"
#include "packet/verdict.h"

namespace tidegate {

// The tables look up this many packets at a time, so that their working arrays fit the stack.
inline constexpr std::size_t kPacketsPerPass = 64;

// Calls `visit` with both addresses of each packet, and the place for the group of each.
template <typename Visit>
void for_each_end(std::span<const PacketHeader> packets, Charge* charges, const Visit& visit) {
  for (const PacketHeader& packet : packets) {
    visit(packet.source, charges->source);
    visit(packet.destination, charges->destination);
    ++charges;
  }
}

}  // namespace tidegate
