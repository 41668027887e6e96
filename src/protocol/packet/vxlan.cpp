#include "packet/vxlan.h"

#include <algorithm>
#include <string_view>

#include "absl/hash/hash.h"
#include "base/check.h"
#include "packet/octets.h"

namespace tidegate {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.
using ethernet::kEtherArp;
using ethernet::kEtherIpv4;
using ethernet::kEtherIpv6;

constexpr std::byte kValidIdentifierFlag{0x08};
constexpr std::size_t kEtherTypeOffset = kVxlanOverhead - 2;
constexpr unsigned kHopLimit = 64;
constexpr unsigned kDiscardPort = 9;
constexpr unsigned kPlainTcpSegment = 0x5010;  // No options, and only the ACK flag.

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
  return ethernet::parse(frame_in(datagram), header, scope_of(datagram));
}

std::size_t inner_offset(Bytes datagram) {
  return kVxlanHeaderBytes + ethernet::payload_offset(frame_in(datagram));
}

NetworkId network_of(Bytes datagram) { return {datagram[4], datagram[5], datagram[6]}; }

std::array<std::byte, 8> vxlan_header(NetworkId network) {
  return {kValidIdentifierFlag, {}, {}, {}, network[0], network[1], network[2], {}};
}

std::optional<Address> solicited_address(Bytes datagram) {
  const std::optional<Address> address = ethernet::solicited_address(frame_in(datagram));
  return address ? std::optional(address->in(scope_of(datagram))) : std::nullopt;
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
