#include "packet/vxlan.h"

#include <algorithm>
#include <string_view>

#include "absl/hash/hash.h"
#include "base/check.h"
#include "packet/octets.h"

namespace tidegate {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.

constexpr std::byte kValidIdentifierFlag{0x08};
constexpr std::size_t kSourceMacOffset = 14;
constexpr std::size_t kEtherTypeOffset = 20;
constexpr unsigned kEtherIpv4 = 0x0800;
constexpr unsigned kEtherArp = 0x0806;
constexpr unsigned kEtherIpv6 = 0x86dd;
constexpr unsigned kEtherCustomerVlan = 0x8100;
constexpr unsigned kEtherServiceVlan = 0x88a8;
constexpr unsigned kEtherOldServiceVlan = 0x9100;
constexpr std::size_t kVlanTagBytes = 4;
constexpr int kMaxVlanTags = 2;
constexpr std::size_t kArpBytes = 28;
constexpr unsigned kIcmpv6 = 58;
constexpr unsigned kNeighbourSolicitation = 135;
constexpr unsigned kNeighbourAdvertisement = 136;
constexpr std::size_t kSolicitationBytes = 24;  // Without options. An advertisement has as many.
constexpr unsigned kSourceLinkAddressOption = 1;
constexpr unsigned kTargetLinkAddressOption = 2;
constexpr unsigned kNonceOption = 14;
constexpr unsigned kUnroutedHopLimit = 255;
constexpr unsigned kHopLimit = 64;
constexpr unsigned kDiscardPort = 9;
constexpr unsigned kPlainTcpSegment = 0x5010;  // No options, and only the ACK flag.

bool is_vlan_tag(unsigned type) {
  return type == kEtherCustomerVlan || type == kEtherServiceVlan || type == kEtherOldServiceVlan;
}

// RFC 826: a request or a reply, for IPv4 over Ethernet.
PacketFault parse_arp(Bytes arp, PacketHeader& header, Scope network) {
  if (arp.size() < kArpBytes) return PacketFault::kTruncated;
  const unsigned operation = read16(arp, 6);
  if (read16(arp, 0) != 1 || read16(arp, 2) != kEtherIpv4 || read8(arp, 4) != 6 || read8(arp, 5) != 4 ||
      (operation != 1 && operation != 2)) {
    return PacketFault::kNotIp;
  }
  header = {load_address(Family::kIpv4, &arp[14]).in(network),
            load_address(Family::kIpv4, &arp[24]).in(network), kArpBytes};
  const PacketFault fault = check_length(arp, kArpBytes);
  return fault == PacketFault::kNone ? PacketFault::kArp : fault;
}

void build_ipv4(const PacketHeader& header, std::span<std::byte> ip) {
  write16(ip, 0, header.markable ? 0x4502 : 0x4500);
  write16(ip, 2, header.length);
  write16(ip, 8, kHopLimit << 8U | (header.is_tcp() ? kTcp : kUdp));
  store_address(header.source, &ip[12]);
  store_address(header.destination, &ip[16]);
  set_ipv4_checksum(ip);
}

void build_ipv6(const PacketHeader& header, std::span<std::byte> ip) {
  write16(ip, 0, header.markable ? 0x6020 : 0x6000);
  write16(ip, 4, header.length - kIpv6HeaderBytes);
  write16(ip, 6, (header.is_tcp() ? kTcp : kUdp) << 8U | kHopLimit);
  store_address(header.source, &ip[8]);
  store_address(header.destination, &ip[24]);
}

Scope scope_of(Bytes datagram) {
  std::uint32_t word = 0;
  std::memcpy(&word, &datagram[4], sizeof word);
  return Scope::on(be32toh(word) >> 8U);
}

}  // namespace

PacketFault parse_vxlan(Bytes datagram, PacketHeader& header) {
  if (datagram.size() < kVxlanOverhead) return PacketFault::kTruncated;
  // The RFC has receivers ignore the reserved bits.
  if ((datagram[0] & kValidIdentifierFlag) == std::byte{0}) return PacketFault::kNotVxlan;
  const Scope network = scope_of(datagram);
  Bytes rest = datagram.subspan(kEtherTypeOffset);
  for (int tags = 0; tags <= kMaxVlanTags; ++tags) {
    const unsigned type = read16(rest, 0);
    if (type == kEtherIpv4) return parse_ipv4(rest.subspan(2), header, network);
    if (type == kEtherIpv6) return parse_ipv6(rest.subspan(2), header, network);
    if (type == kEtherArp) return parse_arp(rest.subspan(2), header, network);
    if (!is_vlan_tag(type)) break;
    if (rest.size() < kVlanTagBytes + 2) return PacketFault::kTruncated;
    rest = rest.subspan(kVlanTagBytes);
  }
  return PacketFault::kNotIp;
}

std::size_t inner_offset(Bytes datagram) {
  std::size_t type = kEtherTypeOffset;
  while (is_vlan_tag(read16(datagram, type))) type += kVlanTagBytes;
  return type + 2;
}

NetworkId network_of(Bytes datagram) { return {datagram[4], datagram[5], datagram[6]}; }

std::array<std::byte, 8> vxlan_header(NetworkId network) {
  return {kValidIdentifierFlag, {}, {}, {}, network[0], network[1], network[2], {}};
}

std::uint64_t source_mac(Bytes datagram) {
  return std::uint64_t{read16(datagram, kSourceMacOffset)} << 32U | read32(datagram, kSourceMacOffset + 2);
}

std::optional<Address> solicited_address(Bytes datagram) {
  const std::size_t offset = inner_offset(datagram);
  const Bytes ip = datagram.subspan(offset);
  if (read16(datagram, offset - 2) != kEtherIpv6 || read8(ip, 24) != 0xff || read8(ip, 6) != kIcmpv6 ||
      read16(ip, 4) < kSolicitationBytes || read8(ip, kIpv6HeaderBytes) != kNeighbourSolicitation) {
    return std::nullopt;
  }
  return load_address(Family::kIpv6, &ip[kIpv6HeaderBytes + 8]).in(scope_of(datagram));
}

bool is_neighbour_discovery(Bytes datagram, const PacketHeader& header) {
  constexpr std::size_t kWithoutOption = kIpv6HeaderBytes + kSolicitationBytes;
  if (header.source.family != Family::kIpv6) return false;
  if (header.length != kWithoutOption && header.length != kLongestNeighbourDiscovery) return false;
  const Bytes ip = datagram.subspan(inner_offset(datagram));
  if (read8(ip, 6) != kIcmpv6 || read8(ip, 7) != kUnroutedHopLimit) return false;
  const unsigned type = read8(ip, kIpv6HeaderBytes);
  const unsigned code = read8(ip, kIpv6HeaderBytes + 1);
  if ((type != kNeighbourSolicitation && type != kNeighbourAdvertisement) || code != 0) return false;
  if (header.length == kWithoutOption) return true;
  const unsigned option = read8(ip, kWithoutOption);
  return option == kSourceLinkAddressOption || option == kTargetLinkAddressOption || option == kNonceOption;
}

std::size_t inner_flow_hash(Bytes datagram) {
  const std::size_t offset = inner_offset(datagram);
  const unsigned type = read16(datagram, offset - 2);
  if (type == kEtherArp) return 0;
  const Bytes ip = datagram.subspan(offset);
  const bool ipv4 = type == kEtherIpv4;
  const Bytes addresses = ipv4 ? ip.subspan(12, 8) : ip.subspan(8, 32);
  const Bytes payload = ip.subspan(ipv4 ? ipv4_header_bytes(ip) : kIpv6HeaderBytes);
  const unsigned protocol = read8(ip, ipv4 ? 9 : 6);
  const bool fragment = ipv4 && (read16(ip, 6) & 0x3fffU) != 0;
  const bool has_ports = (protocol == kTcp || protocol == kUdp) && !fragment && payload.size() >= 4;
  return absl::HashOf(std::string_view(reinterpret_cast<const char*>(addresses.data()), addresses.size()),
                      has_ports ? read32(payload, 0) : 0);
}

void mark_congestion(Writable datagram) { mark_ip_congestion(datagram.subspan(inner_offset(datagram))); }

std::size_t build_vxlan(const PacketHeader& header, std::span<std::byte> buffer) {
  const Family family = header.source.family;
  const std::size_t size = kVxlanOverhead + header.length;
  const std::size_t payload = vxlan_payload_offset(family, header.is_tcp());
  check(header.destination.family == family, "a packet's addresses are of one family");
  check(payload <= size && size <= buffer.size() && header.length <= 0xffff, "the packet's length fits");

  std::ranges::fill(buffer.first(payload), std::byte{0});
  buffer[0] = kValidIdentifierFlag;
  buffer[6] = std::byte{1};   // Network identifier 1.
  buffer[8] = std::byte{2};   // Locally administered MAC addresses,
  buffer[13] = std::byte{2};  // to 02:00:00:00:00:02
  buffer[14] = std::byte{2};
  buffer[19] = std::byte{1};  // from 02:00:00:00:00:01.
  write16(buffer, kEtherTypeOffset, family == Family::kIpv4 ? kEtherIpv4 : kEtherIpv6);
  (family == Family::kIpv4 ? build_ipv4 : build_ipv6)(header, buffer.subspan(kVxlanOverhead));

  const std::size_t ports = vxlan_payload_offset(family) - 8;
  write16(buffer, ports, kDiscardPort);
  write16(buffer, ports + 2, kDiscardPort);
  if (header.is_tcp()) {
    write16(buffer, ports + 12, kPlainTcpSegment);
  } else {
    write16(buffer, ports + 4, size - ports);
  }
  return size;
}

}  // namespace tidegate
