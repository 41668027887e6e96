#pragma once

#include <cstddef>
#include <vector>

#include "base/group.h"

namespace tidegate {

// Lengthens a vector that has `each` items for a group, so that it covers `group`. Moving a large one would
// hold an event loop, so that takes address space for every slot at once. Only the part in use is resident.
template <typename Item>
void cover_slot(std::vector<Item>& items, GroupId group, std::size_t each = 1) {
  constexpr GroupId kFewGroups = 4'096;
  if (group * each < items.size()) return;
  if (group >= kFewGroups) items.reserve(kMaxGroups * each);
  items.resize((group + 1) * each);
}

}  // namespace tidegate
