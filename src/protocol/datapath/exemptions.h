#pragma once

#include <cstdint>

#include "datapath/lane_terms.h"

// Which packets pay no cap, and which pass none. Workers and the kernel's program both run this. `terms_of`
// gives a cap's LaneTerms.
namespace tidegate {

// The slot's place in Bulletin::exempt_slots.
[[nodiscard]] constexpr std::uint64_t exempt_bit(GroupId slot) { return std::uint64_t{1} << slot % 64; }

// Whether the cap is blocked, or is a ceiling in a group that is.
[[nodiscard]] bool is_blocked(const auto& terms_of, CapId cap) {
  const LaneTerms& own = terms_of(cap);
  const LaneTerms& parent = terms_of(cap_id(own.parent.get(), direction_of(cap)));
  return ((own.flags.get() | parent.flags.get()) & LaneTerms::kBlocked) != 0;
}

[[nodiscard]] bool is_exempt(const auto& terms_of, std::uint64_t exempt_slots, GroupId slot) {
  return (exempt_slots & exempt_bit(slot)) != 0 &&
         (terms_of(cap_id(slot, Direction::kIngress)).flags.get() & LaneTerms::kExempt) != 0;
}

// The slot that one end of a packet is charged to, if its other end is in the slot `peer`. With an exempt
// group at either end it is in none, unless its cap is blocked.
[[nodiscard]] GroupId charged_slot(const auto& terms_of, std::uint64_t exempt_slots, CapId cap,
                                   GroupId peer) {
  const bool is_free =
      is_exempt(terms_of, exempt_slots, peer) || is_exempt(terms_of, exempt_slots, group_of(cap));
  return is_free && !is_blocked(terms_of, cap) ? kNoGroup : group_of(cap);
}

}  // namespace tidegate
