#pragma once

#include "daemon/attach/bpf/ports.h"

// Polices the packets that a flowtable takes past an attached bridge or VLAN: see ../shortcuts.h.
//
// One that is on its way up to such a device gets a note. If an exit finds that, and not the entry, its
// source pays there. Any other that a flowtable may take gets a mark, which its first exit removes. So a
// device below can tell those that have missed the attached one, and sends them there.
namespace tidegate::attach {

// A mark's second byte is the frame's hop limit. A flowtable heeds no link addresses, and may send from one
// that the machine has lost, so only that tells what it has taken from what a bridge has passed on.
inline constexpr std::uint64_t kFreshMark = kPortsMark + 1;
inline constexpr std::uint64_t kBarredMark = kPortsMark + 2;  // As kPortsMark, but a bridge may pass it on.
inline constexpr unsigned kHopLimitAt = 8;

struct Upper {
  std::uint32_t device = 0;  // 0 is none.
  bool has_own_tag = false;  // Which the frame lacks there.
};

[[nodiscard]] inline Upper upper_of(const Packet& packet) {
  const unsigned vlan = packet.vlan_present != 0 ? packet.vlan_tci & 0xfffU : 0;
  if (const Role* const role = find_role(Role::key_of_underside(packet.ifindex, vlan)))
    return {role->upper, vlan != 0};
  const Role* const role = find_role(Role::key_of_underside(packet.ifindex, 0));
  return {role == nullptr ? 0 : role->upper};
}

// For a packet at an exit, whose note may be from below an attached device.
[[nodiscard]] inline bool has_taken_shortcut(const Packet& packet, const Frame& frame,
                                             const Passage& passage) {
  return passage.is_before_entry() && shared().has_shortcuts.get() &&
         packet.ingress_ifindex == passage.device && frame.hop_limit != passage.hop_limit;
}

extern "C" {
// For a packet that has come up to the next device after all. The verifier wants a result.
[[gnu::noinline]] int forget_underside(__sk_buff* packet) {
  const Note note = Note::on(*packet);
  const Passage* const passage = note.passage();
  if (passage == nullptr || passage->kind != Passage::kAtUnderside) return 0;
  note.set_need(Need::kNone);
  Note::remove_from(*packet);
  return 0;
}

// For a packet that an incoming program passes. Returns whether it needs a note instead.
[[gnu::noinline]] int mark_for_shortcut(__sk_buff* packet) {
  const std::uint16_t type = be16toh(packet->protocol);
  if (Note::on(*packet).exists() || delivery_time(*packet) == kPortsMark ||
      !(is_plain_ip(*packet) || is_tag(type) || type == ETH_P_PPP_SES) ||
      !role_of(packet->ifindex).starts_shortcuts)
    return 0;
  const bool goes_up = upper_of(*packet).device != 0;
  if (goes_up && !shared().has_closed_bills.get() && !has_daemon_gone()) return 1;
  const bool is_for_machine = packet->pkt_type == kForHost || is_own(*packet, LinkEnd::kReceiver);
  const std::uint64_t mark =
      std::uint64_t{hop_limit_of(*packet)} << kHopLimitAt | (goes_up ? kBarredMark : kFreshMark);
  std::ignore = Note(goes_up && is_for_machine ? kPortsMark : mark).put_on(*packet);
  return 0;
}

// At any exit. Returns kGoOn unless it drops the packet or sends it elsewhere.
[[gnu::noinline]] int end_shortcut(__sk_buff* packet, int has_link_header) {
  const Note note = Note::on(*packet);
  const std::uint64_t mark = note.bits() & ~(std::uint64_t{UINT8_MAX} << kHopLimitAt);
  const bool is_barred =
      mark == kBarredMark || (note.bits() == kPortsMark && role_of(packet->ingress_ifindex).starts_shortcuts);
  std::uint8_t first_limit = note.bits() >> kHopLimitAt;
  if (mark == kFreshMark || is_barred) {
    Note::remove_from(*packet);
  } else {
    const Passage* const passage = note.exists() ? note.passage() : nullptr;
    if (passage == nullptr || !passage->is_before_exits()) return kGoOn;
    first_limit = passage->hop_limit;
  }
  const bool has_lost_a_hop = first_limit > 1 && hop_limit_of(*packet) == first_limit - 1;
  if (has_link_header != 0 && !has_lost_a_hop && !is_own(*packet, LinkEnd::kSender)) return kGoOn;
  if (is_barred && !shared().bulletin.is_open(Clock::read().now)) return kDrop;
  const Upper upper = upper_of(*packet);
  const bool is_tagged_there = packet->vlan_present != 0 && !upper.has_own_tag;
  if (upper.device == 0 || (!is_tagged_there && role_of(upper.device).hides_vlans)) return kGoOn;
  return !upper.has_own_tag || pop_tag(*packet) ? call<BPF_FUNC_redirect>(upper.device, 0UL) : kDrop;
}
}

}  // namespace tidegate::attach
