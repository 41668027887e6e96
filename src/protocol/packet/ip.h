#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "packet/header.h"

// Reads and marks a plain IPv4 or IPv6 packet. Only its fixed header and its ports are touched.
namespace tidegate {

// Why some bytes yield no packet to police.
enum class PacketFault : std::uint8_t {
  kNone,
  kTruncated,     // They end inside a header, or before the length that the IP header gives.
  kNotVxlan,      // The flag that marks a valid network identifier is clear.
  kArp,           // It is well-formed ARP for IPv4. The header has the sender's and the target's address.
  kNotIp,         // The frame carries something else, or has more than two VLAN tags.
  kBadIpHeader,   // The version or a length makes no sense.
  kTrailingData,  // More follows the IP packet than Ethernet pads with. It would travel uncharged.
};

// Whether an Ethernet frame's payload is a packet of that length, with at most the frame's padding.
[[nodiscard]] PacketFault check_length(std::span<const std::byte> ip, std::size_t length);

// `header` is meaningful only on kNone. The last goes by the packet's own version.
[[nodiscard]] PacketFault parse_ipv4(std::span<const std::byte> ip, PacketHeader& header, Scope network = {});
[[nodiscard]] PacketFault parse_ipv6(std::span<const std::byte> ip, PacketHeader& header, Scope network = {});
[[nodiscard]] PacketFault parse_ip(std::span<const std::byte> ip, PacketHeader& header);

// As that, but it reads only the fixed header, and so leaves `tcp_flow` alone.
[[nodiscard]] PacketFault parse_fixed_ip(std::span<const std::byte> ip, PacketHeader& header);

// As the first three find it, for a caller that knows the rest already.
[[nodiscard]] TcpFlow tcp_flow_of(std::span<const std::byte> ip);

// Sets "congestion experienced" (RFC 3168) in a packet that has been accepted, and is markable.
void mark_ip_congestion(std::span<std::byte> ip);

}  // namespace tidegate
