#pragma once

#include <linux/if_ether.h>

#include "daemon/attach/bpf/kernel.h"

// Finds the IP header behind VLAN tags, a PPPoE session's header and MPLS labels.
namespace tidegate::attach {

[[nodiscard]] inline bool load(Packet& packet, std::uint32_t offset, auto& into) {
  return call<BPF_FUNC_skb_load_bytes>(&packet, offset, &into, sizeof into) == 0;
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

 private:
  static constexpr unsigned kMostTags = 2;  // Beside one that the kernel has taken out.
  static constexpr unsigned kMostLabels = 16;

  [[nodiscard]] bool skip_tags() {
    for (unsigned tags = 0; type_ == ETH_P_8021Q || type_ == ETH_P_8021AD; ++tags) {
      std::uint16_t next = 0;
      if (tags == kMostTags || !load(packet_, offset_ + 2, next)) return false;
      offset_ += 4;
      type_ = be16toh(next);
    }
    return true;
  }

  // PPP may leave out the first byte of its protocol number if that is 0. Only the last byte is odd.
  [[nodiscard]] bool skip_pppoe() {
    constexpr unsigned kSessionHeaderBytes = 6;
    if (type_ != ETH_P_PPP_SES) return true;
    std::array<std::uint8_t, 2> number{};
    if (!load(packet_, offset_ + kSessionHeaderBytes, number)) return false;
    const bool is_short = number[0] % 2 != 0;
    offset_ += kSessionHeaderBytes + (is_short ? 1 : 2);
    type_ = type_of_ppp(is_short ? number[0] : number[0] << 8U | number[1]);
    return true;
  }

  [[nodiscard]] static std::uint16_t type_of_ppp(unsigned protocol) {
    if (protocol == 0x21) return ETH_P_IP;
    if (protocol == 0x57) return ETH_P_IPV6;
    return protocol == 0x281 || protocol == 0x283 ? ETH_P_MPLS_UC : 0;
  }

  // Labels do not name what they carry. Like a router, this goes by the version at the start of an IP header.
  [[nodiscard]] bool skip_labels() {
    if (type_ != ETH_P_MPLS_UC && type_ != ETH_P_MPLS_MC) return true;
    for (unsigned labels = 0; labels < kMostLabels; ++labels) {
      std::array<std::uint8_t, 5> bytes{};  // A label, and the first byte after it.
      if (!load(packet_, offset_, bytes)) return false;
      offset_ += 4;
      if (const bool is_last = (bytes[2] & 1U) != 0; !is_last) continue;
      const unsigned version = bytes[4] >> 4U;
      type_ = version == 4 ? ETH_P_IP : version == 6 ? ETH_P_IPV6 : 0;
      return true;
    }
    return false;
  }

  Packet& packet_;
  std::uint32_t offset_;
  std::uint16_t type_;
};

}  // namespace tidegate::attach
