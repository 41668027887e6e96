#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "packet/ip.h"

namespace tidegate {

// The IP length of a neighbour solicitation or advertisement with one option of 8 bytes.
inline constexpr std::size_t kLongestNeighbourDiscovery = 72;

}  // namespace tidegate

// Ethernet frames without their checksum, and with up to two VLAN tags.
namespace tidegate::ethernet {

inline constexpr unsigned kEtherIpv4 = 0x0800;
inline constexpr unsigned kEtherArp = 0x0806;
inline constexpr unsigned kEtherIpv6 = 0x86dd;

// `header` is meaningful only on kNone and kArp.
[[nodiscard]] PacketFault parse(std::span<const std::byte> frame, PacketHeader& header, Scope network = {});

// Of a frame that parse() has found to be kNotIp: whether its protocol ends at the next switch or router, as
// LACP does. Others, such as MPLS, may hide IP.
[[nodiscard]] bool is_link_control(std::span<const std::byte> frame);

// ---- Of a frame that parse() has accepted

[[nodiscard]] std::size_t payload_offset(std::span<const std::byte> frame);
[[nodiscard]] std::uint64_t source_mac(std::span<const std::byte> frame);

// The address that it asks for, if it is an IPv6 neighbour solicitation (RFC 4861) to a multicast address.
[[nodiscard]] std::optional<Address> solicited_address(std::span<const std::byte> frame);

// Whether it is an IPv6 neighbour solicitation or advertisement that no router has forwarded, and that has no
// room for a payload: its only option, if any, is a link-layer address or a nonce (RFC 7527).
[[nodiscard]] bool is_neighbour_discovery(std::span<const std::byte> frame, const PacketHeader& header);

}  // namespace tidegate::ethernet
