#pragma once

#include "daemon/attach/bpf/guests.h"
#include "daemon/attach/bpf/mirrors.h"
#include "daemon/attach/bpf/policing.h"
#include "daemon/attach/bpf/shortcuts.h"
#include "daemon/attach/bpf/wrapping_routes.h"

// The first step at a device's outgoing hook: what is known of the packet that has come there?
namespace tidegate::attach {

enum class Standing : std::uint8_t {
  kOwn,   // The machine has sent it, or made it for a monitor.
  kPaid,  // Its source has, or need not.
  kUnpaid,
  kWaiting,  // As in Passage::Kind.
  kLost,     // Its note names no Passage, or it should have had one.
  kAstray,   // It has got round the hooks of an attached bridge.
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

// For a packet without a note: whether another program may have been put in front of the entry. That shows
// while the daemon stands still, as the entry then passes no member's packet that way, and after a second
// nobody's. Until a running daemon has noticed, it shows by the entry's seeing no packets.
[[nodiscard]] inline bool may_have_skipped_entry(const Packet& packet) {
  if (!has_trait(packet.ingress_ifindex, kAttached) || !has_trait(packet.ifindex, kFirstHand)) return false;
  const Clock clock = Clock::read();
  return (clock.since_turn >= kLongestSilence ||
          is_late(wrapped_at(shared().exits, packet.ingress_ifindex).entered_at.get())) &&
         !shared().bulletin.is_open(clock.now);
}

// For such a packet. A running daemon lets it pay now, if it was routed and NAT has not hidden its source.
[[nodiscard]] inline Standing judge_skipped(Packet& packet, const Frame& frame) {
  if (frame.ip_header_bytes == 0 || stays_on_link(frame.header.destination)) return Standing::kPaid;
  if (has_daemon_gone()) return Standing::kLost;
  if (!is_member(paying_slot(frame, Direction::kEgress))) return Standing::kPaid;
  if (Clock::read().since_turn >= kLongestSilence) return Standing::kLost;
  const bool is_routed = frame.link_bytes == 0 || is_own(packet, LinkEnd::kSender);
  return is_routed && !is_own(frame.header.source) ? Standing::kUnpaid : Standing::kPaid;
}

// With br_netfilter, a bridge itself passes on a frame for the router that NAT turns to another of its hosts.
// It does that past its own hooks, unless the frame has waited for ARP. Only one copy of a flood is taken.
[[nodiscard]] inline Standing read_port_passage(Packet& packet, Frame& frame, Passage& passage) {
  const std::uint32_t bridge = role_of(passage.device).attached_bridge;
  frame.header.source = passage.source;
  if (bridge == packet.ifindex) return Standing::kUnpaid;
  if (bridge == 0 || bridge != role_of(packet.ifindex).attached_bridge || is_own(packet, LinkEnd::kReceiver))
    return Standing::kPaid;
  const std::uint16_t port = packet.ifindex << 1U | 1U;
  if (passage.first_dues == 0) passage.first_dues = port;
  return passage.first_dues == port ? Standing::kAstray : Standing::kLost;
}

[[nodiscard]] inline Standing read_shortcuts_passage(Frame& frame, const Passage& passage) {
  Note(passage.note).set_need(Need::kNone);
  frame.header.source = passage.source;
  frame.tab.entry_flow = passage.tab.entry_flow;
  if (passage.kind != Passage::kReleased) return Standing::kUnpaid;
  frame.tab.payers = passage.tab.payers;
  return Standing::kPaid;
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

[[nodiscard]] inline Standing read_passage(Packet& packet, Frame& frame, Passage& passage) {
  if (passage.kind == Passage::kOwn) return Standing::kOwn;
  frame.tab = passage.tab;
  frame.note = passage.note;
  if (frame.tab.is_wrapped()) {
    follow_cut(frame, passage);
  } else if (frame.tab.path == 0 && passage.segment_bytes != 0 && frame.protocol != octets::kTcp) {
    if (frame.protocol == kFragment) {
      follow_wrapped_fragment(packet, frame, passage);
    } else {
      follow_growth(frame, passage);
    }
  }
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
  if (is_for_monitor(packet, frame)) {
    if (Note::on(packet).exists()) Note::remove_from(packet);
    return Standing::kOwn;
  }
  if (const Note note = Note::on(packet); note.exists()) {
    Note::remove_from(packet);
    Passage* const passage = note.passage();
    if (passage == nullptr) {
      wrapped_at(shared().flows_unseen, frame.flow(Direction::kEgress)).late_at.update(tick());
      return Standing::kLost;
    }
    if (has_taken_shortcut(packet, frame, *passage)) return read_shortcuts_passage(frame, *passage);
    if (passage->kind == Passage::kAtUnderside) {  // A bridge or a filter has taken it.
      note.set_need(Need::kNone);
      return Standing::kPaid;
    }
    if (passage->is_back_at_port()) return Standing::kLost;
    if (passage->kind == Passage::kAtPort) return read_port_passage(packet, frame, *passage);
    if (passage->kind != Passage::kOwn && is_mirrored(packet, frame, *passage)) return Standing::kPaid;
    note.set_need(is_late(passage->tick) ? Need::kSoon : Need::kNone);  // A queue may have cut it up.
    if (CoreMemory* const core = this_core()) core->notes_read.add(1);
    if (passage->tab.path != 0 && has_trait(passage->device, kHidesSiblings))
      note_way_down(packet, passage->device);
    return read_passage(packet, frame, *passage);
  }
  if (is_sent_by_machine(packet, frame))
    return is_sent_by_guest(&packet, words_of(frame)) != 0 ? Standing::kPaid : Standing::kOwn;
  if (!ShortNote::is_on(packet))
    return may_have_skipped_entry(packet) ? judge_skipped(packet, frame) : Standing::kPaid;
  if (has_trait(packet.ingress_ifindex, kForeign) && !role_of(packet.ingress_ifindex).brings_unwrapped)
    return Standing::kPaid;
  frame.header.source = ShortNote::source(packet);
  return Standing::kUnpaid;
}

extern "C" {
// Takes the packet's note off, and fills in the frame's Tab and its source before NAT. Returns a Standing.
[[gnu::noinline]] int take_notes(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return static_cast<int>(Standing::kLost);
  auto& frame = reinterpret_cast<Frame&>(*words);
  if (shared().has_fellows.get()) frame.leaving_source = hash_of(frame.header.source);
  return static_cast<int>(read_notes(*packet, frame));
}

// After that, for a packet whose source is yet to be billed: whether the next router will bill that too. It
// cannot see a member behind NAT.
[[gnu::noinline]] int goes_to_fellow(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  if (is_fellows(frame.header.destination)) return 0;  // It is for that router.
  return frame.link_bytes != 0 && is_fellows(packet->ifindex, link_address(*packet, LinkEnd::kReceiver)) &&
         is_own(*packet, LinkEnd::kSender) && frame.leaving_source == hash_of(frame.header.source) &&
         slot_of(frame.header.source) != kNoGroup;
}

// Whether the packet has passed this hook before, and a filter has sent it through an IFB device since. If
// so, the daemon learns that such a queue lies behind this device.
[[gnu::noinline]] int has_returned(__sk_buff* packet) {
  const Note note = Note::on(*packet);
  if (note.exists()) {
    const Passage* const passage = note.passage();
    if (passage == nullptr || passage->device != packet->ifindex) return 0;
  } else if (has_trait(packet->ifindex, kAttached) && !is_own(*packet, LinkEnd::kSender) &&
             wrapped_at(shared().exits, packet->ifindex).has_no_detour.get() == packet->ifindex &&
             shared().notices_sorted.load() == shared().notices_come.load()) {
    return 0;  // A container that forwards by its macvlan has its own numbers for devices.
  }
  wrapped_at(shared().exits, packet->ifindex).returned_to.update(packet->ifindex);
  wrapped_at(shared().exits, packet->ingress_ifindex).returned_from.update(packet->ingress_ifindex);
  return 1;
}
}

}  // namespace tidegate::attach
