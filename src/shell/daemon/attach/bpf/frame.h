#pragma once

#include "daemon/attach/bpf/delivery_time.h"
#include "daemon/attach/bpf/segment_headers.h"
#include "packet/octets.h"

// Reads and marks the Ethernet frames that pass a device.
namespace tidegate::attach {

// IPv6's number for a fragment header.
inline constexpr std::uint32_t kFragment = 44;

inline constexpr std::size_t kTimeToLiveOffset = 8;
inline constexpr std::size_t kHopLimitOffset = 7;

inline constexpr unsigned kForHost = 0;       // PACKET_HOST
inline constexpr unsigned kForOtherHost = 3;  // PACKET_OTHERHOST

// The end of a packet that pays as it comes in at a port. The other end pays as it goes out there.
[[nodiscard]] inline Direction incoming_end() {
  return shared().has_uplinks ? Direction::kIngress : Direction::kEgress;
}

[[nodiscard]] inline std::uint64_t hash_of(const Address& source) {
  return scramble(scramble(source.high) ^ source.low);
}

struct Frame {
  PacketHeader header;                 // Its length is the charge for all segments.
  std::uint32_t ip_offset = ETH_HLEN;  // 0 at a device without Ethernet headers.
  std::uint32_t segments = 1;
  std::uint32_t ip_header_bytes = 0;
  std::uint32_t protocol = 0;  // That follows the IP header. kFragment for a fragment of IPv4 too.
  Payers paid;
  std::uint32_t flood = 0;             // As in a TapRecord.
  std::uint8_t link_bytes = ETH_HLEN;  // Of its device's own header.
  std::uint8_t hop_limit = 0;
  bool is_in_pppoe = false;
  bool is_in_driver = false;
  bool follows_copy = false;     // Which has gone to the daemon.
  bool is_wrapped = false;       // By a tunnel of this machine...
  bool wraps_tcp = false;        // ...around a TCP segment.
  bool is_billed_above = false;  // By a port that this device lies below.

  [[nodiscard]] const Address& member(Direction direction) const {
    return direction == Direction::kEgress ? header.source : header.destination;
  }
  [[nodiscard]] Address& member(Direction direction) {
    return direction == Direction::kEgress ? header.source : header.destination;
  }

  [[nodiscard]] bool carries_tcp() const { return header.is_tcp() || wraps_tcp; }

  // It covers no ports, so that fragments stay in order too. Other traffic does not follow TCP to its queue.
  [[nodiscard]] FlowHash flow(Direction direction) const {
    const std::uint64_t from = scramble(header.source.high ^ header.source.low);
    return (scramble(from ^ header.destination.high ^ header.destination.low) >> 48U) +
           static_cast<unsigned>(direction) + (carries_tcp() ? 2 : 0);
  }
};

// A Frame as an exported function takes it: see policing.h.
extern "C" {
struct FrameWords {
  unsigned long words[sizeof(Frame) / sizeof(long)];
};
}

enum class Content { kIp, kOther, kMalformed };

// For a packet whose stated length is all that counts.
inline constexpr std::uint32_t kAnyLength = UINT32_MAX;

// A bridge passes on what follows the stated length, so only Ethernet's padding and checksum are free. BIG
// TCP and jumbograms state none.
inline void set_length(Frame& frame, std::uint32_t present, std::uint32_t field, std::uint32_t left_out) {
  const std::uint32_t padded = std::max<std::uint32_t>(field + left_out, ETH_ZLEN - ETH_HLEN) + ETH_FCS_LEN;
  const bool is_stated = field != 0 && (present <= padded || present == kAnyLength);
  frame.header.length = is_stated ? std::min(field + left_out, present) : present;
}

// As tcp_flow_of(), which a Frame needs no ports from.
inline void look_for_tcp(const auto& load, unsigned protocol, bool may_be_quic, unsigned offset,
                         Frame& frame) {
  alignas(4) std::array<std::byte, 4> ports;
  const bool is_quic =
      protocol == octets::kUdp && may_be_quic && load(offset, ports) && octets::is_quic(ports);
  frame.header.tcp_flow = protocol == octets::kTcp || is_quic ? kSomeTcpFlow : kNotTcp;
}

// `load` fills in an array from an offset in the IP packet, of which `present` bytes are there.
[[nodiscard]] inline bool parse_ipv4(const auto& load, std::uint32_t present, Frame& frame) {
  alignas(8) std::array<std::byte, octets::kIpv4HeaderBytes> ip;
  if (!load(0, ip)) return false;
  frame.header.source = load_address(Family::kIpv4, &ip[12]);
  frame.header.destination = load_address(Family::kIpv4, &ip[16]);
  frame.header.markable = (octets::read8(ip, 1) & 0x03U) != 0;
  frame.hop_limit = octets::read8(ip, 8);
  frame.ip_header_bytes = octets::ipv4_header_bytes(ip);
  frame.protocol = (octets::read16(ip, 6) & 0x3fffU) != 0 ? kFragment : octets::read8(ip, 9);
  look_for_tcp(load, octets::read8(ip, 9), !octets::may_be_cut(ip) && frame.ip_header_bytes == ip.size(),
               ip.size(), frame);
  set_length(frame, present, octets::read16(ip, 2), 0);
  return frame.header.length >= ip.size();
}

[[nodiscard]] inline bool parse_ipv6(const auto& load, std::uint32_t present, Frame& frame) {
  alignas(8) std::array<std::byte, octets::kIpv6HeaderBytes> ip;
  if (!load(0, ip)) return false;
  frame.header.source = load_address(Family::kIpv6, &ip[8]);
  frame.header.destination = load_address(Family::kIpv6, &ip[24]);
  frame.header.markable = (octets::read8(ip, 1) & 0x30U) != 0;
  frame.hop_limit = octets::read8(ip, 7);
  frame.ip_header_bytes = ip.size();
  frame.protocol = octets::read8(ip, 6);
  look_for_tcp(load, frame.protocol, /*may_be_quic=*/true, ip.size(), frame);
  set_length(frame, present, octets::read16(ip, 4), ip.size());
  return true;
}

// ---- Most frames are *plain*: an IP header follows the Ethernet header, and both can be read in place. That
// needs none of the kernel's helpers, each of which costs as much as all the parsing.

[[nodiscard]] inline std::byte* start_of(const auto& context) {
  return reinterpret_cast<std::byte*>(std::uintptr_t{context.data});
}

[[nodiscard]] inline bool has_bytes(const auto& context, const std::byte* from, std::uint64_t count) {
  // The verifier knows this very comparison, so the compiler must not turn it into another.
  const std::byte* end = from + count;
  asm volatile("" : "+r"(end));
  return end <= reinterpret_cast<const std::byte*>(std::uintptr_t{context.data_end});
}

[[nodiscard]] inline bool has_plain_headers(const auto& context, const std::byte* ethernet) {
  return has_bytes(context, ethernet, ETH_HLEN + octets::kIpv6HeaderBytes + 4);
}

// See remove_stray_tag().
[[nodiscard]] inline bool has_stray_tag(const Packet& packet) {
  const std::byte* const ethernet = start_of(packet);
  return has_bytes(packet, ethernet, ETH_HLEN) &&
         is_tag(be16toh(reinterpret_cast<const ethhdr*>(ethernet)->h_proto)) &&
         !is_tag(be16toh(packet.protocol)) && packet.vlan_present == 0;
}

// Requires has_plain_headers(). Returns false if it is not IP, or malformed.
[[nodiscard]] inline bool parse_plain(const std::byte* ethernet, std::uint16_t type, std::uint32_t present,
                                      Frame& frame) {
  const auto load = [words = reinterpret_cast<const std::uint32_t*>(ethernet + ETH_HLEN)](unsigned offset,
                                                                                          auto& into) {
#pragma unroll
    for (unsigned i = 0; i < sizeof into / 4; ++i)
      reinterpret_cast<std::uint32_t*>(&into)[i] = words[offset / 4 + i];
    return true;
  };
  if (type == ETH_P_IP) return parse_ipv4(load, present, frame);
  return type == ETH_P_IPV6 && parse_ipv6(load, present, frame);
}

[[nodiscard]] inline bool try_parse_plain(const Packet& packet, Frame& frame) {
  const std::byte* const ethernet = start_of(packet);
  return frame.ip_offset == ETH_HLEN && packet.gso_size == 0 && has_plain_headers(packet, ethernet) &&
         parse_plain(ethernet, be16toh(packet.protocol), packet.len - ETH_HLEN, frame);
}

// ---- Any frame

// Whether the kernel counts the packet as so many pieces, each of which begins with so many of its bytes.
[[nodiscard]] inline bool is_counted_as(const Packet& packet, std::uint32_t pieces, std::uint32_t repeated) {
  return packet.wire_len == packet.len + (pieces - 1) * repeated;
}

// A guest may leave one UDP datagram to be cut into IP fragments. Only the kernel's own count at an outgoing
// hook shows that kind of offload, as it then repeats no UDP header.
[[nodiscard]] inline bool try_charge_fragments(const Packet& packet, Frame& frame, std::uint32_t udp_offset) {
  constexpr std::uint32_t kFragmentHeaderBytes = 8;
  const std::uint32_t fragments = segments_from(packet, udp_offset);
  if (fragments == 1 || !is_counted_as(packet, fragments, udp_offset)) return false;
  const std::uint32_t added = frame.header.source.family == Family::kIpv6 ? kFragmentHeaderBytes : 0;
  const std::uint32_t repeated = udp_offset - frame.ip_offset + added;
  frame.segments = fragments;
  frame.header.length += added + (fragments - 1) * repeated;
  return true;
}

// The kernel's own count is taken where it is higher, as for a tunnel with long options. Returns false if the
// headers are too many to follow.
[[nodiscard]] inline bool charge_segments(Packet& packet, Frame& frame) {
  const NextHeader next =
      skip_ipv6_options(packet, {frame.ip_offset + frame.ip_header_bytes, frame.protocol});
  if (is_ipv6_option(next.protocol)) return false;
  const std::uint32_t payload = find_payload(packet, frame.ip_offset, next);
  frame.segments = packet.gso_segs != 0 ? packet.gso_segs : segments_from(packet, payload);
  if (payload == next.offset + octets::kUdpHeaderBytes && !is_counted_as(packet, frame.segments, payload) &&
      try_charge_fragments(packet, frame, next.offset))
    return true;
  frame.header.length += (frame.segments - 1) * (payload - frame.ip_offset);
  const std::uint32_t link_bytes = frame.segments * frame.ip_offset;
  if (packet.wire_len > frame.header.length + link_bytes) frame.header.length = packet.wire_len - link_bytes;
  return true;
}

[[nodiscard]] inline Content parse(Packet& packet, Frame& frame) {
  LinkHeaders link(packet, frame.ip_offset);
  if (!link.skip_all()) return Content::kMalformed;
  if (link.type() != ETH_P_IP && link.type() != ETH_P_IPV6) return Content::kOther;
  frame.ip_offset = link.offset();
  frame.is_in_pppoe = link.has_pppoe();
  const auto load_ip = [&](unsigned offset, auto& into) {
    return load(packet, frame.ip_offset + offset, into);
  };
  const std::uint32_t present = packet.len - frame.ip_offset;
  if (!(link.type() == ETH_P_IP ? parse_ipv4(load_ip, present, frame) : parse_ipv6(load_ip, present, frame)))
    return Content::kMalformed;
  return packet.gso_size == 0 || charge_segments(packet, frame) ? Content::kIp : Content::kMalformed;
}

// "Congestion experienced", in the first two bytes of an IP header.
[[nodiscard]] inline std::uint16_t congestion_bits(bool is_ipv4) { return htobe16(is_ipv4 ? 0x03 : 0x30); }

// Sets that in a markable packet.
inline void mark_congestion(Packet& packet, const Frame& frame) {
  std::uint16_t before = 0;
  if (!load(packet, frame.ip_offset, before)) return;
  const bool is_ipv4 = frame.header.destination.family == Family::kIpv4;
  const std::uint16_t after = before | congestion_bits(is_ipv4);
  // In IPv4 the two changes cancel out in a sum that the network card has made of the packet.
  call<BPF_FUNC_skb_store_bytes>(&packet, frame.ip_offset, &after, sizeof after,
                                 is_ipv4 ? 0UL : BPF_F_RECOMPUTE_CSUM);
  if (is_ipv4) {
    call<BPF_FUNC_l3_csum_replace>(&packet, frame.ip_offset + octets::kIpv4ChecksumOffset,
                                   std::uint64_t{before}, std::uint64_t{after}, sizeof after);
  }
}

[[nodiscard]] inline bool stays_on_link(const Address& address) {
  return PacketHeader{.destination = address}.stays_on_link();
}

[[nodiscard]] inline bool is_multicast(const Address& address) {
  return address.family == Family::kIpv4 ? address.low >> 28U == 0xe : address.high >> 56U == 0xff;
}

// Only a bridge passes it on with this hop limit.
[[nodiscard]] inline bool is_neighbour_discovery(Packet& packet, const Frame& frame) {
  constexpr unsigned kIcmp = 58;
  std::uint8_t type = 0;
  return frame.protocol == kIcmp && frame.hop_limit == 255 &&
         frame.header.destination.family == Family::kIpv6 &&
         load(packet, frame.ip_offset + frame.ip_header_bytes, type) && type >= 133 && type <= 137;
}

[[nodiscard]] inline bool is_own(const Address& address) {
  if (stays_on_link(address)) return true;
  if (!shared().own_filter.may_hold(address)) return false;
  const TrieKey key(Prefix::single(address));
  return call<BPF_FUNC_map_lookup_elem, void*>(&own_addresses, &key) != nullptr;
}

// A forwarded packet has the machine's own address only from NAT or a tunnel. It may be from anybody, so it
// does not count as exempt. Nor does the far end of a tunnel.
[[nodiscard]] inline bool hides_peer(const Frame& frame, Direction direction) {
  return direction == Direction::kIngress ? is_own(frame.header.source) : frame.is_wrapped;
}

[[nodiscard]] inline FrameWords* words_of(Frame& frame) { return reinterpret_cast<FrameWords*>(&frame); }

}  // namespace tidegate::attach
