#pragma once

#include "daemon/attach/bpf/policing.h"

// IPv6 neighbour discovery must cross a bridge though a cap is full or blocked. But a router behind that
// would forward such packets like any others. So each cap has only 0.2% of itself for them, and the rest must
// pay.
namespace tidegate::attach {

extern "C" [[gnu::noinline]] int take_neighbour_allowance(FrameWords* words, unsigned number) {
  constexpr std::uint64_t kLeastBytes = 2500;  // A second: some thirty packets, and 0.2% of 10 Mbps.
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const auto direction = static_cast<Direction>(number);
  const GroupId slot = slot_of(frame.member(direction));
  if (slot == kNoGroup) return 1;
  CapId cap = is_member(slot) ? cap_id(slot, direction) : 0;
  if (const GroupId parent = kTermsOf(cap).parent.get(); parent != kNoGroup) cap = cap_id(parent, direction);
  const std::uint64_t rate = std::max<std::uint64_t>(least_cap(cap) / 500, +kLeastBytes);
  Published<Instant>& spent_until = wrapped_at(shared().neighbours_spent_until, cap);
  const Instant now = Clock::read().now;
  const Instant until = std::max(spent_until.get(), now - 1s) +
                        Duration(std::uint64_t{frame.header.length} * (1s / 1ns) / rate);
  if (until > now) return 0;
  spent_until.set(until);
  return 1;
}

// Whether that end of a forwarded packet need not pay.
[[nodiscard]] inline bool is_free(Packet& packet, Frame& frame, Direction end) {
  return stays_on_link(frame.header.destination) ||
         (is_neighbour_discovery(packet, frame) &&
          take_neighbour_allowance(words_of(frame), static_cast<unsigned>(end)) != 0);
}

}  // namespace tidegate::attach
