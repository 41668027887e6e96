#include "packet/vxlan.h"

#include <algorithm>

#include "base/check.h"

namespace tidegate {
namespace {

using Bytes = std::span<const std::byte>;

constexpr std::byte kValidIdentifierFlag{0x08};
constexpr std::size_t kEtherTypeOffset = 20;
constexpr unsigned kEtherIpv4 = 0x0800;
constexpr unsigned kEtherIpv6 = 0x86dd;
constexpr unsigned kEtherCustomerVlan = 0x8100;
constexpr unsigned kEtherServiceVlan = 0x88a8;
constexpr std::size_t kVlanTagBytes = 4;
constexpr int kMaxVlanTags = 2;
constexpr std::size_t kMinEthernetPayload = 46;
constexpr std::size_t kFrameChecksumBytes = 4;  // RFC 7348 leaves it out; some senders do not.
constexpr std::size_t kIpv4HeaderBytes = 20;
constexpr std::size_t kIpv6HeaderBytes = 40;
constexpr unsigned kHopLimit = 64;
constexpr unsigned kUdp = 17;
constexpr unsigned kDiscardPort = 9;

unsigned read16(Bytes bytes, std::size_t offset) {
  return std::to_integer<unsigned>(bytes[offset]) << 8U | std::to_integer<unsigned>(bytes[offset + 1]);
}

void write16(std::span<std::byte> bytes, std::size_t offset, std::size_t value) {
  bytes[offset] = static_cast<std::byte>(value >> 8U);
  bytes[offset + 1] = static_cast<std::byte>(value);
}

PacketFault check_length(Bytes ip, std::size_t length) {
  if (length > ip.size()) return PacketFault::kTruncated;
  const std::size_t padded = std::max(length, kMinEthernetPayload) + kFrameChecksumBytes;
  return ip.size() > padded ? PacketFault::kTrailingData : PacketFault::kNone;
}

PacketFault parse_ipv4(Bytes ip, PacketHeader& header) {
  if (ip.size() < kIpv4HeaderBytes) return PacketFault::kTruncated;
  const auto first = std::to_integer<std::size_t>(ip[0]);
  const std::size_t header_bytes = (first & 0xfU) * 4;
  header.length = read16(ip, 2);
  if (first >> 4U != 4 || header_bytes < kIpv4HeaderBytes || header.length < header_bytes) {
    return PacketFault::kBadIpHeader;
  }
  header.source = load_address(Family::kIpv4, &ip[12]);
  header.destination = load_address(Family::kIpv4, &ip[16]);
  return check_length(ip, header.length);
}

PacketFault parse_ipv6(Bytes ip, PacketHeader& header) {
  if (ip.size() < kIpv6HeaderBytes) return PacketFault::kTruncated;
  if (std::to_integer<unsigned>(ip[0]) >> 4U != 6) return PacketFault::kBadIpHeader;
  header.length = kIpv6HeaderBytes + read16(ip, 4);
  header.source = load_address(Family::kIpv6, &ip[8]);
  header.destination = load_address(Family::kIpv6, &ip[24]);
  return check_length(ip, header.length);
}

void build_ipv4(const PacketHeader& header, std::span<std::byte> ip) {
  ip[0] = std::byte{0x45};
  ip[1] = header.markable ? std::byte{0x02} : std::byte{0};  // ECT(0).
  write16(ip, 2, header.length);
  write16(ip, 8, kHopLimit << 8U | kUdp);
  store_address(header.source, &ip[12]);
  store_address(header.destination, &ip[16]);
  unsigned sum = 0;
  for (std::size_t offset = 0; offset < kIpv4HeaderBytes; offset += 2) sum += read16(ip, offset);
  while (sum > 0xffff) sum = (sum & 0xffffU) + (sum >> 16U);
  write16(ip, 10, ~sum);
}

void build_ipv6(const PacketHeader& header, std::span<std::byte> ip) {
  ip[0] = std::byte{0x60};
  ip[1] = header.markable ? std::byte{0x20} : std::byte{0};
  write16(ip, 4, header.length - kIpv6HeaderBytes);
  write16(ip, 6, kUdp << 8U | kHopLimit);
  store_address(header.source, &ip[8]);
  store_address(header.destination, &ip[24]);
}

}  // namespace

PacketFault parse_vxlan(Bytes datagram, PacketHeader& header) {
  if (datagram.size() < kVxlanOverhead) return PacketFault::kTruncated;
  // The RFC has receivers ignore the reserved bits.
  if ((datagram[0] & kValidIdentifierFlag) == std::byte{0}) return PacketFault::kNotVxlan;
  Bytes rest = datagram.subspan(kEtherTypeOffset);
  for (int tags = 0; tags <= kMaxVlanTags; ++tags) {
    const unsigned type = read16(rest, 0);
    if (type == kEtherIpv4) return parse_ipv4(rest.subspan(2), header);
    if (type == kEtherIpv6) return parse_ipv6(rest.subspan(2), header);
    if (type != kEtherCustomerVlan && type != kEtherServiceVlan) break;
    if (rest.size() < kVlanTagBytes + 2) return PacketFault::kTruncated;
    rest = rest.subspan(kVlanTagBytes);
  }
  return PacketFault::kNotIp;
}

std::size_t build_vxlan(const PacketHeader& header, std::span<std::byte> buffer) {
  const Family family = header.source.family;
  const std::size_t size = kVxlanOverhead + header.length;
  const std::size_t payload = vxlan_payload_offset(family);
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

  const std::size_t udp = payload - 8;
  write16(buffer, udp, kDiscardPort);
  write16(buffer, udp + 2, kDiscardPort);
  write16(buffer, udp + 4, size - udp);
  return size;
}

}  // namespace tidegate
