#pragma once

#include <linux/if_ether.h>

#include "daemon/attach/bpf/kernel.h"

// Gives a frame a delivery time. The kernel allows that only if the frame's type is IPv4 or IPv6.
namespace tidegate::attach {

// Linux hides that of an incoming packet from a program that never asks for its type.
[[nodiscard]] inline std::uint64_t delivery_time(const Packet& packet) {
  asm volatile("" : : "r"(packet.tstamp_type));
  return packet.tstamp;
}

[[nodiscard]] inline bool try_set_delivery_time(Packet& packet, std::uint64_t time) {
  return call<BPF_FUNC_skb_set_tstamp>(&packet, time, unsigned{BPF_SKB_TSTAMP_DELIVERY_MONO}) == 0;
}

[[nodiscard]] inline bool push_tag(Packet& packet, unsigned tag = 0) {
  return call<BPF_FUNC_skb_vlan_push>(&packet, unsigned{htobe16(ETH_P_8021Q)}, tag) == 0;
}

[[nodiscard]] inline bool pop_tag(Packet& packet) { return call<BPF_FUNC_skb_vlan_pop>(&packet) == 0; }

// Requires a frame with a VLAN tag. The kernel reads the type anew when one of two tags is taken off.
[[nodiscard]] inline bool change_type(Packet& packet, std::uint16_t type) {
  return call<BPF_FUNC_skb_store_bytes>(&packet, 2 * ETH_ALEN, &type, sizeof type, 0UL) == 0 &&
         push_tag(packet) && pop_tag(packet);
}

// A VLAN device with `reorder_hdr off` puts its tag back into a frame that comes in, but leaves the type that
// the kernel goes by. So that must read it anew, as above. It fails only for lack of memory.
extern "C" [[gnu::noinline]] int remove_stray_tag(__sk_buff* packet) {
  return push_tag(*packet) && push_tag(*packet) && pop_tag(*packet) && pop_tag(*packet) && pop_tag(*packet);
}

// For a frame with a second VLAN tag, PPPoE or MPLS, which is given the type of IPv4 for a moment.
// It fails only for lack of memory, and the frame is then spoilt.
extern "C" [[gnu::noinline]] int set_wrapped_delivery_time(__sk_buff* packet, unsigned long time) {
  const std::uint16_t type = packet->protocol;
  const bool has_tag = packet->vlan_present != 0;
  return (has_tag || push_tag(*packet)) && change_type(*packet, htobe16(ETH_P_IP)) &&
         try_set_delivery_time(*packet, time) && change_type(*packet, type) && (has_tag || pop_tag(*packet));
}

}  // namespace tidegate::attach
