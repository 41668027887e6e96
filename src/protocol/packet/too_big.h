#pragma once

#include <cstddef>
#include <span>

namespace tidegate {

// The functions here take a datagram that parse_vxlan() has accepted as an IP packet.

// Whether the packet's sender may be told that it is too big. RFC 1812 (4.3.2.7) and RFC 4443 (2.4) forbid
// errors about ICMP errors, later IPv4 fragments and packets that are not from one host. An IPv4 packet must
// have Don't Fragment set. The destination must be one host too, because the reply is sent in its name.
[[nodiscard]] bool may_reply_too_big(std::span<const std::byte> datagram);

// VXLAN, Ethernet with two VLAN tags, and IPv6's minimum MTU.
inline constexpr std::size_t kLongestTooBigReply = 30 + 1280;

// Writes a VXLAN datagram that tells the packet's sender which MTU fits in `longest_datagram` bytes: ICMP
// "fragmentation needed" (RFC 1191) or ICMPv6 "packet too big" (RFC 8201). Returns the used part of `room`.
// That is empty if the packet is within its IP version's minimum MTU, below which no sender goes.
[[nodiscard]] std::span<std::byte> write_too_big_reply(std::span<const std::byte> datagram,
                                                       std::size_t longest_datagram,
                                                       std::span<std::byte, kLongestTooBigReply> room);

}  // namespace tidegate
