#pragma once

#include <cstddef>

#include "base/group.h"
#include "policy/messages.h"

namespace tidegate {

inline constexpr std::size_t kLongestChain = kMostCaps / 2;

// Visits the caps that one end of a packet pays: that of its slot and, if that is a ceiling, its group's.
// `visit` takes the cap and its place in the chain, and returns the slot that follows, or kNoGroup. The
// kernel's program compiles this too.
[[gnu::always_inline]] inline void walk_chain(GroupId slot, Direction direction, const auto& visit) {
#pragma GCC unroll 2
  for (std::size_t place = 0; place < kLongestChain; ++place) {
    if (slot == kNoGroup) return;
    slot = visit(cap_id(slot, direction), place);
  }
}

}  // namespace tidegate
