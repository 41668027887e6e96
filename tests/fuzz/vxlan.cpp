#include "packet/vxlan.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "input.h"
#include "packet/unfinished.h"

void tidegate::fuzz(std::string_view input) {
  PacketHeader header;
  if (parse_vxlan(std::as_bytes(std::span(input)), header) != PacketFault::kNone) return;
  constexpr std::size_t kMostUncharged =
      kVxlanOverhead + 2 * 4 + 46;  // Two VLAN tags, and Ethernet's padding.
  check(header.length + kVxlanOverhead <= input.size(), "a packet is charged no more than it holds");
  check(header.length + kMostUncharged >= input.size(), "nothing but headers and padding travels uncharged");
  check(header.source.family == header.destination.family, "a packet has one family");

  std::vector<std::byte> datagram(input.size());
  std::ranges::copy(std::as_bytes(std::span(input)), datagram.begin());
  const std::size_t flow = inner_flow_hash(datagram);
  if (header.markable) mark_congestion(datagram);
  check(inner_flow_hash(datagram) == flow, "a marked packet stays in its flow");
  std::ignore = solicited_address(datagram);
  check(!is_neighbour_discovery(datagram, header) || header.length <= kLongestNeighbourDiscovery,
        "no long packet passes for neighbour discovery");
  const auto unfinished = UnfinishedPacket::find(datagram, header, 1472);
  if (!unfinished || !unfinished->can_be_finished()) return;
  if (unfinished->segments() == 1) return unfinished->finish();
  std::vector<std::byte> room(1472);
  for (std::size_t i = 0; i < unfinished->segments(); ++i) {
    PacketHeader parsed;
    const PacketFault fault = parse_vxlan(unfinished->write_segment(i, room, header), parsed);
    check(fault == PacketFault::kNone && parsed == header, "a segment is charged as what it is");
  }
}
