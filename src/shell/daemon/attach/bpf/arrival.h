#pragma once

#include "daemon/attach/bpf/policing.h"

// The first step at a device's outgoing hook: what is known of the packet that has come there?
namespace tidegate::attach {

enum class Standing : std::uint8_t {
  kOwn,   // The machine has sent it.
  kPaid,  // Its source has, or need not.
  kUnpaid,
  kWaiting,  // As in Passage::Kind.
  kLost,     // Its note names no Passage.
};

[[nodiscard]] inline bool is_unpaid(Standing standing) {
  return standing == Standing::kUnpaid || standing == Standing::kWaiting;
}

// What the machine sends has come in at no device. Nor have the fragments that it makes of a forwarded IPv6
// packet, after its firewall has put that together. But those belong to no socket. Their source address
// proves nothing, as Linux forwards IPv6 packets that claim to be from itself. A packet that a tunnel has
// wrapped looks the same, but has a note.
[[nodiscard]] inline bool is_sent_by_machine(const Packet& packet, const Frame& frame) {
  return packet.ingress_ifindex == 0 &&
         (packet.sk != nullptr || frame.header.destination.family == Family::kIpv4 ||
          !may_be_fragment(frame));
}

// A switch in user space hands the router other hosts' frames by way of a veth.
[[nodiscard]] inline bool is_injected(const Packet& packet, const Frame& frame) {
  constexpr unsigned kPacketSocket = 17;  // AF_PACKET
  const bpf_sock* const socket = packet.sk;
  return socket != nullptr && socket->family == kPacketSocket && has_trait(packet.ifindex, kReenters) &&
         !is_own(frame.header.source);
}

// A filter mirrors a packet before the router lowers its hop limit, and makes its own device the incoming
// one.
[[nodiscard]] inline bool is_mirrored(const Packet& packet, const Frame& frame, const Passage& passage) {
  return has_trait(packet.ifindex, kMonitor) &&
         (passage.tab.path == 0 ? frame.hop_limit == passage.hop_limit
                                : packet.ingress_ifindex == passage.device);
}

// A tunnel, or a queue near it, may have cut an offloaded packet. Each segment then has lengths of its own.
inline void follow_cut(Frame& frame, Passage& passage) {
  if (may_be_fragment(frame)) passage.segment_bytes = 0;
  frame.segment_bytes = frame.segments > 1 ? passage.segment_bytes : 0;
  if (passage.segment_bytes == 0 || frame.segments > 1) return;
  const std::uint32_t length = frame.header.length;
  if (passage.wrapping_bytes == 0 && length > passage.segment_bytes)
    passage.wrapping_bytes = length - passage.segment_bytes;
  if (passage.wrapping_bytes != 0) frame.tab.make_segment(length, passage.wrapping_bytes);
}

[[nodiscard]] inline Standing read_passage(Frame& frame, Passage& passage) {
  if (passage.kind == Passage::kOwn) return Standing::kOwn;
  frame.tab = passage.tab;
  frame.note = passage.note;
  if (frame.tab.is_wrapped()) follow_cut(frame, passage);
  const bool is_unpaid = passage.kind == Passage::kUnpaid || passage.kind == Passage::kWaiting;
  frame.header.source = passage.source;
  frame.has_waited = is_late(passage.tick);
  frame.is_late = frame.has_waited && passage.kind != Passage::kQueued;
  if (frame.tab.path == 0 && frame.tab.entry_flow != 0) {
    note_entrance(passage);
    note_seen(words_of(frame), passage.device, passage.kind == Passage::kWaiting);
  }
  if (is_unpaid) return passage.kind == Passage::kUnpaid ? Standing::kUnpaid : Standing::kWaiting;
  return Standing::kPaid;
}

[[nodiscard]] inline Standing read_notes(Packet& packet, Frame& frame) {
  if (const Note note = Note::on(packet); note.exists()) {
    Note::remove_from(packet);
    Passage* const passage = note.passage();
    if (passage == nullptr) {
      wrapped_at(shared().flows_unseen, frame.flow(Direction::kEgress)).late_at.update(tick());
      return Standing::kLost;
    }
    if (passage->kind != Passage::kOwn && is_mirrored(packet, frame, *passage)) return Standing::kPaid;
    note.set_need(is_late(passage->tick) ? Need::kSoon : Need::kNone);  // A queue may have cut it up.
    if (CoreMemory* const core = this_core()) core->notes_read.add(1);
    return read_passage(frame, *passage);
  }
  if (is_sent_by_machine(packet, frame)) return is_injected(packet, frame) ? Standing::kPaid : Standing::kOwn;
  if (!ShortNote::is_on(packet) || has_trait(packet.ingress_ifindex, kForeign)) return Standing::kPaid;
  frame.header.source = ShortNote::source(packet);
  return Standing::kUnpaid;
}

extern "C" {
// Takes the packet's note off, and fills in the frame's Tab and its source before NAT. Returns a Standing.
[[gnu::noinline]] int take_notes(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return static_cast<int>(Standing::kLost);
  return static_cast<int>(read_notes(*packet, reinterpret_cast<Frame&>(*words)));
}

// Whether the packet has passed this hook before, and a filter has sent it through an IFB device since. If
// so, the daemon learns that such a queue lies behind this device.
[[gnu::noinline]] int has_returned(__sk_buff* packet) {
  const Note note = Note::on(*packet);
  if (note.exists()) {
    const Passage* const passage = note.passage();
    if (passage == nullptr || passage->device != packet->ifindex) return 0;
  }
  wrapped_at(shared().exits, packet->ifindex).returned_to.update(packet->ifindex);
  wrapped_at(shared().exits, packet->ingress_ifindex).returned_from.update(packet->ingress_ifindex);
  return 1;
}
}

}  // namespace tidegate::attach
