#pragma once

#include "daemon/attach/bpf/frame.h"

// An IPsec policy or an SRv6 route wraps a packet without a device. These find its inner length at its first
// exit, by comparing it with the Passage of its entry. NAT also gives it the machine's source address.
namespace tidegate::attach {

inline constexpr unsigned kEsp = 50;

// A packet shows it by having grown. IPsec's lengths are not yet known in one that is offloaded.
inline void follow_growth(Frame& frame, Passage& passage) {
  const bool is_offloaded = frame.segments > 1;
  const std::uint32_t length = is_offloaded ? frame.segment_bytes : frame.header.length;
  if ((length <= passage.segment_bytes && passage.wrapping_bytes == 0) ||
      (is_offloaded && (frame.protocol == kEsp || frame.protocol == octets::kUdp)) ||
      !is_own(frame.header.source))
    return;
  if (passage.wrapping_bytes == 0) passage.wrapping_bytes = length - passage.segment_bytes;
  frame.tab.source_bytes = passage.segment_bytes;
  frame.tab.make_segment(frame.header.length, frame.segments * passage.wrapping_bytes);
  frame.tab.is_segment = !is_offloaded;
  frame.segment_bytes = is_offloaded ? passage.segment_bytes : 0;
}

// A fragment shows it by a new header: that has not just lost a hop, and is ESP's or for another address. The
// first stands for the whole. Those that have yet to pay are judged alone, and so must be billed alone.
inline void follow_wrapped_fragment(Packet& packet, Frame& frame, const Passage& passage) {
  if (passage.kind != Passage::kPaid || frame.hop_limit + 1 == passage.hop_limit ||
      !is_own(frame.header.source))
    return;
  const bool is_ipv4 = frame.header.destination.family == Family::kIpv4;
  const std::uint32_t at = frame.ip_offset + (is_ipv4 ? 6 : octets::kIpv6HeaderBytes);
  std::uint32_t fields = 0;  // The offset and the protocol, in that family's order.
  if (!load(packet, at, fields)) return;
  fields = be32toh(fields);
  const unsigned protocol = is_ipv4 ? fields & 0xffU : fields >> 24U;
  if (protocol != kEsp && passage.tab.entry_flow == flow_between(passage.source, frame.header.destination))
    return;
  frame.tab.source_bytes = passage.segment_bytes;
  frame.tab.is_segment = (fields & (is_ipv4 ? 0x1fff'0000U : 0xfff8U)) == 0;
}

}  // namespace tidegate::attach
