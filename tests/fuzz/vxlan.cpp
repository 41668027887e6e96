#include "packet/vxlan.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/check.h"
#include "input.h"
#include "packet/too_big.h"
#include "packet/unfinished.h"

namespace tidegate {
namespace {

void check_too_big_reply(std::span<const std::byte> datagram, const PacketHeader& header) {
  if (!may_reply_too_big(datagram)) return;
  std::array<std::byte, kLongestTooBigReply> room{};
  const std::span<const std::byte> reply = write_too_big_reply(datagram, datagram.size() - 1, room);
  if (reply.empty()) return;
  PacketHeader parsed;
  check(parse_vxlan(reply, parsed) == PacketFault::kNone && parsed.destination == header.source,
        "a reply is a packet for the sender");
  check(!may_reply_too_big(reply), "a reply gets no reply");
}

}  // namespace
}  // namespace tidegate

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
  check_too_big_reply(datagram, header);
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
