#pragma once

#include "daemon/attach/bpf/policing.h"

// A bridge or a tunnel may send several copies of a packet. Its source pays once, and so does each
// destination.
//
// Copies that owe the same caps share the fate of the first. Others must not, so their flow *pays apart*:
// first the source for all copies, and then each destination by itself.
namespace tidegate::attach {

enum Ends : std::uint8_t { kSource, kBothEnds, kDestination };

// Whether the packet is a further copy of the last one that those Ends paid for. Otherwise it takes that
// one's place. A core sends all copies in a row, each to another device.
extern "C" [[gnu::noinline]] int joins_flood(__sk_buff* packet, FrameWords* words, unsigned ends) {
  constexpr std::uint32_t kMostTicks = 32;  // A virtual core may be taken away between two copies.
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  CoreMemory::Flood& flood = wrapped_at(core->floods, ends);
  std::uint64_t link_address = 0;
  std::uint64_t start = 0;
  if (frame.link_bytes != 0) call<BPF_FUNC_skb_load_bytes>(packet, 0, &link_address, ETH_ALEN);
  std::ignore = load(*packet, frame.ip_offset, start);
  const std::uint64_t print = scramble(scramble(scramble(link_address + frame.header.length) ^ start) +
                                       frame.flow(Direction::kIngress));
  std::uint32_t& last = wrapped_at(core->flooded, packet->ifindex);
  const bool is_new_device = packet->ifindex != flood.first_device && last != packet->ifindex + flood.number;
  const bool is_copy = flood.print == print && is_new_device &&
                       static_cast<std::uint32_t>(tick()) - flood.tick < kMostTicks &&
                       (frame.tab.root == 0 || frame.tab.root == flood.root);
  if (!is_copy) {
    flood = {.print = print,
             .first_device = packet->ifindex,
             .root = frame.tab.root != 0 ? frame.tab.root
                                         : Note::write(*packet, *core, frame, Passage::kPaid).bits(),
             .tick = static_cast<std::uint32_t>(tick()),
             .number = call<BPF_FUNC_get_prandom_u32, std::uint32_t>() | 1U};
  }
  last = packet->ifindex + flood.number;
  frame.tab.root = flood.root;
  frame.tab.flood = flood.number;
  return is_copy ? 1 : 0;
}

namespace {

// Packets that wait for both ends would overtake those that wait for one. A starved cap drops them instead.
bool may_pay_together_again(const Frame& frame) {
  const auto is_away = [&](Direction end) {
    return wrapped_at(shared().flows_away, frame.flow(end)).load() != 0;
  };
  if (!is_away(Direction::kEgress) && !is_away(Direction::kIngress)) return true;
  CapState* const source = state_of(cap_id(slot_of(frame.header.source), Direction::kEgress));
  return source != nullptr && is_starved(*source, Clock::read().now);
}

}  // namespace

// Compares the packet with its earlier copies, and sets Tab::pays_apart. The first copy cannot know of the
// others, so it goes by the flow's last packet. The verifier wants a result.
extern "C" [[gnu::noinline]] int look_for_fork(__sk_buff* packet, FrameWords* words, int faces_members) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  if (frame.note == 0 || frame.tab.root == 0 || frame.tab.payers.destination != 0) return 0;
  Passage* const passage = Note(frame.note).passage();
  if (passage == nullptr) return 0;
  std::uint32_t own_dues = has_trait(packet->ifindex, kSendsDown) ? packet->ifindex : 0;
  if (faces_members != 0) own_dues = slot_of(frame.header.destination) != kNoGroup ? 1 : 0;
  const std::uint16_t dues = (own_dues + frame.far_end()) << 1U | 1U;

  Fork& fork = wrapped_at(shared().forks, frame.flow(Direction::kEgress));
  const bool is_first = passage->first_dues == 0;
  if (is_first) passage->first_dues = dues;
  if (passage->first_dues != dues) {
    fork.device.update(passage->device);
    fork.packets_left.update(2);
  }
  const std::uint32_t left = fork.packets_left.get();
  if (left == 0) return 0;
  const std::uint32_t now = tick();
  if (fork.device.get() == passage->device) {
    fork.passed_at.update(now);
    if (is_first && may_pay_together_again(frame)) fork.packets_left.set(left - 1);
  }
  if (fork.packets_left.get() != 0 && now - fork.passed_at.get() < static_cast<unsigned>(Need::kSoon))
    frame.tab.pays_apart = true;
  return 0;
}

}  // namespace tidegate::attach
