#pragma once

#include <cstdint>

#include "base/address.h"

namespace tidegate {

// What policing needs to know of an IP packet.
struct PacketHeader {
  Address source;
  Address destination;
  std::uint32_t length = 0;  // Of the IP packet, its header included.
  bool markable = false;     // Its transport understands ECN.

  bool operator==(const PacketHeader&) const = default;
};

}  // namespace tidegate
