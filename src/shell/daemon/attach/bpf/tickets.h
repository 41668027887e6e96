#pragma once

#include "daemon/attach/bpf/notes.h"

// A filter may send a packet with a note through an IFB device whose queue goes by delivery times. There the
// note is swapped for a *ticket*: nearly the present time, whose low bits say where the note is kept. An
// older time would not do, as `fq` marks such packets as congested.
namespace tidegate::attach {

// In `tc_index`, this tells a ticket from a true time, unless a ShortNote is there.
inline constexpr std::uint32_t kHasTicket = 0xd740;

[[nodiscard]] inline int give_ticket(Packet& packet) {
  const Note note = Note::on(packet);
  if (!note.exists() || (!has_trait(packet.ifindex, kTimed) && !has_daemon_gone()) ||
      note.passage() == nullptr)
    return kGoOn;
  const std::uint64_t number = shared().tickets_given.fetch_add(1);
  const auto now = call<BPF_FUNC_ktime_get_ns, std::uint64_t>();
  const std::uint64_t time = now - (now - number) % shared().tickets.size();
  wrapped_at(shared().tickets, time) = {.time = time, .note = note.bits()};
  if (!ShortNote::is_on(packet)) packet.tc_index = kHasTicket;
  packet.tc_classid = packet.tc_index;  // As in ShortNote::put_on().
  return Note(time).put_on(packet) ? kGoOn : kDrop;
}

// The verifier wants a result.
extern "C" [[gnu::noinline]] int redeem_ticket(__sk_buff* packet) {
  const bool is_sure = packet->tc_index == kHasTicket;
  if (is_sure) packet->tc_index = 0;
  if (packet->tstamp_type != BPF_SKB_TSTAMP_DELIVERY_MONO) return 0;
  const Ticket ticket = wrapped_at(shared().tickets, packet->tstamp);
  if (ticket.time == packet->tstamp) return Note(ticket.note).put_on(*packet);
  return is_sure && Note::of_nothing().put_on(*packet);
}

// Each program that reads notes begins with this.
inline void redeem_any_ticket(Packet& packet) {
  if (packet.tc_index == kHasTicket || ShortNote::is_on(packet)) redeem_ticket(&packet);
}

}  // namespace tidegate::attach
