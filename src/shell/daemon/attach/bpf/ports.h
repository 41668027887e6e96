#pragma once

#include "daemon/attach/bpf/notes.h"

// With br_netfilter, the firewall's first hook runs between a port and its attached bridge. So the port gives
// the router's frames a note, which shows what that has done to them. One that has waited at the entry comes
// in at its port again, as the firewall may ask for that.
namespace tidegate::attach {

// Stands for the note once the daemon has gone. An older release may follow it, which would leave the port's
// program where it is, and drop its notes. As a delivery time, this is long past.
inline constexpr std::uint64_t kPortsMark = 1;

// Any fragment's note may become that of the whole datagram, but only the first has the port. 0 until that
// has come.
extern "C" [[gnu::noinline]] unsigned port_of_fragment(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const bool is_ipv4 = frame.header.destination.family == Family::kIpv4;
  const std::uint32_t end = frame.ip_offset + frame.ip_header_bytes;
  std::uint64_t fields = 0;  // The start of IPv4's header, or IPv6's fragment header.
  std::ignore = load(*packet, is_ipv4 ? frame.ip_offset : end, fields);
  fields = be64toh(fields);
  const std::uint64_t hash =
      scramble(hash_of(frame.header.source) ^ (fields & (is_ipv4 ? 0xffff'0000U : 0xffff'ffffU)));
  const auto datagram = static_cast<std::uint32_t>(hash);
  Published<FirstFragment>& first = wrapped_at(shared().first_fragments, hash >> 32U);
  std::uint16_t port = 0;
  if ((fields >> (is_ipv4 ? 0U : 35U) & 0x1fffU) == 0 &&
      load(*packet, end + (is_ipv4 ? 0 : sizeof fields) + 2, port))
    first.set({datagram, port});
  const FirstFragment known = first.get();
  return known.datagram == datagram ? known.port : 0;
}

// A hash of all that NAT may change there.
[[nodiscard]] inline std::uint32_t target_of(Packet& packet, Frame& frame) {
  std::uint16_t port = 0;
  if (frame.protocol == kFragment) {
    port = port_of_fragment(&packet, reinterpret_cast<FrameWords*>(&frame));
  } else {
    std::ignore = load(packet, frame.ip_offset + frame.ip_header_bytes + 2, port);
  }
  return hash_of(frame.header.destination) >> 48U << 16U | port;
}

[[nodiscard]] inline bool needs_ports_note(Packet& packet, std::uint32_t bridge) {
  const Role* const receiver = find_role(Role::kByAddress + link_address(packet, LinkEnd::kReceiver));
  if (receiver == nullptr || !has_trait(packet.ifindex, kPort) || Note::on(packet).exists()) return false;
  return has_trait(bridge, kAttached) ? has_trait(bridge, kFiltersFirst) : receiver->is_attached;
}

// No cap has been paid yet, so the note's Tab has room for what the frame is like at the port.
inline void put_ports_note(Packet& packet, CoreMemory& core, Frame& frame) {
  if (shared().has_closed_bills.get() || has_daemon_gone()) {
    std::ignore = try_set_delivery_time(packet, kPortsMark);
    return;
  }
  frame.tab.path = target_of(packet, frame);
  frame.tab.is_segment = frame.protocol == kFragment;
  frame.tab.tunnel = packet.vlan_present != 0 ? packet.vlan_tci : 0;
  std::ignore = Note::write(packet, core, frame, Passage::kAtPort).try_put_on(packet);
}

// At the bridge's entry. A packet that has been translated must not wait there: a TAP would part it from its
// tracked connection, and NAT would take it for a new one. So it counts as of another flow than those that
// do. Nor should IPv6 that has been put together, which would then be too big to forward. Returns the
// Passage::Kind of one that is back from the daemon, or 0.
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
  if (passage->kind != Passage::kAtPort && !passage->is_back_at_port()) return 0;
  note.set_need(Need::kNone);
  Note::remove_from(*packet);
  frame.tab.payers = passage->tab.payers;
  if (passage->is_back_at_port()) return passage->kind;
  frame.tab.is_translated = frame.goes_by_group = passage->tab.path != target_of(*packet, frame);
  if (frame.tab.is_translated) frame.tab.entry_flow = ~frame.flow(Direction::kEgress);
  frame.is_put_together = passage->tab.is_segment && frame.protocol != kFragment &&
                          frame.header.destination.family == Family::kIpv6;
  frame.port = passage->device;
  frame.port_vlan = packet->vlan_present == 0 ? passage->tab.tunnel : 0;
  return 0;
}

// Whether NAT has taken a frame for an attached macvlan, and given it to the bridge below.
[[nodiscard]] inline bool has_missed_macvlan(Packet& packet, const Role& bridge) {
  if (link_address(packet, LinkEnd::kReceiver) != bridge.link_address) return false;
  const Note note = Note::on(packet);
  const Passage* const passage = note.exists() ? note.passage() : nullptr;
  return note.bits() == kPortsMark || (passage != nullptr && passage->kind == Passage::kAtPort);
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
