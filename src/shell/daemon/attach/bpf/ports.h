#pragma once

#include "daemon/attach/bpf/notes.h"

// With br_netfilter, the firewall's first hook runs between a port and its attached bridge. So the port gives
// the router's frames a note, which shows what that has done to them.
namespace tidegate::attach {

// Stands for the note once the daemon has gone. An older release may follow it, which would leave the port's
// program where it is, and drop its notes. As a delivery time, this is long past.
inline constexpr std::uint64_t kPortsMark = 1;

// A hash of all that NAT may change there. Putting fragments together changes it too.
[[nodiscard]] inline std::uint32_t target_of(Packet& packet, const Frame& frame) {
  std::uint16_t port = 0;
  if (frame.protocol == octets::kTcp || frame.protocol == octets::kUdp)
    std::ignore = load(packet, frame.ip_offset + frame.ip_header_bytes + 2, port);
  return hash_of(frame.header.destination) >> 48U << 16U | port;
}

inline void put_ports_note(Packet& packet, CoreMemory& core, Frame& frame) {
  if (shared().has_closed_bills.get() || has_daemon_gone()) {
    std::ignore = try_set_delivery_time(packet, kPortsMark);
    return;
  }
  frame.tab.path = target_of(packet, frame);
  std::ignore = Note::write(packet, core, frame, Passage::kAtPort).try_put_on(packet);
}

// At the bridge's entry. A packet that has been translated must not wait there: a TAP would part it from its
// tracked connection, and NAT would take it for a new one. Nor must IPv6 that has been put together, which
// would then be too big to forward. The verifier wants a result.
extern "C" [[gnu::noinline]] int take_ports_note(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  const Note note = Note::on(*packet);
  const Passage* const passage = note.passage();
  if (passage == nullptr) {
    // A flood may have pushed it out while the packet was in a port's queue.
    if (!note.is_release() && has_trait(packet->ifindex, kFiltersFirst)) Note::remove_from(*packet);
    return 0;
  }
  if (passage->kind != Passage::kAtPort) return 0;
  const std::uint32_t before = passage->tab.path;
  const bool was_ipv4_fragment =
      frame.header.destination.family == Family::kIpv4 && static_cast<std::uint16_t>(before) == 0;
  frame.is_changed_by_firewall = (before ^ target_of(*packet, frame)) >> (was_ipv4_fragment ? 16U : 0U) != 0;
  note.set_need(Need::kNone);
  Note::remove_from(*packet);
  return 0;
}

// For a frame with kPortsMark that goes out of a port. With a note, read_port_passage() tells.
extern "C" [[gnu::noinline]] int is_turned_back(__sk_buff* packet) {
  const std::uint32_t bridge = role_of(packet->ifindex).attached_bridge;
  return bridge != 0 && bridge == role_of(packet->ingress_ifindex).attached_bridge &&
         !is_own(*packet, LinkEnd::kReceiver) && !shared().bulletin.is_open(Clock::read().now);
}

// Has the bridge send the frame after all, as if it had been routed.
[[nodiscard]] inline int send_by_bridge(Packet& packet, CoreMemory& core, Frame& frame) {
  const std::uint32_t bridge = role_of(packet.ifindex).attached_bridge;
  const std::uint64_t sender = role_of(bridge).link_address;
  if (call<BPF_FUNC_skb_store_bytes>(&packet, ETH_ALEN, &sender, ETH_ALEN, 0UL) != 0 ||
      !Note::write(packet, core, frame, Passage::kUnpaid).put_on(packet))
    return kDrop;
  return call<BPF_FUNC_redirect>(bridge, 0UL);
}

}  // namespace tidegate::attach
