// The programs that an attached server runs in the kernel. Clang compiles this file for BPF, with prelude.h.
//
// A packet that comes in at an attached device pays its source's egress cap, and one that goes out there pays
// its destination's ingress cap. So each end is charged once, and by its address on the members' side of NAT.
// Both are billed only as the packet leaves the machine, by whichever device.
#include "daemon/attach/bpf/departure.h"
#include "daemon/attach/bpf/notes.h"
#include "daemon/attach/bpf/xdp.h"

namespace tidegate::attach {
namespace {

int pass_unless_malformed(CoreMemory& core, Content content) {
  if (content != Content::kMalformed) return kGoOn;
  core.malformed_packets.add(1);
  return kDrop;
}

int pass_with(Packet& packet, Note note) { return note.put_on_incoming(packet) ? kGoOn : kDrop; }

int pass_unpaid(Packet& packet, const Frame& frame) {
  const Note note = Note::unpaid(frame.header.source);
  note.put_short_copy_on(packet);
  return pass_with(packet, note);
}

// Whether the packet's source is to pay only as it leaves the machine. Fragments do, as the firewall may keep
// them for long. So do packets while no daemon runs, as they may be for a new address of the machine's own.
bool pays_at_exit(const CoreMemory& core, const Frame& frame) {
  return may_be_fragment(frame) || core.last_packet.get() > shared().turned_at.load() + 1s;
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

int police_incoming(Packet& packet) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  if (const Content content = read(packet, frame); content != Content::kIp)
    return pass_unless_malformed(*core, content);

  Payment payment;
  if (is_released(packet)) {
    payment.cap = release_of(packet).payers.source;
    payment.action = take_back(packet, frame);
  } else if (is_own(frame.header.destination)) {
    return pass_unpaid(packet, frame);
  } else {
    packet.tc_index = 0;
    if (pays_at_exit(*core, frame)) return pass_with(packet, Note::unpaid(frame.header.source));
    charge_fragments_ahead(packet, *core, frame);
    payment = police(packet, *core, frame, {Direction::kEgress, /*is_incoming=*/true});
    if (payment.action == kWaitsAtExit) return pass_with(packet, Note::unpaid(frame.header.source).waiting());
  }
  if (payment.action != kGoOn || payment.cap == 0) return payment.action;
  return pass_with(packet, new_note(*core, payment.cap));
}

// What the machine sends has come in at no device. Nor have the fragments that it makes of a forwarded IPv6
// packet, after its firewall has put that together. But those belong to no socket. Their source address
// proves nothing, as Linux forwards IPv6 packets that claim to be from itself.
bool is_sent_by_machine(const Packet& packet, const Frame& frame) {
  return packet.ingress_ifindex == 0 &&
         (packet.sk != nullptr || frame.header.destination.family == Family::kIpv4 ||
          !may_be_fragment(frame));
}

// Packets that have waited leave together, on top of those that pay meanwhile. So they pay again.
[[gnu::always_inline]] int follow_note(Packet& packet, CoreMemory& core, Frame& frame, Payers& payers,
                                       bool destination_must_pay) {
  const Note note = Note::take_from(packet);
  if (stays_on_link(frame.header.destination)) return kGoOn;
  if (note.is_stale()) return kDrop;
  if (note.is_unpaid()) {
    frame.header.source = note.unpaid_source();
  } else {
    if (is_second_copy(packet, core, note)) return kGoOn;
    if (note.cap() == 0) {
      payers = payers_from_above(core, note);
      return kGoOn;
    }
    payers.source = note.cap();
    if (frame.protocol == kFragment) note_own_fragment(packet, frame);
    if (!note.is_late() && !is_behind(frame, note.cap(), /*leads_paid=*/true)) return kGoOn;
    if (!can_wait_again(frame, note.cap()))
      return try_pay_again(core, frame, note.cap(), frame.header.length) ? kGoOn : kDrop;
  }
  const Toll toll{.direction = Direction::kEgress,
                  .leads_paid = !note.is_unpaid() || note.is_waiting(),
                  .pays_both = destination_must_pay,
                  .source = note.is_unpaid() ? note.unpaid_ticket() : 0};
  const Payment payment = police(packet, core, frame, toll);
  payers.source = payment.action == kGoOn && !is_second_copy(packet, toll.source) ? payment.cap : 0;
  return payment.action;
}

// After NAT, a packet waits for its destination alone. If that takes long, its source pays again afterwards.
template <bool kFacesMembers>
[[gnu::always_inline]] int follow_release(Packet& packet, CoreMemory& core, Frame& frame, Payers& payers,
                                          bool& destination_must_pay) {
  const Release& release = release_of(packet);
  const Toll& toll = release.origin.toll;
  payers = release.payers;
  if (take_back(packet, frame) != kGoOn) return kDrop;
  if (!kFacesMembers || toll.direction == Direction::kEgress) {
    destination_must_pay &= !toll.pays_both;
    if (is_second_copy(packet, toll.source)) payers.source = 0;
    return kGoOn;
  }
  destination_must_pay = false;
  payers.source = toll.source;
  const bool is_late = payers.source != 0 && static_cast<std::uint32_t>(tick()) - release.origin.tick > 1;
  return !is_late || try_pay_again(core, frame, payers.source, frame.header.length) ? kGoOn : kDrop;
}

// A device that faces the members has every forwarded packet pay its destination's cap.
template <bool kFacesMembers>
[[gnu::always_inline]] int police_outgoing(Packet& packet, std::uint32_t link_bytes) {
  if (!kFacesMembers && !is_released(packet) && !Note::is_on(packet)) return kGoOn;
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  if (kFacesMembers && core->traced_device.get() == packet.ifindex) return kGoOn;
  Frame& frame = new_frame(*core);
  frame.ip_offset = link_bytes;
  if (const Content content = read(packet, frame); content != Content::kIp) {
    if (Note::is_on(packet)) std::ignore = Note::take_from(packet);
    return pass_unless_malformed(*core, content);
  }

  Payers payers;
  bool destination_must_pay = kFacesMembers && !is_sent_by_machine(packet, frame);
  if (is_released(packet)) {
    if (follow_release<kFacesMembers>(packet, *core, frame, payers, destination_must_pay) != kGoOn)
      return kDrop;
  } else if (Note::is_on(packet)) {
    if (const int action = follow_note(packet, *core, frame, payers, destination_must_pay); action != kGoOn)
      return action;
  }
  if (destination_must_pay) {
    const Payment payment =
        police(packet, *core, frame, {.direction = Direction::kIngress, .source = payers.source});
    if (payment.action != kGoOn) return payment.action;
    payers.destination = payment.cap;
  }
  return depart(packet, *core, frame, payers);
}

// These two stand in while the others are moved: see Hook::attach(). They pass only the machine's own
// packets.
int stop_incoming(Packet& packet) {
  Frame frame;
  const Content content = read(packet, frame);
  if (content != Content::kIp) return content == Content::kOther ? kGoOn : kDrop;
  return !is_released(packet) && is_own(frame.header.destination) ? pass_unpaid(packet, frame) : kDrop;
}

int stop_outgoing(const Packet& packet) {
  return packet.ingress_ifindex == 0 && !Note::is_on(packet) ? kGoOn : kDrop;
}

}  // namespace

extern "C" {
[[gnu::section("tc")]] int tidegate_in(Packet* packet) { return police_incoming(*packet); }
[[gnu::section("tc")]] int tidegate_out(Packet* packet) { return police_outgoing<true>(*packet, ETH_HLEN); }
[[gnu::section("tc")]] int tidegate_exit(Packet* packet) { return police_outgoing<false>(*packet, ETH_HLEN); }
[[gnu::section("tc")]] int tidegate_ipexit(Packet* packet) { return police_outgoing<false>(*packet, 0); }
[[gnu::section("tc")]] int tidegate_unwrap(Packet* packet) {
  Note::restore_on(*packet);
  return kGoOn;
}
[[gnu::section("tc")]] int tidegate_no_in(Packet* packet) { return stop_incoming(*packet); }
[[gnu::section("tc")]] int tidegate_no_out(Packet* packet) { return stop_outgoing(*packet); }
[[gnu::section("tc")]] int tidegate_back(Packet* packet) { return send_back(*packet); }
[[gnu::section("xdp.frags")]] int tidegate_xdp(xdp_md* context) { return police_early(*context); }
[[gnu::section("socket")]] int tidegate_remind(Packet* packet) { return count_reminder(*packet); }
[[gnu::section("socket")]] int tidegate_wire(Packet* packet) { return end_probe(*packet); }
}

}  // namespace tidegate::attach
