#pragma once

#include "daemon/attach/bpf/link_headers.h"
#include "packet/octets.h"

// Finds the end of the headers that each segment of an offloaded packet repeats. Kernels differ in whether
// and how they count those for an incoming packet.
namespace tidegate::attach {

// A header that follows an IP header.
struct NextHeader {
  std::uint32_t offset;
  std::uint32_t protocol;
};

// Hop-by-hop options, a routing header or destination options.
[[nodiscard]] inline bool is_ipv6_option(unsigned protocol) {
  return protocol == 0 || protocol == 43 || protocol == 60;
}

[[nodiscard]] inline NextHeader skip_ipv6_options(Packet& packet, NextHeader next) {
  constexpr unsigned kMostOptionHeaders = 4;
  for (unsigned i = 0; i < kMostOptionHeaders && is_ipv6_option(next.protocol); ++i) {
    std::array<std::uint8_t, 2> start{};
    if (!load(packet, next.offset, start)) break;
    next = {next.offset + (start[1] + 1U) * 8, start[0]};
  }
  return next;
}

// Tunnels have many formats and no fixed ports. But in an offloaded packet they all have an inner IP header
// whose length reaches exactly to the packet's end. Returns what follows that, or `outer` if there is none.
[[nodiscard]] inline NextHeader skip_tunnel(Packet& packet, NextHeader outer) {
  constexpr unsigned kMostTunnelBytes = 96;
  for (unsigned skipped = 0; skipped <= kMostTunnelBytes; skipped += 2) {
    const std::uint32_t offset = outer.offset + skipped;
    alignas(8) std::array<std::byte, 10> ip;
    if (!load(packet, offset, ip)) break;
    const unsigned version = octets::read8(ip, 0) >> 4U;
    const std::uint32_t rest = packet.len - offset;
    if (version == 4 && octets::read16(ip, 2) == rest)
      return {offset + static_cast<std::uint32_t>(octets::ipv4_header_bytes(ip)), octets::read8(ip, 9)};
    if (version == 6 && octets::read16(ip, 4) + octets::kIpv6HeaderBytes == rest)
      return {offset + std::uint32_t{octets::kIpv6HeaderBytes}, octets::read8(ip, 6)};
  }
  return outer;
}

// The offset of the payload. Only TCP and UDP are offloaded.
[[nodiscard]] inline std::uint32_t end_of_headers(Packet& packet, NextHeader next) {
  next = skip_ipv6_options(packet, next);
  if (next.protocol != octets::kTcp) next = skip_tunnel(packet, next);
  std::uint8_t tcp_words = 0;
  if (next.protocol != octets::kTcp || !load(packet, next.offset + 12, tcp_words))
    return next.offset + octets::kUdpHeaderBytes;
  return next.offset + (tcp_words >> 4U) * 4;
}

}  // namespace tidegate::attach
