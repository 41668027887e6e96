#pragma once

#include "daemon/attach/bpf/link_headers.h"
#include "packet/octets.h"

// Finds the headers that each segment of an offloaded packet repeats. Kernels differ in whether and how they
// count those for an incoming packet.
namespace tidegate::attach {

// Between the outer IP header and the inner one.
inline constexpr unsigned kMostTunnelBytes = 96;

// A header that follows an IP header.
struct NextHeader {
  std::uint32_t offset;
  std::uint32_t protocol;
};

// Hop-by-hop options, a routing header or destination options.
[[nodiscard]] inline bool is_ipv6_option(unsigned protocol) {
  return protocol == 0 || protocol == 43 || protocol == 60;
}

// It stops at an option if there are more than RFC 8200 allows.
[[nodiscard]] inline NextHeader skip_ipv6_options(Packet& packet, NextHeader next) {
  constexpr unsigned kMostOptionHeaders = 4;
  for (unsigned i = 0; i < kMostOptionHeaders && is_ipv6_option(next.protocol); ++i) {
    std::array<std::uint8_t, 2> start{};
    if (!load(packet, next.offset, start)) break;
    next = {next.offset + (start[1] + 1U) * 8, start[0]};
  }
  return next;
}

// The offset of the payload. Only TCP and UDP are offloaded.
[[nodiscard]] inline std::uint32_t end_of_headers(Packet& packet, NextHeader next) {
  std::uint8_t tcp_words = 0;
  if (next.protocol != octets::kTcp || !load(packet, next.offset + 12, tcp_words))
    return next.offset + octets::kUdpHeaderBytes;
  return next.offset + (tcp_words >> 4U) * 4;
}

// How many segments the packet makes if its payload starts there.
[[nodiscard]] inline std::uint32_t segments_from(const Packet& packet, std::uint32_t payload) {
  return payload < packet.len ? (packet.len - payload - 1) / packet.gso_size + 1 : 1;
}

// Tunnels have many formats and no fixed ports. But in an offloaded packet they all have an inner IP header
// whose length reaches exactly to the packet's end. Returns the offset of the payload if such a header is at
// `offset`, or 0.
extern "C" [[gnu::noinline]] unsigned inner_payload(__sk_buff* packet, unsigned offset) {
  alignas(8) std::array<std::byte, 10> ip;
  if (!load(*packet, offset, ip)) return 0;
  const unsigned version = octets::read8(ip, 0) >> 4U;
  const std::uint32_t rest = packet->len - offset;
  NextHeader next{};
  if (version == 4 && octets::read16(ip, 2) == rest) {
    next = {offset + static_cast<std::uint32_t>(octets::ipv4_header_bytes(ip)), octets::read8(ip, 9)};
  } else if (version == 6 && octets::read16(ip, 4) + octets::kIpv6HeaderBytes == rest) {
    next =
        skip_ipv6_options(*packet, {offset + std::uint32_t{octets::kIpv6HeaderBytes}, octets::read8(ip, 6)});
  } else {
    return 0;
  }
  const std::uint32_t payload = end_of_headers(*packet, next);
  const bool agrees = packet->gso_segs == 0 || packet->gso_segs == segments_from(*packet, payload);
  return (next.protocol == octets::kTcp || next.protocol == octets::kUdp) && agrees ? payload : 0;
}

// The same for the reading that repeats the most bytes, as a sender can put a false header before its true
// one or after it. `payload` is that of the best so far.
extern "C" [[gnu::noinline]] unsigned dearer_payload(__sk_buff* packet, unsigned payload, unsigned offset,
                                                     unsigned ip_offset) {
  const std::uint32_t other = inner_payload(packet, offset);
  if (other == 0) return payload;
  const auto repeated = [&](std::uint32_t start) {
    return std::uint64_t{segments_from(*packet, start) - 1} * (start - ip_offset);
  };
  return repeated(other) > repeated(payload) ? other : payload;
}

// The offset of the payload, inside any tunnels.
[[nodiscard]] inline std::uint32_t find_payload(Packet& packet, std::uint32_t ip_offset, NextHeader next) {
  std::uint32_t payload = end_of_headers(packet, next);
  if (next.protocol == octets::kTcp) return payload;
  for (unsigned skipped = 0; skipped <= kMostTunnelBytes; skipped += 2)
    payload = dearer_payload(&packet, payload, next.offset + skipped, ip_offset);
  return payload;
}

}  // namespace tidegate::attach
