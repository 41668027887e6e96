#pragma once

#include "daemon/attach/bpf/policing.h"

// The last step of a packet that has paid: it goes into its device's queue, and is billed if that takes it.
namespace tidegate::attach {
namespace {

// One packet in so many is traced even where the daemon has seen no sign of loss.
constexpr std::uint64_t kTraceGap = 1024;

// The caps that a packet is to be billed to. 0 is none.
struct Payers {
  CapId source = 0;
  CapId destination = 0;
};

void bill(CoreMemory& core, CapId cap, std::uint32_t length) {
  if (cap == 0) return;
  if (CapPage* const page = page_of(core, cap)) page->credit(cap).forwarded.add(length);
}

// See ExitState::surcharge. That part of a cap's packets is picked, and either pays for all or is dropped. So
// a cap with room loses nothing.
[[gnu::always_inline]] bool pays_surcharge(CoreMemory& core, Frame& frame, CapId cap, std::uint32_t part) {
  if (cap == 0) return true;
  const std::uint32_t due = wrapped_at(shared().surcharges_due, cap).fetch_add(part) % ExitState::kWhole;
  if (due + part < ExitState::kWhole) return true;
  const std::uint64_t bytes =
      std::uint64_t{frame.header.length} * ExitState::kWhole / (ExitState::kWhole - part);
  return try_pay_again(core, frame, cap, bytes);
}

// A program does not learn what becomes of a packet that it passes, but it does for a copy that it sends.
// The copy comes by this hook again, before the call returns. It may go on to a device below, where it has
// yet to pay.
bool is_copy_accepted(Packet& packet, CoreMemory& core) {
  core.traced_device.set(packet.ifindex);
  const long result = call<BPF_FUNC_clone_redirect>(&packet, packet.ifindex, 0UL);
  core.traced_device.set(0);
  return result == 0;
}

[[gnu::always_inline]] int depart(Packet& packet, CoreMemory& core, Frame& frame, Payers payers) {
  if ((payers.source | payers.destination) == 0) return kGoOn;
  core.departures.add(1);
  ExitState& exit = wrapped_at(shared().exits, packet.ifindex);
  exit.is_used.update(true);
  if (const std::uint32_t part = exit.surcharge.get();
      part != 0 && !(pays_surcharge(core, frame, payers.source, part) &&
                     pays_surcharge(core, frame, payers.destination, part)))
    return kDrop;

  const std::uint32_t length = frame.header.length;  // A copy overwrites the frame.
  const bool is_traced = exit.is_traced.get() || core.departures.get() % kTraceGap == 0;
  if (is_traced && !is_copy_accepted(packet, core)) {
    ++exit.refusals;
    count_unsent(core, payers.source, length);
    count_unsent(core, payers.destination, length);
    return kDrop;
  }
  bill(core, payers.source, length);
  bill(core, payers.destination, length);
  return is_traced ? kDrop : kGoOn;
}

}  // namespace
}  // namespace tidegate::attach
