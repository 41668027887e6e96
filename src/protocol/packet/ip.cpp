#include "packet/ip.h"

#include <algorithm>

#include "packet/octets.h"

namespace tidegate {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.

constexpr std::size_t kMinEthernetPayload = 46;
constexpr std::size_t kFrameChecksumBytes = 4;  // RFC 7348 leaves it out; some senders do not.

// Where the ECN field lies in the second byte of each IP header.
constexpr std::byte kIpv4Ecn{0x03};
constexpr std::byte kIpv6Ecn{0x30};

// Linux's BIG TCP leaves 0 in a length field that is too small.
bool is_big_tcp(Bytes ip, unsigned length_field, bool may_be_tcp) {
  return length_field == 0 && may_be_tcp && ip.size() > UINT16_MAX;
}

TcpFlow flow_of_ports(Bytes ip, std::size_t offset) {
  if (ip.size() < offset + 4) return kUnknownFlow;
  return static_cast<TcpFlow>(read32(ip, offset) * 0x9e37'79b9U >> 16U | kSomeTcpFlow);
}

bool has_quic(Bytes ip, unsigned protocol, std::size_t offset) {
  return protocol == kUdp && ip.size() >= offset + 4 && is_quic(ip.subspan(offset));
}

TcpFlow ipv4_flow(Bytes ip) {
  const unsigned protocol = read8(ip, 9);
  if (protocol != kTcp && (may_be_cut(ip) || !has_quic(ip, protocol, ipv4_header_bytes(ip)))) return kNotTcp;
  const bool is_fragment = (read16(ip, 6) & 0x3fffU) != 0;
  return is_fragment ? kUnknownFlow : flow_of_ports(ip, ipv4_header_bytes(ip));
}

// RFC 8200: hop-by-hop options, routing, fragment and destination options.
bool is_extension(unsigned next) { return next == 0 || next == 43 || next == 44 || next == 60; }

TcpFlow ipv6_flow(Bytes ip) {
  const unsigned next = read8(ip, 6);
  if (next == kTcp || has_quic(ip, next, kIpv6HeaderBytes)) return flow_of_ports(ip, kIpv6HeaderBytes);
  return is_extension(next) ? kUnknownFlow : kNotTcp;
}

PacketFault parse_fixed_ipv4(Bytes ip, PacketHeader& header, Scope network) {
  if (ip.size() < kIpv4HeaderBytes) return PacketFault::kTruncated;
  const std::size_t header_bytes = ipv4_header_bytes(ip);
  header.length = is_big_tcp(ip, read16(ip, 2), read8(ip, 9) == kTcp) ? ip.size() : read16(ip, 2);
  if (read8(ip, 0) >> 4U != 4 || header_bytes < kIpv4HeaderBytes || header.length < header_bytes) {
    return PacketFault::kBadIpHeader;
  }
  header.source = load_address(Family::kIpv4, &ip[12]).in(network);
  header.destination = load_address(Family::kIpv4, &ip[16]).in(network);
  header.markable = (ip[1] & kIpv4Ecn) != std::byte{0};
  return check_length(ip, header.length);
}

PacketFault parse_fixed_ipv6(Bytes ip, PacketHeader& header, Scope network) {
  if (ip.size() < kIpv6HeaderBytes) return PacketFault::kTruncated;
  if (std::to_integer<unsigned>(ip[0]) >> 4U != 6) return PacketFault::kBadIpHeader;
  const unsigned next = read8(ip, 6);
  header.length = is_big_tcp(ip, read16(ip, 4), next == kTcp || is_extension(next))
                      ? ip.size()
                      : kIpv6HeaderBytes + read16(ip, 4);
  header.source = load_address(Family::kIpv6, &ip[8]).in(network);
  header.destination = load_address(Family::kIpv6, &ip[24]).in(network);
  header.markable = (ip[1] & kIpv6Ecn) != std::byte{0};
  return check_length(ip, header.length);
}

bool says_ipv6(Bytes ip) { return !ip.empty() && read8(ip, 0) >> 4U == 6; }

}  // namespace

TcpFlow tcp_flow_of(Bytes ip) {
  if (ip.size() < kIpv4HeaderBytes) return kUnknownFlow;
  return read8(ip, 0) >> 4U == 6 ? ipv6_flow(ip) : ipv4_flow(ip);
}

PacketFault check_length(Bytes ip, std::size_t length) {
  if (length > ip.size()) return PacketFault::kTruncated;
  const std::size_t padded = std::max(length, kMinEthernetPayload) + kFrameChecksumBytes;
  return ip.size() > padded ? PacketFault::kTrailingData : PacketFault::kNone;
}

[[gnu::flatten]] PacketFault parse_ipv4(Bytes ip, PacketHeader& header, Scope network) {
  const PacketFault fault = parse_fixed_ipv4(ip, header, network);
  if (fault == PacketFault::kNone) header.tcp_flow = ipv4_flow(ip);
  return fault;
}

[[gnu::flatten]] PacketFault parse_ipv6(Bytes ip, PacketHeader& header, Scope network) {
  const PacketFault fault = parse_fixed_ipv6(ip, header, network);
  if (fault == PacketFault::kNone) header.tcp_flow = ipv6_flow(ip);
  return fault;
}

PacketFault parse_ip(Bytes ip, PacketHeader& header) {
  return says_ipv6(ip) ? parse_ipv6(ip, header) : parse_ipv4(ip, header);
}

PacketFault parse_fixed_ip(Bytes ip, PacketHeader& header) {
  return says_ipv6(ip) ? parse_fixed_ipv6(ip, header, {}) : parse_fixed_ipv4(ip, header, {});
}

void mark_ip_congestion(Writable ip) {
  if (read8(ip, 0) >> 4U == 6) {
    ip[1] |= kIpv6Ecn;
    return;
  }
  // Updated as in RFC 1624 rather than computed afresh, so that a damaged header stays invalid.
  const unsigned old_word = read16(ip, 0);
  ip[1] |= kIpv4Ecn;
  const unsigned without_word = (~read16(ip, kIpv4ChecksumOffset) & 0xffffU) + (~old_word & 0xffffU);
  write16(ip, kIpv4ChecksumOffset, ~ones_sum(ip.first(2), without_word));
}

}  // namespace tidegate
