#pragma once

#include "daemon/attach/bpf/allowance.h"

// A bridge may flood a packet, and a router copy a multicast one. Its copies share the fate of the first,
// which alone pays and is billed.
namespace tidegate::attach {

// Whether the packet is a further copy of the last one for which that end paid. Otherwise it takes that one's
// place. A core sends all copies in a row, each to another device.
extern "C" [[gnu::noinline]] int joins_flood(__sk_buff* packet, FrameWords* words, unsigned end) {
  constexpr std::uint32_t kMostTicks = 32;  // A virtual core may be taken away between two copies.
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  CoreMemory::Flood& flood = wrapped_at(core->floods, end);
  std::uint64_t link_address = 0;
  std::uint64_t start = 0;
  if (frame.link_bytes != 0) call<BPF_FUNC_skb_load_bytes>(packet, 0, &link_address, ETH_ALEN);
  std::ignore = load(*packet, frame.ip_offset, start);
  const std::uint64_t print = scramble(scramble(scramble(link_address + frame.header.length) ^ start) +
                                       hash_of(frame.header.source) + 2 * hash_of(frame.header.destination));
  std::uint32_t& last = wrapped_at(core->flooded, packet->ifindex * 2 + end);
  const bool is_new_device = packet->ifindex != flood.first_device && last != packet->ifindex + flood.number;
  const bool is_copy = flood.print == print && is_new_device && ticks_since(flood.tick) < kMostTicks;
  if (!is_copy) {
    flood = {.print = print,
             .first_device = packet->ifindex,
             .tick = static_cast<std::uint32_t>(tick()),
             .number = call<BPF_FUNC_get_prandom_u32, std::uint32_t>() | 1U};
  }
  last = packet->ifindex + flood.number;
  frame.flood = flood.number;
  return is_copy ? 1 : 0;
}

namespace {

// Has one end of an outgoing packet pay. The result has the cap to bill, which a further copy lacks. If the
// first copy is at the daemon, the others follow it, and join it there.
[[gnu::always_inline]] Payment pay_once(Packet& packet, CoreMemory& core, Frame& frame, Toll toll) {
  const Direction end = toll.direction;
  if (is_free(packet, frame, end)) return {kGoOn};
  const bool may_be_copy = is_multicast(frame.header.destination) || has_trait(packet.ifindex, kBridged);
  CoreMemory::Flood& flood = wrapped_at(core.floods, static_cast<unsigned>(end));
  frame.follows_copy = may_be_copy && joins_flood(&packet, words_of(frame), static_cast<unsigned>(end)) != 0;
  if (frame.follows_copy && (flood.action == kGoOn || flood.action == kDrop)) {
    frame.paid.at(end) = flood.cap;
    return {flood.action};
  }
  const Payment payment = police(packet, core, frame, toll);
  frame.paid.at(end) = payment.cap;
  if (may_be_copy) {
    flood.action = payment.action;
    flood.cap = payment.cap;
  }
  return payment;
}

}  // namespace
}  // namespace tidegate::attach
