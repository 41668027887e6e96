#include "packet/vxlan.h"

#include "base/check.h"
#include "input.h"

void tidegate::fuzz(std::string_view input) {
  PacketHeader header;
  if (parse_vxlan(std::as_bytes(std::span(input)), header) != PacketFault::kNone) return;
  constexpr std::size_t kMostUncharged =
      kVxlanOverhead + 2 * 4 + 46;  // Two VLAN tags, and Ethernet's padding.
  check(header.length + kVxlanOverhead <= input.size(), "a packet is charged no more than it holds");
  check(header.length + kMostUncharged >= input.size(), "nothing but headers and padding travels uncharged");
  check(header.source.family == header.destination.family, "a packet has one family");
}
