#include "packet/ethernet.h"

#include "packet/octets.h"

namespace tidegate::ethernet {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.

constexpr std::size_t kSourceMacOffset = 6;
constexpr std::size_t kEtherTypeOffset = 12;
constexpr unsigned kLongestLlcPayload = 1500;  // Up to this, the type is a length.
constexpr unsigned kEtherSlowProtocols = 0x8809;
constexpr unsigned kEtherLongLlc = 0x8870;
constexpr unsigned kEtherLldp = 0x88cc;
constexpr unsigned kEtherPrecisionTime = 0x88f7;
constexpr unsigned kEtherFaultManagement = 0x8902;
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

// IEEE 802.2. SNAP carries any EtherType under the organisations 0 and 0xf8, but only a vendor's own
// protocols under the others.
bool is_llc_control(Bytes llc) {
  constexpr unsigned kSpanningTree = 0x42;
  constexpr unsigned kIsIs = 0xfe;
  constexpr unsigned kSnap = 0xaa;
  if (llc.size() < 6) return false;
  const unsigned service = read8(llc, 0);
  return service == kSpanningTree || service == kIsIs ||
         (service == kSnap && (read16(llc, 3) != 0 || (read8(llc, 5) != 0 && read8(llc, 5) != 0xf8)));
}

}  // namespace

PacketFault parse(Bytes frame, PacketHeader& header, Scope network) {
  if (frame.size() < kEtherTypeOffset + 2) return PacketFault::kTruncated;
  Bytes rest = frame.subspan(kEtherTypeOffset);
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

bool is_link_control(Bytes frame) {
  const std::size_t offset = payload_offset(frame);
  const unsigned type = read16(frame, offset - 2);
  if (type <= kLongestLlcPayload || type == kEtherLongLlc) return is_llc_control(frame.subspan(offset));
  return type == kEtherSlowProtocols || type == kEtherLldp || type == kEtherPrecisionTime ||
         type == kEtherFaultManagement;
}

std::size_t payload_offset(Bytes frame) {
  std::size_t type = kEtherTypeOffset;
  for (int tags = 0; tags < kMaxVlanTags && is_vlan_tag(read16(frame, type)); ++tags) type += kVlanTagBytes;
  return type + 2;
}

std::uint64_t source_mac(Bytes frame) {
  return std::uint64_t{read16(frame, kSourceMacOffset)} << 32U | read32(frame, kSourceMacOffset + 2);
}

std::optional<Address> solicited_address(Bytes frame) {
  const std::size_t offset = payload_offset(frame);
  const Bytes ip = frame.subspan(offset);
  if (read16(frame, offset - 2) != kEtherIpv6 || read8(ip, 24) != 0xff || read8(ip, 6) != kIcmpv6 ||
      read16(ip, 4) < kSolicitationBytes || read8(ip, kIpv6HeaderBytes) != kNeighbourSolicitation) {
    return std::nullopt;
  }
  return load_address(Family::kIpv6, &ip[kIpv6HeaderBytes + 8]);
}

bool is_neighbour_discovery(Bytes frame, const PacketHeader& header) {
  constexpr std::size_t kWithoutOption = kIpv6HeaderBytes + kSolicitationBytes;
  if (header.source.family != Family::kIpv6) return false;
  if (header.length != kWithoutOption && header.length != kLongestNeighbourDiscovery) return false;
  const Bytes ip = frame.subspan(payload_offset(frame));
  if (read8(ip, 6) != kIcmpv6 || read8(ip, 7) != kUnroutedHopLimit) return false;
  const unsigned type = read8(ip, kIpv6HeaderBytes);
  const unsigned code = read8(ip, kIpv6HeaderBytes + 1);
  if ((type != kNeighbourSolicitation && type != kNeighbourAdvertisement) || code != 0) return false;
  if (header.length == kWithoutOption) return true;
  const unsigned option = read8(ip, kWithoutOption);
  return option == kSourceLinkAddressOption || option == kTargetLinkAddressOption || option == kNonceOption;
}

}  // namespace tidegate::ethernet
