#pragma once

#include <linux/if_ether.h>

#include "daemon/attach/bpf/kernel.h"
#include "packet/octets.h"

// Finds the IP header behind VLAN tags, a PPPoE session's header, MPLS labels and a pseudowire's frame.
namespace tidegate::attach {

[[nodiscard]] inline bool load(Packet& packet, std::uint32_t offset, auto& into) {
  return call<BPF_FUNC_skb_load_bytes>(&packet, offset, &into, sizeof into) == 0;
}

[[nodiscard]] inline std::uint16_t type_by_version(std::uint8_t first_byte) {
  return first_byte >> 4U == 4 ? ETH_P_IP : first_byte >> 4U == 6 ? ETH_P_IPV6 : 0;
}

inline constexpr unsigned kMostTags = 2;  // Beside one that the kernel has taken out.

[[nodiscard]] inline bool is_tag(std::uint16_t type) { return type == ETH_P_8021Q || type == ETH_P_8021AD; }

inline constexpr std::uint8_t kPppoeVersion = 0x11;  // The first byte of its header.

// What a PPPoE session's frame carries, and how far behind the start of the session's header.
struct PppPayload {
  std::uint16_t type = 0;    // As an EtherType, or 0.
  std::uint16_t offset = 0;  // 0 if the frame is cut short, or hides the addresses of its IP.
};

// PPP may leave out the first byte of its protocol number if that is 0. Only the last byte is odd.
[[nodiscard]] inline PppPayload find_ppp_payload(Packet& packet, std::uint32_t start) {
  constexpr unsigned kSessionHeaderBytes = 6;
  std::array<std::uint8_t, 2> number{};
  if (!load(packet, start + kSessionHeaderBytes, number)) return {};
  const bool is_short = number[0] % 2 != 0;
  const unsigned protocol = is_short ? number[0] : number[0] << 8U | number[1];
  const std::uint16_t offset = kSessionHeaderBytes + (is_short ? 1 : 2);
  if (protocol == 0x21) return {ETH_P_IP, offset};
  if (protocol == 0x57) return {ETH_P_IPV6, offset};
  if (protocol == 0x281 || protocol == 0x283) return {ETH_P_MPLS_UC, offset};
  // PPP has compressed, encrypted, split or bridged it. Numbers from 0x4000 on carry no traffic.
  constexpr unsigned kFirstOfControl = 0x4000;
  return {0, protocol < kFirstOfControl ? std::uint16_t{0} : offset};
}

inline constexpr unsigned kTooDeep = UINT16_MAX;

// If an Ethernet frame with IP seems to start at that offset, returns that of its IP header. Otherwise 0, or
// kTooDeep if it may have some that cannot be found.
extern "C" [[gnu::noinline]] unsigned ip_in_frame_at(__sk_buff* packet, unsigned offset) {
  offset += ETH_HLEN;
  for (unsigned tags = 0; tags <= kMostTags; ++tags, offset += 4) {
    std::array<std::uint8_t, 3> bytes{};  // An EtherType, and the first byte after it.
    if (!load(*packet, offset - 2, bytes)) return 0;
    std::uint16_t type = bytes[0] << 8U | bytes[1];
    if (is_tag(type)) continue;
    if (type == ETH_P_PPP_SES) {
      const PppPayload payload = find_ppp_payload(*packet, offset);
      if (payload.offset == 0) return bytes[2] == kPppoeVersion ? kTooDeep : 0;
      type = payload.type;
      offset += payload.offset;
      if (!load(*packet, offset - 2, bytes)) return 0;
    }
    const std::uint32_t end =
        offset + (type == ETH_P_IP ? octets::kIpv4HeaderBytes : octets::kIpv6HeaderBytes);
    return type != 0 && type == type_by_version(bytes[2]) && end <= packet->len ? offset : 0;
  }
  return kTooDeep;
}

// Whether the IP header at that offset states a length that the frame can hold.
extern "C" [[gnu::noinline]] int has_sound_length(__sk_buff* packet, unsigned offset) {
  alignas(8) std::array<std::byte, 6> ip;
  if (!load(*packet, offset, ip)) return 0;
  const bool is_ipv4 = octets::read8(ip, 0) >> 4U == 4;
  const std::uint32_t length =
      is_ipv4 ? octets::read16(ip, 2) : octets::read16(ip, 4) + octets::kIpv6HeaderBytes;
  return length >= octets::kIpv4HeaderBytes && offset + length <= packet->len;
}

// Each skip_ function moves on past its kind of header, if that comes next. It returns false if the header is
// cut short or too deep to follow. Such a frame must be dropped, as the machine might still forward it.
class LinkHeaders {
 public:
  LinkHeaders(Packet& packet, std::uint32_t offset)
      : packet_(packet), offset_(offset), type_(be16toh(packet.protocol)) {}

  [[nodiscard]] bool skip_all() { return skip_tags() && skip_pppoe() && skip_labels(); }

  // Where the next header starts, and its EtherType, or 0 if it has none.
  [[nodiscard]] std::uint32_t offset() const { return offset_; }
  [[nodiscard]] std::uint16_t type() const { return type_; }

  [[nodiscard]] bool has_pppoe() const { return has_pppoe_; }

 private:
  static constexpr unsigned kMostLabels = 16;

  [[nodiscard]] bool skip_tags() {
    for (unsigned tags = 0; is_tag(type_); ++tags) {
      std::uint16_t next = 0;
      if (tags == kMostTags || !load(packet_, offset_ + 2, next)) return false;
      offset_ += 4;
      type_ = be16toh(next);
    }
    return true;
  }

  [[nodiscard]] bool skip_pppoe() {
    if (type_ != ETH_P_PPP_SES) return true;
    has_pppoe_ = true;
    const PppPayload payload = find_ppp_payload(packet_, offset_);
    offset_ += payload.offset;
    type_ = payload.type;
    return payload.offset != 0;
  }

  // Labels do not name what they carry. Like a router, this goes by the version at the start of an IP header.
  [[nodiscard]] bool skip_labels() {
    if (type_ != ETH_P_MPLS_UC && type_ != ETH_P_MPLS_MC) return true;
    for (unsigned labels = 0; labels < kMostLabels; ++labels) {
      std::array<std::uint8_t, 5> bytes{};  // A label, and the first byte after it.
      if (!load(packet_, offset_, bytes)) return false;
      offset_ += 4;
      if (const bool is_last = (bytes[2] & 1U) != 0; !is_last) continue;
      type_ = type_by_version(bytes[4]);
      return skip_pseudowire(bytes[4]);
    }
    return false;
  }

  // They may also carry an Ethernet frame, with or without a control word before it (RFC 4448). Its first
  // address can look like the start of IP. If both readings are sound, nothing tells which end is to pay.
  [[nodiscard]] bool skip_pseudowire(std::uint8_t first) {
    constexpr unsigned kControlWordBytes = 4;
    std::uint32_t ip = first >> 4U == 0 ? ip_in_frame_at(&packet_, offset_ + kControlWordBytes) : 0;
    if (ip == 0) ip = ip_in_frame_at(&packet_, offset_);
    if (ip == 0) return true;
    if (type_ != 0 && has_sound_length(&packet_, offset_) != 0)
      return ip != kTooDeep && has_sound_length(&packet_, ip) == 0;
    if (ip == kTooDeep || !load(packet_, ip, first)) return false;
    offset_ = ip;
    type_ = type_by_version(first);
    return true;
  }

  Packet& packet_;
  std::uint32_t offset_;
  std::uint16_t type_;
  bool has_pppoe_ = false;
};

}  // namespace tidegate::attach
