#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "packet/ethernet.h"

// VXLAN (RFC 7348): 8 bytes of header, then an Ethernet frame without its checksum.
namespace tidegate {

inline constexpr std::size_t kVxlanHeaderBytes = 8;

[[nodiscard]] inline std::span<const std::byte> frame_in(std::span<const std::byte> datagram) {
  return datagram.subspan(kVxlanHeaderBytes);
}

// Reads a UDP payload. `header` is meaningful only on kNone and kArp.
[[nodiscard]] PacketFault parse_vxlan(std::span<const std::byte> datagram, PacketHeader& header);

// Where the IP packet starts in a datagram that parse_vxlan() has accepted.
[[nodiscard]] std::size_t inner_offset(std::span<const std::byte> datagram);

using NetworkId = std::array<std::byte, 3>;

// Of such a datagram.
[[nodiscard]] NetworkId network_of(std::span<const std::byte> datagram);
[[nodiscard]] std::array<std::byte, 8> vxlan_header(NetworkId network);

// The address that such a datagram asks for, if it is an IPv6 neighbour solicitation (RFC 4861) to a
// multicast address.
[[nodiscard]] std::optional<Address> solicited_address(std::span<const std::byte> datagram);

[[nodiscard]] inline bool is_neighbour_discovery(std::span<const std::byte> datagram,
                                                 const PacketHeader& header) {
  return header.source.family == Family::kIpv6 &&
         ethernet::is_neighbour_discovery(frame_in(datagram), header);
}

// A hash of such a datagram's inner addresses and, for whole TCP and UDP packets, ports. It is 0 for ARP.
[[nodiscard]] std::size_t inner_flow_hash(std::span<const std::byte> datagram);

// Sets "congestion experienced" (RFC 3168) in such a datagram's IP packet, which must be markable.
void mark_congestion(std::span<std::byte> datagram);

// The outer header's traffic class for a packet so marked. It follows the inner header as in RFC 6040's
// normal mode, unless the tunnel does not carry ECN.
[[nodiscard]] constexpr std::uint8_t with_congestion(std::uint8_t traffic_class) {
  return (traffic_class & 3U) == 0 ? traffic_class : traffic_class | 3U;
}

// The bytes that build_vxlan() puts before the IP packet.
inline constexpr std::size_t kVxlanOverhead = 22;

// Where the inner payload starts in a datagram from build_vxlan().
[[nodiscard]] constexpr std::size_t vxlan_payload_offset(Family family, bool is_tcp = false) {
  return kVxlanOverhead + (family == Family::kIpv4 ? 20 : 40) + (is_tcp ? 20 : 8);
}

// Writes the headers of a datagram that carries a UDP or TCP packet of `header.length` IP bytes, and returns
// its size. The payload is left as it is in `buffer`, and has no checksum. Both addresses must be of one
// family, the length must cover the headers, and the datagram must fit.
std::size_t build_vxlan(const PacketHeader& header, std::span<std::byte> buffer);

}  // namespace tidegate
