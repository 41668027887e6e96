#include "packet/ethernet.h"

#include "base/check.h"
#include "input.h"

void tidegate::fuzz(std::string_view input) {
  const auto frame = std::as_bytes(std::span(input));
  PacketHeader header;
  const PacketFault fault = ethernet::parse(frame, header);
  if (fault == PacketFault::kNotIp) std::ignore = ethernet::is_link_control(frame);
  if (fault != PacketFault::kNone) return;
  check(ethernet::payload_offset(frame) + header.length <= frame.size(),
        "a packet is charged no more than it holds");
  check(!ethernet::is_neighbour_discovery(frame, header) || header.length <= kLongestNeighbourDiscovery,
        "no long packet passes for neighbour discovery");
}
