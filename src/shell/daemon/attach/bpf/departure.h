#pragma once

#include "daemon/attach/bpf/entry_time.h"
#include "daemon/attach/bpf/probes.h"
#include "daemon/attach/bpf/surcharge.h"

// The last step at an outgoing hook: a packet that has paid goes into its device's queue. It pays any
// surcharge of that queue, and if it has paid at this hook, it is billed once the queue has taken it.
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
  core.has_billed.update(true);
  page->credit(cap).forwarded.add(length);
  page->mark_forwarded(cap);
}

// Frees a packet whose copy has gone in its place. Its sender must hear of no loss, or it would give up the
// rest of a datagram that it is cutting. Only a redirect does that at both tcx and clsact.
int discard_original() { return call<BPF_FUNC_redirect>(0, 0UL); }

enum class Fate : std::uint8_t { kTaken, kRefused, kLostBelow };

// A program does not learn what becomes of a packet that it passes, but it does for a copy that it sends.
// The copy comes by this hook again, before the call returns. If the device has no queue, so it does by the
// hooks of the devices below, which a bridge would not report on.
Fate trace(Packet& packet, CoreMemory& core, bool goes_below) {
  CoreMemory::Trace& trace = core.trace;
  const std::uint32_t upper = trace.device.get();
  const bool was_going_below = trace.goes_below.get();
  if (upper == 0) {
    trace.is_taken_below.set(false);
    trace.is_lost_below.set(false);
  }
  trace.device.set(packet.ifindex);
  trace.goes_below.set(goes_below);
  const long result = call<BPF_FUNC_clone_redirect>(&packet, packet.ifindex, 0UL);
  trace.device.set(upper);
  trace.goes_below.set(was_going_below);
  if (result == kCongested) ++shared().billing_doubts;
  if (goes_below && trace.is_lost_below.get() && !trace.is_taken_below.get()) return Fate::kLostBelow;
  return result == 0 ? Fate::kTaken : Fate::kRefused;
}

// Whether its packets may meet the outgoing hook of another device, and can carry a stamp there.
bool passes_stamps(const Packet& packet) {
  const ExitState& exit = wrapped_at(shared().exits, packet.ifindex);
  return !exit.is_timed.get() &&
         (has_trait(packet.ifindex, kInner) || (exit.may_divert.get() && !is_watch_behind()));
}

// Below a tunnel or an IFB device, only a receipt shows that a packet is forwarded, and whether it has
// crossed its port. So such a device gives one even to a packet that has paid nothing.
bool must_vouch(const Packet& packet) {
  return has_trait(packet.ifindex, kWraps) ||
         (wrapped_at(shared().exits, packet.ifindex).may_divert.get() && has_trait(packet.ifindex, kInner));
}

}  // namespace

// A download from an exempt address has paid nothing, and stays free inside a tunnel.
extern "C" [[gnu::noinline]] int stamp_forwarded(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return kDrop;
  auto& frame = reinterpret_cast<Frame&>(*words);
  const bool may_be_exempt = shared().bulletin.exempt_slots.get() != 0 && frame.paid.empty() &&
                             has_trait(packet->ifindex, kWraps) && !is_own(frame.header.source);
  const GroupId source = may_be_exempt ? slot_of(frame.header.source) : kNoGroup;
  if (!is_member(source) ||
      (kTermsOf(cap_id(source, Direction::kEgress)).flags.get() & LaneTerms::kExempt) == 0)
    return stamp_receipt(packet, words);
  return Stamp::of_address(Stamp::kFromMember, frame, Direction::kEgress).put_on(*packet) ? kGoOn : kDrop;
}

// Whether to trace a packet that is billed here, or one that has a receipt. Each copy is a call deeper, of
// which Linux allows few. So an inner device that only passes the second kind on makes none.
extern "C" [[gnu::noinline]] int must_trace(__sk_buff* packet, int is_billed_here, int is_billed_above,
                                            int only_passes) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return 0;
  const ExitState& exit = wrapped_at(shared().exits, packet->ifindex);
  const bool may_lose = exit.is_traced.get() || is_watch_behind() || core->departures.get() % kTraceGap == 0;
  if (is_billed_here != 0) return may_lose || (only_passes != 0 && shared().traces_below.get());
  if (!may_lose || (only_passes != 0 && has_trait(packet->ifindex, kInner) && !exit.may_divert.get()))
    return 0;
  // An IFB device would send the copy of an incoming packet out.
  if (!core->trace.goes_below.get() && has_trait(packet->ifindex, kReturns)) return 0;
  return is_billed_above != 0 || exit.explains_drops.get() || exit.probed_device.get() == packet->ifindex;
}

// Puts the packet into its device's queue, and bills the caps for it that are not 0. The second needs a
// first.
extern "C" [[gnu::noinline]] int enqueue(__sk_buff* packet, FrameWords* words, unsigned cap, unsigned second,
                                         int sends_down) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr || (cap != 0 && shared().has_closed_bills.get())) return kDrop;
  // A copy overwrites the frame.
  const Payers paid = reinterpret_cast<Frame&>(*words).paid;
  const std::uint32_t length = reinterpret_cast<Frame&>(*words).header.length;
  const bool is_billed_above = cap == 0 && reinterpret_cast<Frame&>(*words).is_billed_above;
  ExitState& exit = wrapped_at(shared().exits, packet->ifindex);
  core->departures.add(1);
  exit.is_used.update(true);
  if (cap != 0 || is_billed_above) exit.bills.update(true);
  if (is_billed_above) exit.bills_above.update(true);

  const bool only_passes = sends_down != 0 && !exit.has_queue.get();
  const bool is_traced = must_trace(packet, cap != 0, is_billed_above, only_passes) != 0;
  if (is_traced && exit.probed_device.get() == packet->ifindex) try_probe(*packet, paid);
  if (shared().times_waits.get()) EntryTime::put_on(*packet);
  const bool is_heard = cap != 0 || core->trace.goes_below.get();
  const Fate fate = is_traced ? trace(*packet, *core, only_passes && is_heard) : Fate::kTaken;
  if (fate == Fate::kLostBelow && cap == kUnpagedCap) ++shared().billing_doubts;
  if (fate == Fate::kLostBelow) return kDrop;

  const bool is_sent = fate == Fate::kTaken && exit.unread_device.get() != packet->ifindex;
  if (core->trace.goes_below.get() && !(is_sent && only_passes && has_trait(packet->ifindex, kInner)))
    (is_sent ? core->trace.is_taken_below : core->trace.is_lost_below).set(true);
  if (is_sent) {
    bill(*core, cap, length);
    bill(*core, second, length);
  } else {
    count_unsent(*core, paid.source, length);
    count_unsent(*core, paid.destination, length);
    if (cap == kUnpagedCap || (is_billed_above && !is_heard)) ++shared().billing_doubts;
  }
  if (fate == Fate::kRefused) {
    end_probe(*packet, /*has_left=*/false);
    ++exit.refusals;
    return kDrop;
  }
  if (exit.surcharge.get() != 0) {
    count_entries(packet, paid.source, length);
    count_entries(packet, paid.destination, length);
  }
  return is_traced ? discard_original() : kGoOn;
}

namespace {

// For a forwarded packet without a stamp. Each queue on its way takes its own surcharge.
[[gnu::always_inline]] int depart(Packet& packet, CoreMemory& core, Frame& frame, CapId cap, CapId second) {
  if (cap == 0) std::swap(cap, second);
  const ExitState& exit = wrapped_at(shared().exits, packet.ifindex);
  if (exit.surcharge.get() != 0) {
    take_surcharge(core, frame, frame.paid.source, exit);
    take_surcharge(core, frame, frame.paid.destination, exit);
  }
  const bool sends_down = passes_stamps(packet);
  if (sends_down && (!frame.paid.empty() || frame.is_wrapped || must_vouch(packet))) {
    frame.is_billed_above |= cap != 0;
    frame.wraps_tcp |= frame.protocol == octets::kTcp;
    if (stamp_forwarded(&packet, words_of(frame)) != kGoOn) return kDrop;
  }
  return frame.paid.empty() && cap == 0 ? kGoOn : enqueue(&packet, words_of(frame), cap, second, sends_down);
}

}  // namespace
}  // namespace tidegate::attach
