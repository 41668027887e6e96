#include "packet/too_big.h"

#include <algorithm>

#include "packet/layer.h"
#include "packet/octets.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.

constexpr std::size_t kDestinationMac = 8;
constexpr std::size_t kSourceMac = 14;
constexpr std::size_t kMacBytes = 6;
constexpr unsigned kIcmp = 1;
constexpr unsigned kIcmpv6 = 58;
constexpr std::size_t kIcmpHeaderBytes = 8;
constexpr unsigned kHopLimit = 64;
constexpr unsigned kDontFragment = 0x4000;
constexpr unsigned kFragmentOffset = 0x1fff;
constexpr std::size_t kLeastIpv4Mtu = 68;
constexpr std::size_t kLeastIpv6Mtu = 1280;
constexpr std::size_t kLongestIpv4Error = 576;

bool is_ipv4(Bytes ip) { return read8(ip, 0) >> 4U == 4; }

// Not in "this network", loopback, multicast, the reserved class E, or broadcast.
bool is_one_ipv4_host(Bytes address) {
  const unsigned first = read8(address, 0);
  return first != 0 && first != 127 && first < 224;
}

// Not multicast, unspecified or loopback.
bool is_one_ipv6_host(Bytes address) {
  const bool starts_with_zeros = std::ranges::count(address.first(15), std::byte{0}) == 15;
  return read8(address, 0) != 0xff && (!starts_with_zeros || read8(address, 15) > 1);
}

// Echo, router discovery, timestamp, information and address mask. An unknown type may be an error.
bool is_icmp_query(unsigned type) {
  return type == 0 || (type >= 8 && type <= 10) || (type >= 13 && type <= 18);
}

bool may_reply_to_ipv4(Bytes ip) {
  const std::size_t header = ipv4_header_bytes(ip);
  if ((read16(ip, 6) & (kDontFragment | kFragmentOffset)) != kDontFragment) return false;
  if (ones_sum(ip.first(header)) != 0xffff) return false;
  if (!is_one_ipv4_host(ip.subspan(12)) || !is_one_ipv4_host(ip.subspan(16))) return false;
  return read8(ip, 9) != kIcmp || (header < ip.size() && is_icmp_query(read8(ip, header)));
}

bool may_reply_to_ipv6(Bytes ip) {
  constexpr unsigned kFirstInformationalType = 128;
  constexpr unsigned kRedirect = 137;
  if (!is_one_ipv6_host(ip.subspan(8)) || !is_one_ipv6_host(ip.subspan(24))) return false;
  const std::optional<Layer> layer = Layer::read(ip, 0);
  if (!layer || layer->transport >= ip.size()) return false;
  const unsigned type = read8(ip, layer->transport);
  return layer->protocol != kIcmpv6 || (type >= kFirstInformationalType && type != kRedirect);
}

// Fills `icmp` with a header and the start of `offender`.
void write_icmp(Writable icmp, unsigned type_and_code, std::size_t mtu, Bytes offender,
                unsigned pseudo_header_sum) {
  write16(icmp, 0, type_and_code);
  write16(icmp, 2, 0);
  write32(icmp, 4, mtu);
  std::ranges::copy(offender.first(icmp.size() - kIcmpHeaderBytes), &icmp[kIcmpHeaderBytes]);
  write16(icmp, 2, ~ones_sum(icmp, pseudo_header_sum));
}

// This and the next return the length of the IP packet that they write at the start of `room`.
std::size_t write_fragmentation_needed(Bytes offender, std::size_t mtu, Writable room) {
  constexpr unsigned kFragmentationNeeded = 0x0304;
  const Writable ip =
      room.first(std::min(kIpv4HeaderBytes + kIcmpHeaderBytes + offender.size(), kLongestIpv4Error));
  write16(ip, 0, 0x45c0);  // With the precedence "internetwork control" (RFC 1812, 4.3.2.5).
  write16(ip, 2, ip.size());
  write32(ip, 4, kDontFragment);  // So it needs no identification (RFC 6864).
  write16(ip, 8, kHopLimit << 8U | kIcmp);
  write32(ip, 12, read32(offender, 16));
  write32(ip, 16, read32(offender, 12));
  set_ipv4_checksum(ip);
  write_icmp(ip.subspan(kIpv4HeaderBytes), kFragmentationNeeded, mtu, offender, 0);
  return ip.size();
}

std::size_t write_packet_too_big(Bytes offender, std::size_t mtu, Writable room) {
  constexpr unsigned kPacketTooBig = 0x0200;
  const Writable ip = room.first(kLeastIpv6Mtu);  // The offender is longer, so its start fills this.
  const Writable icmp = ip.subspan(kIpv6HeaderBytes);
  write32(ip, 0, 0x6000'0000);
  write16(ip, 4, icmp.size());
  write16(ip, 6, kIcmpv6 << 8U | kHopLimit);
  std::ranges::copy(offender.subspan(24, 16), &ip[8]);
  std::ranges::copy(offender.subspan(8, 16), &ip[24]);
  write_icmp(icmp, kPacketTooBig, mtu, offender, ones_sum(ip.subspan(8, 32), kIcmpv6 + icmp.size()));
  return ip.size();
}

}  // namespace

bool may_reply_too_big(Bytes datagram) {
  constexpr unsigned kGroupBit = 1;
  if (((read8(datagram, kDestinationMac) | read8(datagram, kSourceMac)) & kGroupBit) != 0) return false;
  const Bytes ip = datagram.subspan(inner_offset(datagram));
  return is_ipv4(ip) ? may_reply_to_ipv4(ip) : may_reply_to_ipv6(ip);
}

Writable write_too_big_reply(Bytes datagram, std::size_t longest_datagram,
                             std::span<std::byte, kLongestTooBigReply> room) {
  const std::size_t framing = inner_offset(datagram);
  const Bytes offender = datagram.subspan(framing);
  const std::size_t least_mtu = is_ipv4(offender) ? kLeastIpv4Mtu : kLeastIpv6Mtu;
  const std::size_t mtu = std::max(longest_datagram, framing + least_mtu) - framing;
  if (offender.size() <= mtu) return {};

  // The same network and VLAN tags, with the MAC addresses exchanged.
  std::ranges::copy(datagram.first(framing), room.begin());
  std::ranges::copy(vxlan_header(network_of(datagram)), room.begin());
  std::ranges::swap_ranges(room.subspan(kDestinationMac, kMacBytes), room.subspan(kSourceMac, kMacBytes));
  const auto write = is_ipv4(offender) ? write_fragmentation_needed : write_packet_too_big;
  return room.first(framing + write(offender, mtu, room.subspan(framing)));
}

}  // namespace tidegate
