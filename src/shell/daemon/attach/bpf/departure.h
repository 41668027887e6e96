#pragma once

#include "daemon/attach/bpf/notes.h"
#include "daemon/attach/bpf/policing.h"

// The last step of a packet that has paid: it goes into its device's queue, and is billed if that takes it.
namespace tidegate::attach {
namespace {

// One packet in so many is traced even where the daemon has seen no sign of loss.
constexpr std::uint64_t kTraceGap = 1024;

// A queue's answer that it has dropped a packet, which may be another than the one that it was given.
constexpr long kCongested = 2;  // NET_XMIT_CN

void bill(CoreMemory& core, CapId cap, std::uint32_t length) {
  if (cap == 0) return;
  CapPage* const page = page_of(core, cap);
  if (page == nullptr) return;
  page->credit(cap).forwarded.add(length);
  page->mark_forwarded(cap);
}

// Makes the note of a paid packet. Serials wrap round quickly, so it forgets the last packet that had this
// one.
Note new_note(CoreMemory& core, CapId cap) {
  wrapped_at(core.last_departures, ++core.notes).note = 0;
  return Note::paid(cap, core.notes);
}

// Whether the packet has already left by another device, as when it is mirrored, or flooded by a bridge.
bool is_second_copy(const Packet& packet, CoreMemory& core, Note note) {
  CoreMemory::Departure& last = wrapped_at(core.last_departures, note.serial());
  if (last.note == note.bits()) return last.device != packet.ifindex;
  last = {note.bits(), packet.ifindex};
  return false;
}

// The same for a packet that came in unpaid. Each of its copies must pay, as any may be the real one.
bool is_second_copy(const Packet& packet, std::uint32_t unpaid_ticket) {
  UnpaidSource& source = wrapped_at(shared().unpaid_sources, unpaid_ticket);
  if (unpaid_ticket == 0 || source.ticket != unpaid_ticket) return false;
  if (source.exit == 0) source.exit = packet.ifindex;
  return source.exit != packet.ifindex;
}

// An upper device, such as a VLAN or a bridge, has no queue. So this core takes the packet to the device
// below at once, and the note need only say that the core has its payers.
bool try_send_down(Packet& packet, CoreMemory& core, Payers payers) {
  const Note note = new_note(core, 0);
  core.descending_note = note.bits();
  core.descending_payers = payers;
  return note.try_put_on(packet);
}

// The payers that try_send_down() left with this core. They are lost if the upper device has just been given
// a queue.
Payers payers_from_above(const CoreMemory& core, Note note) {
  if (core.descending_note == note.bits()) return core.descending_payers;
  ++shared().billing_doubts;
  return {};
}

// Whether this packet must pay the surcharge. ExitState says what part of a cap's packets is picked, and up
// to how many bytes.
bool is_picked(const ExitState& exit, CapId cap, std::uint32_t length) {
  constexpr Duration kLongestPause = 100ms;  // Between two picks, for which the later ones make up.
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  const std::uint32_t part = exit.surcharge.get();
  if (given.due.fetch_add(part) % ExitState::kWhole + part < ExitState::kWhole) return false;
  const Instant now = Clock::read().now;
  const Duration span(std::uint64_t{length} * (1s / 1ns) / (exit.surcharge_bytes.get() | 1U));
  const Instant until = given.cap.get() == cap ? given.until.get() + span : kLongAgo;
  if (until > now) return false;
  given.cap.set(cap);
  given.until.set(std::max(until, now - kLongestPause));
  return true;
}

// The group's cap if this is a ceiling, or 0.
CapId parent_of(CapId cap) {
  const GroupId parent = kTermsOf(cap).parent.get();
  return parent == kNoGroup ? 0 : cap_id(parent, direction_of(cap));
}

void count_entry(const Packet& packet, const ExitState& exit, CapId cap, std::uint32_t length) {
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  if (cap == 0 || wrapped_at(shared().exits, given.device.get()).surcharge.get() > exit.surcharge.get())
    return;
  given.device.update(packet.ifindex);
  given.entered += length;
}

// A packet that is picked either pays for the others or is dropped. So a cap with room loses nothing.
[[gnu::always_inline]] bool pays_surcharge(CoreMemory& core, Frame& frame, CapId cap, const ExitState& exit) {
  if (cap == 0 || !is_picked(exit, cap, frame.header.length)) return true;
  const std::uint64_t bytes =
      std::uint64_t{frame.header.length} * ExitState::kWhole / (ExitState::kWhole - exit.surcharge.get());
  return try_pay_again(core, frame, cap, bytes);
}

// A program does not learn what becomes of a packet that it passes, but it does for a copy that it sends.
// The copy comes by this hook again, before the call returns. It may go on to a device below, where it has
// yet to pay.
bool is_copy_accepted(Packet& packet, CoreMemory& core) {
  core.traced_device.set(packet.ifindex);
  const long result = call<BPF_FUNC_clone_redirect>(&packet, packet.ifindex, 0UL);
  core.traced_device.set(0);
  if (result == kCongested) ++shared().billing_doubts;
  return result == 0;
}

// Makes the packet the Probe of its caps, unless they have one.
void try_probe(Packet& packet, Payers payers) {
  const std::uint32_t index = (payers.source + payers.destination) % (kProbes - 1) + 1;
  Probe& probe = wrapped_at(shared().probes, index);
  packet.tc_index = 0;
  std::uint32_t none = 0;
  if (probe.device.load() != 0 || !probe.device.compare_exchange_strong(none, packet.ifindex)) return;
  probe.serial.add(1);
  probe.caps[0].set(payers.source);
  probe.caps[1].set(parent_of(payers.source));
  probe.caps[2].set(payers.destination);
  probe.caps[3].set(parent_of(payers.destination));
  packet.tc_index = index;
}

// The packet is no longer in the queue. Returns how many of its bytes a socket is to keep.
int end_probe(const Packet& packet) {
  if (packet.tc_index != 0) wrapped_at(shared().probes, packet.tc_index).device.store(0);
  return 0;
}

[[gnu::always_inline]] int depart(Packet& packet, CoreMemory& core, Frame& frame, Payers payers) {
  if (payers.empty()) return kGoOn;
  ExitState& exit = wrapped_at(shared().exits, packet.ifindex);
  if (exit.upper_device.get() == packet.ifindex && try_send_down(packet, core, payers)) return kGoOn;
  core.departures.add(1);
  exit.is_used.update(true);
  const bool is_surcharged = exit.surcharge.get() != 0;
  if (is_surcharged && !(pays_surcharge(core, frame, payers.source, exit) &&
                         pays_surcharge(core, frame, payers.destination, exit)))
    return kDrop;

  const std::uint32_t length = frame.header.length;  // A copy overwrites the frame.
  const bool is_traced = exit.is_traced.get() || core.departures.get() % kTraceGap == 0;
  if (is_traced && exit.probed_device.get() == packet.ifindex) try_probe(packet, payers);
  if (is_traced && !is_copy_accepted(packet, core)) {
    end_probe(packet);
    ++exit.refusals;
    count_unsent(core, payers.source, length);
    count_unsent(core, payers.destination, length);
    return kDrop;
  }
  bill(core, payers.source, length);
  bill(core, payers.destination, length);
  if (is_surcharged) {
    count_entry(packet, exit, payers.source, length);
    count_entry(packet, exit, parent_of(payers.source), length);
    count_entry(packet, exit, payers.destination, length);
    count_entry(packet, exit, parent_of(payers.destination), length);
  }
  return is_traced ? kDrop : kGoOn;
}

}  // namespace
}  // namespace tidegate::attach
