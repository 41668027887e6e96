#pragma once

#include "daemon/attach/bpf/policing.h"

// Each cap has an *allowance* of 0.2% of itself, which fits in a strict cap's margin.
//
// IPv6 neighbour discovery must cross a bridge though a cap is full or blocked. But a router behind that
// would forward such packets like any others, so only the allowance is free. Half of it may also go to
// surcharges that a large cap has no lane for.
namespace tidegate::attach {

inline constexpr Duration kSparedForNeighbours = 500ms;

// It leaves as much as the allowance earns in `spared_ns`.
extern "C" [[gnu::noinline]] int take_allowance(unsigned cap, unsigned bytes, long spared_ns) {
  constexpr std::uint64_t kLeastBytes = 2500;  // A second: some thirty packets, and 0.2% of 10 Mbps.
  const std::uint64_t rate = std::max<std::uint64_t>(least_cap(cap) / 500, +kLeastBytes);
  const CapId parent = parent_of(cap);
  Published<Instant>& spent_until = wrapped_at(shared().allowances_spent_until, parent != 0 ? parent : cap);
  const Instant now = Clock::read().now;
  const Instant until =
      std::max(spent_until.get(), now - 1s) + Duration(std::uint64_t{bytes} * (1s / 1ns) / rate);
  if (until + Duration(spared_ns) > now) return 0;
  spent_until.set(until);
  return 1;
}

extern "C" [[gnu::noinline]] int take_neighbours_allowance(FrameWords* words, unsigned number) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const auto end = static_cast<Direction>(number);
  const GroupId slot = slot_of(frame.member(end));
  if (slot == kNoGroup) return 1;
  const CapId cap = is_member(slot) ? cap_id(slot, end) : 0;
  const CapId parent = parent_of(cap);
  return take_allowance(parent != 0 ? parent : cap, frame.header.length, 0);
}

// Whether that end of a forwarded packet need not pay.
[[nodiscard]] inline bool is_free(Packet& packet, Frame& frame, Direction end) {
  return stays_on_link(frame.header.destination) ||
         (is_neighbour_discovery(packet, frame) &&
          take_neighbours_allowance(words_of(frame), static_cast<unsigned>(end)) != 0);
}

}  // namespace tidegate::attach
