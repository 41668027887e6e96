#include "packet/layer.h"

#include <algorithm>

namespace tidegate {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.

constexpr unsigned kFragmentBits = 0x3fff;
constexpr unsigned kLooseSourceRoute = 131;
constexpr unsigned kStrictSourceRoute = 137;

constexpr unsigned kHopByHopOptions = 0;
constexpr unsigned kRoutingHeader = 43;
constexpr unsigned kDestinationOptions = 60;
constexpr int kMostExtensionHeaders = 16;
constexpr std::size_t kIpv6AddressBytes = 16;

constexpr unsigned kIpv4InIp = 4;
constexpr unsigned kIpv6InIp = 41;
constexpr unsigned kEthernetInIp = 143;
constexpr unsigned kIpv6EtherType = 0x86dd;
constexpr unsigned kGenevePort = 6081;

// Room for UDP, VXLAN, Ethernet and two VLAN tags, or their like. Geneve's options come on top.
constexpr std::size_t kMostTunnelBytes = 64;

void follow_ipv4_options(Bytes datagram, Layer& layer) {
  const std::size_t end = layer.transport;
  const auto step = [&](std::size_t at) { return read8(datagram, at) == 1 ? 1 : read8(datagram, at + 1); };
  for (std::size_t at = layer.ip + kIpv4HeaderBytes; at + 7 <= end && read8(datagram, at) != 0;) {
    const unsigned kind = read8(datagram, at);
    const std::size_t length = step(at);
    if (length == 0 || at + length > end) return;
    if ((kind == kLooseSourceRoute || kind == kStrictSourceRoute) && length >= 7 &&
        read8(datagram, at + 2) <= length) {
      layer.destination = at + length - 4;
    }
    at += length;
  }
}

// RFC 8200, 8.1. Segment routing (RFC 8754) lists the last address first.
std::optional<std::size_t> end_of_route(Bytes datagram, std::size_t header, std::size_t length) {
  const unsigned type = read8(datagram, header + 2);
  if (length < 8 + kIpv6AddressBytes) return std::nullopt;
  if (type == 4) return header + 8;
  if (type == 0 || type == 2) return header + length - kIpv6AddressBytes;
  return std::nullopt;
}

bool follow_extension_headers(Bytes datagram, Layer& layer) {
  for (int count = 0; layer.protocol == kHopByHopOptions || layer.protocol == kRoutingHeader ||
                      layer.protocol == kDestinationOptions;
       ++count) {
    const std::size_t header = layer.transport;
    if (count == kMostExtensionHeaders) {
      layer.destination.reset();
      return true;
    }
    if (header + 8 > datagram.size()) return false;
    const std::size_t length = (std::size_t{read8(datagram, header + 1)} + 1) * 8;
    if (header + length > datagram.size()) return false;
    const bool segments_left = layer.protocol == kRoutingHeader && read8(datagram, header + 3) > 0;
    if (segments_left) layer.destination = end_of_route(datagram, header, length);
    layer.protocol = read8(datagram, header);
    layer.transport += length;
  }
  return true;
}

// Whether `rest` is just one IP packet. It has at least an IPv4 header's bytes.
bool is_ip_packet(Bytes rest) {
  if (read16(rest, 4) + kIpv6HeaderBytes == rest.size() && read8(rest, 0) >> 4U == 6) return true;
  if (read16(rest, 2) != rest.size() || read8(rest, 0) >> 4U != 4) return false;
  const std::size_t header = ipv4_header_bytes(rest);
  return kIpv4HeaderBytes <= header && header <= rest.size() && ones_sum(rest.first(header)) == 0xffff;
}

}  // namespace

std::optional<Layer> Layer::read(Bytes datagram, std::size_t ip) {
  if (read8(datagram, ip) >> 4U == 4) {
    if ((read16(datagram, ip + 6) & kFragmentBits) != 0) return std::nullopt;
    Layer layer{true, read8(datagram, ip + 9), ip, ip + ipv4_header_bytes(datagram.subspan(ip)), ip + 16};
    follow_ipv4_options(datagram, layer);
    return layer;
  }
  Layer layer{false, read8(datagram, ip + 6), ip, ip + kIpv6HeaderBytes, ip + 24};
  return follow_extension_headers(datagram, layer) ? std::optional(layer) : std::nullopt;
}

// Tunnels use any UDP port and many formats. All end with the packet that they carry, which gives it away.
std::optional<Layer> Layer::inner(Bytes datagram) const {
  if (protocol != kUdp && protocol != kGre && protocol != kIpv4InIp && protocol != kIpv6InIp &&
      protocol != kEthernetInIp) {
    return std::nullopt;
  }
  if (transport + kIpv4HeaderBytes > datagram.size()) return std::nullopt;
  std::size_t start = transport;
  if (protocol == kUdp && read16(datagram, transport + 2) == kGenevePort)
    start += std::size_t{read8(datagram, transport + kUdpHeaderBytes) & 0x3fU} * 4;
  const std::size_t last = std::min(start + kMostTunnelBytes, datagram.size() - kIpv4HeaderBytes);
  // An IPv6 header has no checksum, so a port or a MAC address can pass for the start of one. Unless the
  // protocol or an EtherType announces it, it counts only if nothing better follows.
  std::optional<std::size_t> likely;
  for (std::size_t at = start; at <= last; at += 2) {
    if (!is_ip_packet(datagram.subspan(at))) continue;
    const bool announced =
        at == transport ? protocol == kIpv6InIp : read16(datagram, at - 2) == kIpv6EtherType;
    if (announced || read8(datagram, at) >> 4U == 4) return read(datagram, at);
    if (!likely) likely = at;
  }
  return likely ? read(datagram, *likely) : std::nullopt;
}

unsigned Layer::pseudo_header_sum(Bytes datagram, std::size_t length) const {
  const std::size_t bytes = ipv4 ? 4 : kIpv6AddressBytes;
  const unsigned source = ones_sum(datagram.subspan(ip + (ipv4 ? 12 : 8), bytes), protocol + length);
  return ones_sum(datagram.subspan(destination.value_or(ip), bytes), source);
}

}  // namespace tidegate
