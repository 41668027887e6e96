#pragma once

#include "daemon/attach/bpf/policing.h"

// A fellow cannot tell whether this machine keeps a packet for its own address, or passes it on by NAT or out
// of a tunnel, and bills its source a second time. So this machine marks that gap. See ../fellows.h.
namespace tidegate::attach {

extern "C" {
// At the entry. What it notes of a source lasts until that sends another packet. The verifier wants a result.
[[gnu::noinline]] int note_way_in(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const std::uint64_t source = hash_of(frame.header.source);
  Published<std::uint64_t>& noted = wrapped_at(shared().sources_by_fellows, source >> 32U);
  if (is_fellows(packet->ifindex, Role::as_sender(link_address(*packet, LinkEnd::kSender))) &&
      is_own(frame.header.destination) && !is_fellows(frame.header.source) &&
      slot_of(frame.header.source) != kNoGroup) {
    noted.update(source);
  } else if (noted.get() == source) {
    noted.set(0);
  }
  return 0;
}

// At an exit, for a packet whose source has yet to pay.
[[gnu::noinline]] int has_come_by_fellow(FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const std::uint64_t source = hash_of(frame.header.source);
  return wrapped_at(shared().sources_by_fellows, source >> 32U).get() == source &&
         is_member(paying_slot(frame, Direction::kEgress));
}
}

}  // namespace tidegate::attach
