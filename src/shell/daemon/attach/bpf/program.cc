// The programs that an attached server runs in the kernel. Clang compiles this file for BPF, with prelude.h.
//
// A packet that comes in at an attached device pays its source's egress cap, and one that goes out there pays
// its destination's ingress cap. So each end is charged once, and by its address on the members' side of NAT.
// Both are billed only as the packet leaves the machine, by whichever device.
#include "daemon/attach/bpf/copies.h"
#include "daemon/attach/bpf/departure.h"
#include "daemon/attach/bpf/fellows.h"
#include "daemon/attach/bpf/inner_prints.h"
#include "daemon/attach/bpf/neighbours.h"
#include "daemon/attach/bpf/ports.h"
#include "daemon/attach/bpf/tickets.h"
#include "daemon/attach/bpf/xdp.h"

namespace tidegate::attach {
namespace {

int pass_unless_malformed(CoreMemory& core, Content content) {
  if (content != Content::kMalformed) return kGoOn;
  core.malformed_packets.add(1);
  return kDrop;
}

}  // namespace

extern "C" [[gnu::noinline]] int pass_with_note(__sk_buff* packet, FrameWords* words, unsigned kind) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return kDrop;
  auto& frame = reinterpret_cast<Frame&>(*words);
  frame.tab.entry_flow = frame.flow(Direction::kEgress);
  // One that is to pay a second time makes up for another that has gone missing.
  if (kind == Passage::kWaiting && std::exchange(frame.tab.payers.source, 0) == 0) note_unseen(frame);
  const Need need = has_lately_waited(frame) ? Need::kAfterQueue : Need::kSoon;
  const Note note = Note::write(*packet, *core, frame, static_cast<Passage::Kind>(kind), need);
  return note.put_on(*packet) ? kGoOn : kDrop;
}

// A tunnel turns a frame that is too big for it into the ICMP error, and takes that in with the frame's note.
extern "C" [[gnu::noinline]] int is_tunnels_own_error(__sk_buff* packet) {
  const Passage* const passage = Note::on(*packet).passage();
  if (passage == nullptr || passage->device != packet->ifindex || passage->tab.tunnel == 0) return 0;
  const bool is_ipv4 = packet->protocol == htobe16(ETH_P_IP);
  std::uint8_t protocol = 0;
  return load(*packet, ETH_HLEN + (is_ipv4 ? 9 : 6), protocol) && protocol == (is_ipv4 ? 1 : 58);
}

// IPsec has a packet come in again at the same device once it is unwrapped. Unless its inner source is a
// member, the outer one pays, and it returns true.
extern "C" [[gnu::noinline]] int take_outer_source(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  if (slot_of(frame.header.source) != kNoGroup) return 0;
  frame.header.source = ShortNote::spare_source(*packet);
  return 1;
}

// A fellow's own packets pay nothing there. Those that NAT has given its address have lost a hop.
extern "C" [[gnu::noinline]] int has_paid_at_fellow(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr || !is_fellows(packet->ifindex, link_address(*packet, LinkEnd::kSender))) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const bool is_fresh = frame.hop_limit % 64 == 0 || frame.hop_limit == UINT8_MAX || frame.hop_limit == 1;
  return !(is_fresh && is_fellows(frame.header.source)) && is_member(slot_of(frame.header.destination));
}

// For a packet at a tunnel's device. If that encrypts, nothing tells whether the packet crosses
// an attached device inside it, so the member on the far side may lack its bill. The verifier wants a result.
extern "C" [[gnu::noinline]] int note_hidden_member(__sk_buff* packet, unsigned direction) {
  const Role* const role = find_role(packet->ifindex);
  CoreMemory* const core = this_core();
  if (role == nullptr || !role->encrypts || core == nullptr || packet->ingress_ifindex == 0) return 0;
  Frame& frame = new_frame(*core);
  frame.ip_offset = frame.link_bytes = 0;
  if (read(*packet, frame) == Content::kIp && !is_own(frame.header.destination) &&
      is_member(paying_slot(frame, static_cast<Direction>(direction))))
    wrapped_at(shared().exits, packet->ifindex).is_used.update(true);
  return 0;
}

// A packet that should pay at its exit, but is not guarded, pays at the entry as well if too many are unseen.
extern "C" [[gnu::noinline]] int may_trust_exit(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  frame.goes_by_group = is_own(*packet, LinkEnd::kReceiver);
  const FlowAway away(wrapped_at(shared().flows_away, frame.flow(Direction::kEgress)).load());
  const CapId cap = cap_id(slot_of(frame.header.source), Direction::kEgress);
  return !away.any_at_entry() && is_cap_blocked(cap) == 0 &&
         may_wait_at_exit(words, /*is_guarded=*/0, has_lately_waited(frame) ? kQueueUnseen : kBatchUnseen) !=
             0;
}

namespace {

// The machine may forward it all the same: after destination NAT, out of a tunnel, or because it has given
// the address up.
int pass_to_machine(Packet& packet, Frame& frame) {
  ShortNote::put_on(packet, frame);
  if (may_be_tunnel(frame) && !frame.tab.is_guarded) keep_prints(packet, frame);
  return pass_with_note(&packet, words_of(frame), Passage::kUnpaid);
}

// While no daemon runs, there may be a new address.
bool may_be_for_machine(Packet& packet, const Frame& frame) {
  return is_own(frame.header.destination) || is_multicast(frame.header.destination) ||
         (has_daemon_gone() &&
          may_be_own(&packet, static_cast<unsigned>(LinkEnd::kReceiver), frame.tab.is_guarded) != 0);
}

// The firewall may keep a fragment for long. A packet that has been unwrapped may have come out of IPsec, and
// would count as clear text after a wait at the entry.
bool should_pay_at_exit(const Packet& packet, const Frame& frame) {
  return may_be_fragment(frame) || ShortNote::has_spare(packet) || frame.had_short_note;
}

// Whether the packet's source is to pay only as it leaves the machine. Neighbour discovery mostly does not
// leave at all, or for nothing.
bool pays_at_exit(Packet& packet, const Frame& frame) {
  return (should_pay_at_exit(packet, frame) && frame.tab.is_guarded) ||
         is_neighbour_discovery(packet, frame) || is_likely_stray(packet, frame);
}

// Fragments that come in have unpaid notes, so the machine has made any whose note is paid.
void note_own_fragment(Packet& packet, const Frame& frame) {
  if (Fragmenting::Start ip; load(packet, frame.ip_offset, ip))
    shared().fragmenting.note(ip, shared().turned_at.load());
}

void charge_fragments_ahead(Packet& packet, const CoreMemory& core, Frame& frame) {
  if (!shared().fragmenting.goes_on(core.last_packet.get())) return;
  if (Fragmenting::Start ip; load(packet, frame.ip_offset, ip))
    frame.header.length +=
        frame.segments * shared().fragmenting.added_to(ip, frame.header.length / frame.segments);
}

int pass_follower(Packet& packet, CoreMemory& core, Frame& frame) {
  if (may_wait_at_exit(words_of(frame), frame.tab.is_guarded, kFewUnseen) != 0)
    return pass_with_note(&packet, words_of(frame), Passage::kWaiting);
  core.overflowed_packets.add(1);
  return kDrop;
}

// A translated packet has waited at the entry, as too many were unseen. It has lost its connection, and what
// it has paid makes room for the next.
int forfeit(CoreMemory& core, Frame& frame, CapId cap) {
  forgive(unseen_of_group(frame).bytes, frame.header.length);
  core.overflowed_packets.add(1);
  count_unsent(core, cap, frame.header.length);
  return kDrop;
}

int pass_as_own(Packet& packet) {
  CoreMemory* const core = this_core();
  return core == nullptr ? kDrop : pass_with_note(&packet, words_of(new_frame(*core)), Passage::kOwn);
}

int police_incoming(Packet& packet) {
  if (has_stray_tag(packet) && remove_stray_tag(&packet) == 0) return kDrop;
  redeem_any_ticket(packet);
  if (Note::on(packet).exists()) forget_underside(&packet);
  if (is_bound_for_exit(packet)) return send_to_exit(packet);
  if (Note::on(packet).exists() && is_tunnels_own_error(&packet) != 0) return pass_as_own(packet);
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  if (const Content content = read(packet, frame); content != Content::kIp)
    return pass_unless_malformed(*core, content);

  wrapped_at(shared().exits, packet.ifindex).entered_at.update(tick());
  find_guard(&packet, words_of(frame));
  if (shared().has_fellows.get()) {
    frame.tab.is_from_fellow = has_paid_at_fellow(&packet, words_of(frame)) != 0;
    note_way_in(&packet, words_of(frame));
  }
  if (frame.segments == 1 && !may_be_fragment(frame)) frame.segment_bytes = frame.header.length;
  const int at_port = Note::on(packet).exists() ? take_ports_note(&packet, words_of(frame)) : 0;
  frame.had_short_note = ShortNote::is_on(packet);

  // A later tcx program that accepts the packet puts the second of these in the first.
  packet.tc_index = 0;
  packet.tc_classid = 0;
  Payment payment;
  if (at_port == Passage::kFollowing) return pass_follower(packet, *core, frame);
  if (at_port == Passage::kReleased) {
    payment = {kGoOn, frame.tab.payers.source};
  } else if (is_released(packet)) {
    payment.cap = release_of(packet).payers.source;
    const bool is_unpaid = release_of(packet).origin.toll.only_follows();
    const bool is_translated = release_of(packet).origin.tab.is_translated;
    payment.action = take_back(&packet, words_of(frame));
    if (is_translated && payment.action == kGoOn) return forfeit(*core, frame, payment.cap);
    if (is_unpaid && payment.action == kGoOn) return pass_follower(packet, *core, frame);
  } else if ((ShortNote::has_spare(packet) && take_outer_source(&packet, words_of(frame)) != 0) ||
             may_be_for_machine(packet, frame)) {
    return pass_to_machine(packet, frame);
  } else {
    if (pays_at_exit(packet, frame)) return pass_with_note(&packet, words_of(frame), Passage::kUnpaid);
    if (should_pay_at_exit(packet, frame) && may_trust_exit(&packet, words_of(frame)) != 0)
      return pass_with_note(&packet, words_of(frame), Passage::kWaiting);
    charge_fragments_ahead(packet, *core, frame);
    frame.is_at_entry = true;
    payment = police(packet, *core, frame, {Direction::kEgress, /*is_incoming=*/true});
    if (payment.action == kWaitsAtExit) return pass_with_note(&packet, words_of(frame), Passage::kWaiting);
  }
  if (payment.action != kGoOn || (payment.cap == 0 && !frame.tab.is_from_fellow)) return payment.action;
  frame.tab.payers.source = payment.cap;
  return pass_with_note(&packet, words_of(frame),
                        may_be_fragment(frame) ? Passage::kWaiting : Passage::kPaid);
}

// For a packet that has just been unwrapped.
void restore_note(Packet& packet) {
  CoreMemory* const core = this_core();
  if (core == nullptr || Note::on(packet).exists()) return;
  const bool has_spare = ShortNote::has_spare(packet);
  if (!has_spare) {
    if (!has_trait(packet.ifindex, kWraps)) {
      note_hidden_member(&packet, static_cast<unsigned>(Direction::kEgress));
      return;
    }
    if (!ShortNote::is_on(packet) && !restore_short_note(packet))
      std::ignore = Note::of_nothing().try_put_on(packet);
    if (!ShortNote::is_on(packet)) return;
  }
  Frame& frame = new_frame(*core);
  frame.header.source = has_spare ? ShortNote::spare_source(packet) : ShortNote::source(packet);
  frame.hop_limit = hop_limit_of(packet);
  std::ignore = Note::write(packet, *core, frame, Passage::kUnpaid).try_put_on(packet);
}

// The daemon waits for this, so it must come before the firewall, which may drop the packet.
int take_back_at_port(Packet& packet) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  frame.tab.payers.source = release_of(packet).payers.source;
  const Passage::Kind kind =
      release_of(packet).origin.toll.only_follows() ? Passage::kFollowing : Passage::kReleased;
  return read(packet, frame) == Content::kIp && take_back(&packet, words_of(frame)) == kGoOn &&
                 Note::write(packet, *core, frame, kind).put_on(packet)
             ? kSkipFilters
             : kDrop;
}

// The incoming program of a device that is not attached, but unwraps packets or has a Role.
int watch_incoming(Packet& packet) {
  redeem_any_ticket(packet);
  if (Note::on(packet).exists()) forget_underside(&packet);
  if (is_bound_for_exit(packet)) return send_to_exit(packet);
  if (is_released(packet)) return take_back_at_port(packet);
  if (Note::on(packet).exists() && is_tunnels_own_error(&packet) != 0) return pass_as_own(packet);
  if (packet.priority == kBarredPriority) {
    packet.priority = 0;
    return !is_plain_ip(packet) || Note::of_nothing().try_put_on(packet) ? kGoOn : kDrop;
  }
  if (!has_trait(packet.ifindex, kForeign)) restore_note(packet);
  const Role* const role = find_role(packet.ifindex);
  if (role == nullptr || role->attached_bridge == 0 || !is_plain_ip(packet)) return kGoOn;
  const bool is_bridge = role->attached_bridge == packet.ifindex;
  if (!(is_bridge ? has_missed_macvlan(packet, *role) : needs_ports_note(packet, role->attached_bridge)))
    return kGoOn;
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  if (read(packet, frame) != Content::kIp) return kGoOn;
  if (is_bridge) {
    return is_own(frame.header.destination) ? pass_to_machine(packet, frame)
                                            : pass_with_note(&packet, words_of(frame), Passage::kUnpaid);
  }
  put_ports_note(packet, *core, frame);
  return kGoOn;
}

// Takes what an incoming program would return.
int prepare_for_shortcut(Packet& packet, int action) {
  if (action != kGoOn || !shared().has_shortcuts.get() || mark_for_shortcut(&packet) == 0) return action;
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  if (read(packet, frame) != Content::kIp) return kGoOn;
  return pass_with_note(&packet, words_of(frame), Passage::kAtUnderside);
}

// What is left to do for a packet at an outgoing hook.
struct Dues {
  bool source = false;       // Either for the first time, or again after a wait at the daemon.
  bool leads_paid = false;   // As in Toll.
  bool source_now = false;   // Again, and without waiting.
  bool destination = false;  // For the first time.
};

}  // namespace

// For a wrapped packet below its tunnel. The verifier wants a result.
extern "C" [[gnu::noinline]] int note_far_end(FrameWords* words, int may_pay) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  ExitState& tunnel = wrapped_at(shared().exits, frame.tab.tunnel);
  if (tunnel.leads_to_member.get() == frame.tab.tunnel) return 0;
  const bool pays = may_pay != 0 && is_member(slot_of(frame.header.destination));
  (pays ? tunnel.leads_to_member : tunnel.leads_elsewhere).update(frame.tab.tunnel);
  return 0;
}

extern "C" [[gnu::noinline]] unsigned dues_of(__sk_buff* packet, FrameWords* words, unsigned number,
                                              int faces_members) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  const auto standing = static_cast<Standing>(number);
  if (standing == Standing::kOwn) return 0;
  const bool is_free = stays_on_link(frame.header.destination);
  Dues dues{.destination = faces_members != 0 && !is_free && frame.tab.payers.destination == 0};
  if (frame.tab.tunnel != 0) note_far_end(words, dues.destination);
  if (standing == Standing::kUnpaid || standing == Standing::kWaiting) {
    dues.source = !is_free;
    dues.leads_paid = standing == Standing::kWaiting;
  } else if (const CapId cap = frame.tab.payers.source; cap != 0) {
    if (frame.protocol == kFragment && !frame.tab.is_wrapped()) note_own_fragment(*packet, frame);
    if (frame.has_waited && slot_of(frame.header.source) != group_of(cap)) {
      frame.tab.payers.source = 0;  // The slot may be another group's by now.
      dues.source = true;
    } else if (frame.is_late || (!frame.tab.is_past_wait && away_of(frame, cap).any_leads_paid())) {
      dues.source = dues.leads_paid = can_wait_again(frame, cap);
      dues.source_now = !dues.source;
    }
  }
  if (is_neighbour_discovery(*packet, frame)) {
    const auto pays = [&](Direction direction) {
      return take_neighbour_allowance(words, static_cast<unsigned>(direction)) == 0;
    };
    dues.source = dues.source && pays(Direction::kEgress);
    dues.destination = dues.destination && pays(Direction::kIngress);
  }
  return std::bit_cast<unsigned>(dues);
}

// Whether a packet is to pay only at the device below, where both its ends can at once.
extern "C" [[gnu::noinline]] int may_pay_below(__sk_buff* packet, FrameWords* words, unsigned standing,
                                               unsigned traits) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const bool owes = is_unpaid(static_cast<Standing>(standing));
  // Without a daemon, the device below may be new, and have no program. A veth may lead to the machine
  // itself.
  if (frame.tab.pays_apart || (owes && (traits & kReenters) == 0 && has_daemon_gone())) return 0;
  if ((traits & kHasSiblings) != 0)
    return (traits & kHidesSiblings) != 0 ? take_way_down(*packet) : is_for_sibling(packet) == 0;
  if ((traits & kWraps) == 0) return 1;
  if (!is_plain_ip(*packet)) return 0;
  const ExitState& tunnel = wrapped_at(shared().exits, packet->ifindex);
  if (tunnel.leads_elsewhere.get() == packet->ifindex && tunnel.leads_to_member.get() != packet->ifindex)
    return 0;
  if (!owes) return 1;
  // Below, nothing shows that the packet is free.
  return !stays_on_link(frame.header.destination) && !is_multicast(frame.header.destination) &&
         !is_neighbour_discovery(*packet, frame) && is_member(paying_slot(frame, Direction::kEgress));
}

// Fills in the Tab of a packet that the daemon has sent back. One that has waited for its destination alone,
// and for long, has its source pay again, unless another of its copies has left already.
extern "C" [[gnu::noinline]] unsigned dues_after_release(__sk_buff* packet, FrameWords* words,
                                                         int faces_members) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  Tab& tab = frame.tab;
  const Release& release = release_of(*packet);
  const Toll toll = release.origin.toll;
  const bool is_for_source = toll.direction == Direction::kEgress;
  tab = release.origin.tab;
  frame.header.source = release.origin.source;
  if (is_for_source) tab.payers.source = release.payers.source;
  if (!is_for_source || toll.pays_both) tab.payers.destination = release.payers.destination;
  return std::bit_cast<unsigned>(Dues{
      .source_now = !is_for_source && is_late(release.origin.tick) &&
                    claim_on(root_of(tab), frame.path_by(packet->ifindex)) != Claim::kCopy,
      .destination = faces_members != 0 && is_for_source && !toll.pays_both && tab.payers.destination == 0});
}

namespace {

[[gnu::always_inline]] int pay_source(Packet& packet, CoreMemory& core, Frame& frame, Dues dues) {
  if (dues.source_now && !pays_for_delay(core, frame, frame.tab.payers.source)) return kDrop;
  if (frame.is_late && !pays_for_delay(core, frame, frame.tab.payers.destination)) return kDrop;
  if (!dues.source) return kGoOn;
  const Payment payment = police(packet, core, frame,
                                 {.direction = Direction::kEgress,
                                  .leads_paid = dues.leads_paid,
                                  .pays_both = dues.destination && !frame.tab.pays_apart});
  if (frame.is_late) note_starving(payment.cap, /*has_failed=*/0);
  if (payment.action == kGoOn) frame.tab.payers.source = payment.cap;
  return payment.action;
}

[[gnu::always_inline]] int pay_destination(Packet& packet, CoreMemory& core, Frame& frame) {
  if (frame.tab.owes_headers) return pays_for_headers(core, frame) ? kGoOn : kDrop;
  const Payment payment = police(packet, core, frame, {.direction = Direction::kIngress});
  frame.tab.payers.destination = payment.cap;
  return payment.action;
}

// Whether an earlier copy of the packet has decided its fate. If that one is at the daemon, this one follows
// it, and joins it there.
[[gnu::always_inline]] bool is_settled(Packet& packet, CoreMemory& core, Frame& frame, Ends ends) {
  frame.follows_copy = false;
  if (!frame.may_be_copy || joins_flood(&packet, words_of(frame), ends) == 0) return false;
  const CoreMemory::Flood& flood = wrapped_at(core.floods, ends);
  frame.follows_copy = flood.action != kGoOn && flood.action != kDrop;
  if (!frame.follows_copy) frame.tab.payers = flood.payers;
  return !frame.follows_copy;
}

// Leaves that action to the packet's later copies, and returns it.
[[gnu::always_inline]] int settle(CoreMemory& core, const Frame& frame, Ends ends, int action) {
  CoreMemory::Flood& flood = wrapped_at(core.floods, ends);
  if (frame.tab.flood != 0 && frame.tab.flood == flood.number) {
    flood.action = action;
    flood.payers = frame.tab.payers;
  }
  return action;
}

template <bool kFacesMembers>
[[gnu::always_inline]] int pay(Packet& packet, CoreMemory& core, Frame& frame, Dues dues) {
  if (std::bit_cast<unsigned>(dues) == 0 && !frame.is_late && !frame.tab.owes_headers) return kGoOn;
  const bool is_for_both = frame.may_be_copy && dues.destination && !frame.tab.pays_apart &&
                           slot_of(frame.header.destination) != kNoGroup;
  Ends ends = is_for_both ? kBothEnds : kSource;
  bool has_verdict = is_settled(packet, core, frame, ends);
  const int action =
      settle(core, frame, ends,
             has_verdict ? wrapped_at(core.floods, ends).action : pay_source(packet, core, frame, dues));
  if (!kFacesMembers || action != kGoOn || (!dues.destination && !frame.tab.owes_headers)) return action;
  if (frame.tab.pays_apart) has_verdict = is_settled(packet, core, frame, ends = kDestination);
  return settle(core, frame, ends,
                has_verdict ? wrapped_at(core.floods, ends).action : pay_destination(packet, core, frame));
}

// A device that faces the members has every forwarded packet pay its destination's cap.
template <bool kFacesMembers>
[[gnu::always_inline]] int police_outgoing(Packet& packet, std::uint8_t link_bytes) {
  redeem_any_ticket(packet);
  if (has_trait(packet.ingress_ifindex, kReturns) && has_returned(&packet) != 0) return kGoOn;
  const std::uint32_t traits = traits_of(packet.ifindex);
  if ((traits & kPort) != 0 && delivery_time(packet) == kPortsMark && is_turned_back(&packet) != 0)
    return kDrop;
  if (shared().has_shortcuts.get()) {
    if (const int action = end_shortcut(&packet, link_bytes); action != kGoOn) return action;
  }
  // A tunnel whose queue would take a note for a time. See is_sent_by_guest().
  if ((traits & (kWraps | kSendsDown)) == kWraps) shared().has_tunnels_without_notes.update(true);
  if (!kFacesMembers && (traits & kSendsDown) == 0 && !Note::on(packet).exists() &&
      !ShortNote::is_on(packet) && !may_have_skipped_entry(packet))
    return kGoOn;
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  if (core->traced_device.get() == packet.ifindex) return kGoOn;
  Frame& frame = new_frame(*core);
  frame.ip_offset = frame.link_bytes = link_bytes;
  const Content content = read(packet, frame);
  if (content == Content::kMalformed && (kFacesMembers || Note::on(packet).exists()))
    return pass_unless_malformed(*core, content);

  Dues dues;
  Standing standing = Standing::kPaid;
  const bool is_back = is_released(packet);
  if (is_back) {
    dues = std::bit_cast<Dues>(dues_after_release(&packet, words_of(frame), kFacesMembers));
    if (take_back(&packet, words_of(frame)) != kGoOn) return kDrop;
  } else {
    standing = static_cast<Standing>(take_notes(&packet, words_of(frame)));
    if (standing == Standing::kLost) {
      core->overflowed_packets.add(1);
      return kDrop;
    }
    if (standing == Standing::kAstray) return send_by_bridge(packet, *core, frame);
    if (content != Content::kIp) frame.tab = {};
    if (shared().has_fellows.get() && (is_unpaid(standing) || frame.tab.payers.source != 0) &&
        (goes_to_fellow(&packet, words_of(frame)) != 0 ||
         (is_unpaid(standing) && has_come_by_fellow(words_of(frame)) != 0)))
      ++shared().billing_doubts;
  }
  frame.may_be_copy = (traits & kPort) != 0 || is_multicast(frame.header.destination);
  if ((frame.may_be_copy || (traits & kWraps) != 0 || frame.tab.tunnel != 0) &&
      (is_unpaid(standing) || frame.tab.payers.source != 0))
    look_for_fork(&packet, words_of(frame), kFacesMembers);
  const bool pays_below =
      !kFacesMembers && (traits & kSendsDown) != 0 && !is_back &&
      may_pay_below(&packet, words_of(frame), static_cast<unsigned>(standing), traits) != 0;
  if (!pays_below) {
    ShortNote::remove_from(packet);
    if (!is_back && content == Content::kIp)
      dues = std::bit_cast<Dues>(
          dues_of(&packet, words_of(frame), static_cast<unsigned>(standing), kFacesMembers));
    if (const int action = pay<kFacesMembers>(packet, *core, frame, dues); action != kGoOn) return action;
    if (kFacesMembers && frame.tab.is_from_fellow && frame.tab.payers.destination != 0)
      ++shared().billing_doubts;
    frame.has_waited = frame.is_late = false;
    frame.tab.is_past_wait = true;
    frame.tab.owes_headers = false;
    if (standing != Standing::kOwn) standing = Standing::kPaid;
  }
  if ((traits & kWraps) != 0 && standing != Standing::kOwn &&
      (shared().has_closed_bills.get() || has_daemon_gone()))
    packet.priority = kBarredPriority;
  return depart(packet, *core, frame, traits, standing);
}

// These two stand in while the others are moved: see Hook::attach(). They pass only the machine's own
// packets.
int stop_incoming(Packet& packet) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  const Content content = read(packet, frame);
  if (content != Content::kIp) return content == Content::kOther ? kGoOn : kDrop;
  return !is_released(packet) && is_own(frame.header.destination) ? pass_to_machine(packet, frame) : kDrop;
}

// It may stand in at a device without Ethernet headers, where the parser then finds no fragment.
int stop_outgoing(Packet& packet) {
  redeem_any_ticket(packet);
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  std::ignore = read(packet, frame);
  return static_cast<Standing>(take_notes(&packet, words_of(frame))) == Standing::kOwn ? kGoOn : kDrop;
}

}  // namespace

extern "C" {
[[gnu::section("tc")]] int tidegate_in(Packet* packet) {
  return prepare_for_shortcut(*packet, police_incoming(*packet));
}
[[gnu::section("tc")]] int tidegate_out(Packet* packet) {
  return count_for_driver(*packet, police_outgoing<true>(*packet, ETH_HLEN));
}
[[gnu::section("tc")]] int tidegate_exit(Packet* packet) {
  return count_for_driver(*packet, police_outgoing<false>(*packet, ETH_HLEN));
}
[[gnu::section("tc")]] int tidegate_ipexit(Packet* packet) {
  note_hidden_member(packet, static_cast<unsigned>(Direction::kIngress));
  return police_outgoing<false>(*packet, 0);
}
[[gnu::section("tc")]] int tidegate_unwrap(Packet* packet) {
  return prepare_for_shortcut(*packet, watch_incoming(*packet));
}
[[gnu::section("tc")]] int tidegate_no_in(Packet* packet) { return stop_incoming(*packet); }
[[gnu::section("tc")]] int tidegate_no_out(Packet* packet) { return stop_outgoing(*packet); }
[[gnu::section("tc")]] int tidegate_back(Packet* packet) { return send_back(*packet); }
[[gnu::section("tc")]] int tidegate_ifb(Packet* packet) { return give_ticket(*packet); }
[[gnu::section("xdp.frags")]] int tidegate_xdp(xdp_md* context) { return police_early(*context); }
[[gnu::section("socket")]] int tidegate_remind(Packet* packet) { return count_reminder(*packet); }
[[gnu::section("socket")]] int tidegate_notice(Packet* packet) { return count_notice(*packet); }
[[gnu::section("socket")]] int tidegate_wire(Packet* packet) { return end_probe(*packet); }
[[gnu::section("socket")]] int tidegate_waits(Packet* packet) { return EntryTime::note_wait(*packet); }
}

}  // namespace tidegate::attach
